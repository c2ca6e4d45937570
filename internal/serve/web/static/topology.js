const regionColors = ["#5ab0ff", "#ffb454", "#4fd6a5", "#f27eb2", "#b59cff", "#e4dc5c", "#ff8468", "#62d9e8"];

/** The response of /graph with lookup tables. Peers and links are identified by index. */
export class Topology {
  constructor({ peers, a, b }) {
    this.peers = peers;
    this.a = a;
    this.b = b;
    this.peerIndexes = new Map(peers.map((peer, index) => [peer.id, index]));
    this.neighbors = peers.map(() => []);
    a.forEach((first, link) => {
      this.neighbors[first].push(b[link]);
      this.neighbors[b[link]].push(first);
    });
    this.peersByDegree = [...peers.keys()].sort((first, second) => this.getDegree(second) - this.getDegree(first));
    /** Regions in descending order of size, each with its peers in descending order of degree. */
    this.regions = [...Map.groupBy(this.peersByDegree, (peer) => peers[peer].region)]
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

  /** Returns the peers whose ID or region contains query: an exact ID first, then by degree. */
  searchPeers(query) {
    const exact = this.peerIndexes.get(query);
    const lowerCaseQuery = query.toLowerCase();
    const containsQuery = (text) => text.toLowerCase().includes(lowerCaseQuery);
    const matches = this.peersByDegree.filter((peer) => peer !== exact && (containsQuery(this.peers[peer].id) || containsQuery(this.peers[peer].region)));
    return exact === undefined ? matches : [exact, ...matches];
  }
}
