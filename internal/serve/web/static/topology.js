// The peers and links of a snapshot.
import { buildSnapshotPath, fetchJson } from "./api.js";

const regionColors = ["#5ab0ff", "#ffb454", "#4fd6a5", "#f27eb2", "#b59cff", "#e4dc5c", "#ff8468", "#62d9e8"];

let cachedTopology = null;

/** Returns the Topology of a snapshot. The last one is cached, because several views need it. */
export async function loadTopology({ number, sha256 }, signal) {
  if (cachedTopology?.sha256 !== sha256) {
    cachedTopology = new Topology(sha256, ...await Promise.all(["graph", "undecided"].map((name) => fetchJson(buildSnapshotPath(number, name), signal))));
  }
  return cachedTopology;
}

/** The responses of /graph and /undecided with lookup tables. Peers and links are identified by index. */
class Topology {
  constructor(sha256, { snapshot, peers, a, b, delay_ms }, undecided) {
    this.sha256 = sha256;
    this.undecided = undecided;
    this.number = snapshot;
    this.peers = peers;
    this.a = a;
    this.b = b;
    this.delays = delay_ms;
    /** Peer indexes by ID and by alias. */
    this.peerIndexes = new Map(peers.flatMap(({ id, aliases = [] }, index) => [id, ...aliases].map((name) => [name, index])));
    this.neighbors = peers.map(() => []);
    a.forEach((first, link) => {
      this.neighbors[first].push(b[link]);
      this.neighbors[b[link]].push(first);
    });
    this.peersByDegree = [...peers.keys()].sort((first, second) => this.getDegree(second) - this.getDegree(first));
    this.mappedPeers = this.peersByDegree.filter((peer) => peers[peer].status !== "unknown");
    /** Regions in descending order of size, each with its mapped peers in descending order of degree. */
    this.regions = [...Map.groupBy(this.mappedPeers, (peer) => peers[peer].region)]
      .sort((first, second) => second[1].length - first[1].length)
      .map(([name, members], index) => ({ name, members, color: regionColors[index % regionColors.length] }));
    this.colors = new Array(peers.length);
    for (const { members, color } of this.regions) {
      for (const peer of members) this.colors[peer] = color;
    }
  }

  getDegree(peer) {
    return this.neighbors[peer].length;
  }

  /** Returns the IDs in pasted text. The ID of a peer is not split if it is a whole line, or is between commas or semicolons. */
  parseIds(text) {
    const findId = (part) => [part, part.trim()].find((id) => this.peerIndexes.has(id));
    return text.split("\n").flatMap((line) => findId(line) ?? line.split(/[,;]/)).flatMap((field) => findId(field) ?? field.split(/\s+/)).filter(Boolean);
  }

  /** Returns the IDs of the mapped peers whose pair with the peer is undecided, unless all its unlinked pairs are. */
  listUndecidedPartners(id) {
    const peer = this.peerIndexes.get(id);
    if (this.peers[peer].undecided_by_default) return [];
    return [
      ...this.undecided.pairs.filter((pair) => pair.includes(id)).map(([a, b]) => (a === id ? b : a)),
      ...this.undecided.default_peers.filter((other) => !this.neighbors[peer].includes(this.peerIndexes.get(other))),
    ];
  }

  listAttributeNames() {
    return [...new Set(["region", ...this.mappedPeers.flatMap((peer) => Object.keys(this.peers[peer].attributes ?? {}))])];
  }

  /**
   * Returns the peers whose ID, alias, region or attribute value contains query: an exact ID first, then by degree.
   * An empty status matches every status.
   */
  searchPeers(query, status) {
    const exact = this.peerIndexes.get(query);
    const lowerCaseQuery = query.toLowerCase();
    const containsQuery = ({ id, region, aliases = [], attributes = {} }) =>
      [id, region, ...aliases, ...Object.values(attributes)].some((text) => text.toLowerCase().includes(lowerCaseQuery));
    const matches = this.peersByDegree.filter((peer) => peer !== exact && containsQuery(this.peers[peer]));
    return (exact === undefined ? matches : [exact, ...matches]).filter((peer) => !status || this.peers[peer].status === status);
  }
}
