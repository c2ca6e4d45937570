// The Map view: a snapshot's figures, and the search and selection that the graph and the inspector share.
import { createFigures, getElement, setContent } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";
import { GraphView } from "./graph.js";
import { showInspector } from "./inspector.js";
import { Panel } from "./loading.js";
import { createRouteLink, getRoute, updateRoute } from "./route.js";
import { loadTopology } from "./topology.js";

const panel = new Panel("map-status", "the map");
const graphView = new GraphView(selectPeers);
/** Null while a snapshot is loading. */
let topology = null;

export function showMap({ manifest }) {
  if (topology?.number === manifest.number) {
    showSelection(manifest);
    return;
  }
  topology = null;
  getElement("map-body").hidden = true;
  panel.load(manifest.number, async (signal) => {
    topology = await loadTopology(manifest.number, signal);
    getElement("map-body").hidden = false;
    renderSummary(manifest);
    graphView.setTopology(topology);
    showSelection(manifest);
    return [];
  });
}

function renderSummary({ number, window, coverage }) {
  const createStatusLink = (status) =>
    createRouteLink(formatNumber(topology.peers.filter((peer) => peer.status === status).length), "map", { snapshot: number, status });
  setContent("map-summary", ...createFigures([
    ["Mapped peers", formatNumber(topology.mappedPeers.length)],
    ["Proved links", formatNumber(topology.a.length)],
    ["Partial peers", createStatusLink("partial")],
    ["Unknown entries", createStatusLink("unknown")],
    ["Undecided pairs", formatNumber(coverage.undecided_pair_count)],
    ["Expected false links", formatNumber(coverage.expected_false_links, 3)],
    ["Measured within", formatDuration(window.start, window.end)],
  ]));
}

function showSelection(manifest) {
  const { parameters } = getRoute();
  graphView.setSelection([parameters.peer, parameters.other].map((id) => topology.peerIndexes.get(id)));
  showInspector(manifest, topology, parameters);
}

/** Takes no, one or two peer indexes. */
function selectPeers(peer, other) {
  updateRoute({ snapshot: topology.number, peer: topology.peers[peer]?.id, other: topology.peers[other]?.id });
}

function updateSearch() {
  const changes = { search: getElement("search").value, status: getElement("status-filter").value, peer: null, other: null };
  updateRoute(changes, { replacesHistoryEntry: !getRoute().parameters.peer });
}

getElement("search").oninput = getElement("status-filter").onchange = updateSearch;
getElement("search-form").onsubmit = (event) => {
  event.preventDefault();
  selectPeers(topology.searchPeers(getElement("search").value.trim(), getElement("status-filter").value)[0]);
};
