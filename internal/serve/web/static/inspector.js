// The panel beside the graph: peer search, a peer's neighbors and a pair's evidence.
import { buildSnapshotPath, fetchJson } from "./api.js";
import {
  createBadge, createElement, createFigures, createLinkButton, createNote, createNumberColumn,
  createSwatch, createTable, createTextColumn, getElement, saveFile, setContent,
} from "./dom.js";
import { runTask } from "./errors.js";
import { formatBounds, formatMilliseconds, formatNumber } from "./format.js";
import { GraphView } from "./graph.js";

const maxSearchResultCount = 50;

export class Inspector {
  hasSelection = false;
  #number;
  #topology;
  #view;
  /** Aborted when the selection changes. */
  #request = new AbortController();

  constructor(number, topology) {
    this.#number = number;
    this.#topology = topology;
    this.#view = new GraphView(topology, (peer, otherPeer) => {
      if (otherPeer !== undefined) this.#showLink(peer, otherPeer);
      else if (peer !== undefined) this.#showPeer(peer);
      else this.#showSearchResults();
    });
    getElement("search").oninput = () => this.#showSearchResults();
    getElement("search-form").onsubmit = (event) => {
      event.preventDefault();
      const [firstMatch] = this.#findMatches();
      if (firstMatch !== undefined) this.#showPeer(firstMatch);
    };
    this.#showSearchResults();
  }

  destroy() {
    this.#request.abort();
    this.#view.destroy();
  }

  showPeerById(id) {
    this.#showPeer(this.#topology.peerIndexes.get(id));
  }

  #selectPeers(...peers) {
    this.hasSelection = peers.length > 0;
    this.#request.abort();
    this.#request = new AbortController();
    this.#view.setSelection(...peers);
  }

  /** Selects peers, queries the resource for them and shows the elements that render returns. */
  #showResource(resource, peers, render) {
    this.#selectPeers(...peers);
    setContent("inspector", createNote("Loading…"));
    const path = buildSnapshotPath(this.#number, resource, ...peers.map((peer) => this.#topology.peers[peer].id));
    runTask("load the selection", async () => setContent("inspector", ...render(await fetchJson(path, this.#request.signal))));
  }

  #createPeerButton(peer) {
    const { id, region } = this.#topology.peers[peer];
    const element = createElement("span.peer", createSwatch(this.#topology.colors[peer]), createLinkButton(id, () => this.#showPeer(peer)));
    return Object.assign(element, { title: `${id} (${region})` });
  }

  #findMatches() {
    return this.#topology.searchPeers(getElement("search").value.trim());
  }

  #formatDegree(peer) {
    const { status } = this.#topology.peers[peer];
    const degree = formatNumber(this.#topology.getDegree(peer));
    return { measured: degree, partial: `≥ ${degree}` }[status] ?? status;
  }

  #showSearchResults() {
    this.#selectPeers();
    const matches = this.#findMatches();
    const table = createTable(matches.slice(0, maxSearchResultCount), [
      createTextColumn("Peer", (peer) => this.#createPeerButton(peer)),
      createTextColumn("Region", (peer) => this.#topology.peers[peer].region),
      createNumberColumn("Degree", (peer) => this.#formatDegree(peer)),
    ], "No peer matches.");
    setContent("inspector", table);
    if (matches.length > maxSearchResultCount) {
      table.after(createNote(`The first ${maxSearchResultCount} of ${formatNumber(matches.length)} peers are listed.`));
    }
  }

  #showPeer(peer) {
    const getIndex = (neighbor) => this.#topology.peerIndexes.get(neighbor.id);
    this.#showResource("peers", [peer], ({ peer: { id, region, status }, neighbors }) => [
      createLinkButton("← Search results", () => this.#showSearchResults()),
      createElement("h3", id, createBadge(status)),
      createNote(`${region} · degree ${this.#formatDegree(peer)}`),
      createTable(neighbors.toSorted((a, b) => a.delay_ms.estimate - b.delay_ms.estimate), [
        createTextColumn("Neighbor", (neighbor) => this.#createPeerButton(getIndex(neighbor))),
        createNumberColumn("Delay", (neighbor) => formatMilliseconds(neighbor.delay_ms.estimate)),
        createNumberColumn("Bounds", (neighbor) => formatBounds(neighbor.delay_ms)),
        createNumberColumn("", (neighbor) => createLinkButton("Evidence", () => this.#showLink(peer, getIndex(neighbor)))),
      ], status === "measured" ? "The peer has no link to a measured peer." : "No link was proved. The peer is not known to be isolated."),
    ]);
  }

  #showLink(peer, otherPeer) {
    this.#showResource("pairs", [peer, otherPeer], ({ link }) => [
      createElement("h3", this.#createPeerButton(peer), "–", this.#createPeerButton(otherPeer)),
      createElement("dl.figures", ...createFigures({
        "One-way delay": formatMilliseconds(link.delay_ms.estimate),
        "Bounds (ms)": formatBounds(link.delay_ms),
      })),
      ...link.evidence.map((evidence, index) => createProof(link, evidence, index)),
    ]);
  }
}

function createProof(link, evidence, index) {
  const formatExactTime = (time) => time.replace("T", " ").replace("Z", "");
  return createElement("div.proof",
    createElement("h4", `Proof ${index + 1} `, createBadge(evidence.kind)),
    createElement("dl.fields", ...createFigures({
      "Marker": `${evidence.source} → ${evidence.source === link.a ? link.b : link.a}`,
      "Released": formatExactTime(evidence.released_at),
      "Observed": formatExactTime(evidence.observed_at),
      "Prober": evidence.prober,
      "Batch": `${evidence.batch_id}, layer ${evidence.layer}`,
      "Observation": createLinkButton(evidence.observation_id, () => downloadObservation(evidence.observation_id)),
    })));
}

function downloadObservation(id) {
  runTask("download the observation", async () => {
    const observation = await fetchJson(`observations/${encodeURIComponent(id)}`);
    saveFile(new Blob([JSON.stringify(observation)], { type: "application/json" }), `observation-${id}.json`);
  });
}
