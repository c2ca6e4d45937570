// Selection and loading of the displayed snapshot.
import { buildSnapshotPath, fetchJson } from "./api.js";
import { createFigures, getElement, setContent } from "./dom.js";
import { runTask } from "./errors.js";
import { formatDuration, formatNumber, formatTime } from "./format.js";
import { Inspector } from "./inspector.js";
import { renderAnalysis, renderDelayHistogram } from "./robustness.js";
import { Topology } from "./topology.js";

const retryDelayMs = 5000;

export class MapSection {
  #manifests = [];
  #number = null;
  #inspector = null;
  /** Aborted when another snapshot is selected. */
  #loading = new AbortController();

  constructor() {
    getElement("snapshot-select").onchange = ({ target }) => this.showSnapshot(Number(target.value));
  }

  /** Takes the manifests, latest first. A new snapshot is shown unless the user is inspecting another. */
  setManifests(manifests) {
    const followsLatest = this.#number === null || (this.#number === this.#manifests[0]?.number && !this.#inspector?.hasSelection);
    this.#manifests = manifests;
    const select = getElement("snapshot-select");
    select.replaceChildren(...manifests.map(({ number }) => new Option(`Snapshot ${number}`, number, false, number === this.#number)));
    select.hidden = manifests.length === 0;
    if (followsLatest && manifests.length > 0) this.showSnapshot(manifests[0].number);
  }

  async showSnapshot(number) {
    if (number === this.#number) return;
    this.#number = number;
    this.#loading.abort();
    this.#loading = new AbortController();
    this.#inspector?.destroy();
    this.#inspector = null;
    getElement("snapshot-select").value = number;
    getElement("map-body").hidden = getElement("robustness").hidden = true;
    setContent("map-window", "Loading…");

    const manifest = this.#manifests.find((candidate) => candidate.number === number);
    const { signal } = this.#loading;
    const loadResource = async (name, render) => {
      const task = async () => render(await fetchJson(buildSnapshotPath(number, name), signal));
      while (!signal.aborted && !(await runTask(`load the ${name}`, task))) {
        await new Promise((resolve) => setTimeout(resolve, retryDelayMs));
      }
    };
    await loadResource("graph", (graph) => this.#renderGraph(manifest, graph));
    await loadResource("analysis", (report) => renderAnalysis(report, (id) => {
      this.#inspector.showPeerById(id);
      getElement("map").scrollIntoView();
    }));
  }

  #renderGraph({ number, window, coverage }, graph) {
    const countPeers = (status) => formatNumber(graph.peers.filter((peer) => peer.status === status).length);
    setContent("map-window", `The network at ${formatTime(window.instant)} UTC`);
    setContent("map-summary", ...createFigures({
      "Peers": formatNumber(graph.peers.length),
      "Proved links": formatNumber(graph.a.length),
      "Partial / unknown peers": `${countPeers("partial")} / ${countPeers("unknown")}`,
      "Undecided pairs": formatNumber(coverage.undecided_pair_count),
      "Expected false links": formatNumber(coverage.expected_false_links, 3),
      "Measurement window": formatDuration(window.start, window.end),
    }));
    getElement("map-body").hidden = getElement("robustness").hidden = false;
    renderDelayHistogram(graph.delay_ms);
    this.#inspector = new Inspector(number, new Topology(graph));
  }
}
