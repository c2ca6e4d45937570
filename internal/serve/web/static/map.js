// The Map view: a snapshot's figures, and the search and selection that the graph and the inspector share.
import { createFigures, getElement, setContent } from "./dom.js";
import { formatDuration, formatNumber, formatSignificant } from "./format.js";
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
  if (topology?.sha256 === manifest.sha256) {
    showSelection(manifest);
    return;
  }
  topology = null;
  getElement("map-body").hidden = true;
  panel.load(manifest.sha256, async (signal) => {
    topology = await loadTopology(manifest, signal);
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
  const createListLink = (count, list) => createRouteLink(formatNumber(count), "map", { snapshot: number, list });
  const { pair_count, uncertain_links } = topology.undecided;
  setContent("map-summary", ...createFigures([
    ["Mapped peers", formatNumber(topology.mappedPeers.length)],
    ["Proved links", formatNumber(topology.a.length)],
    ["Partial peers", createStatusLink("partial")],
    ["Unknown entries", createStatusLink("unknown")],
    ["Undecided pairs", createListLink(pair_count, "undecided")],
    ["Uncertain links", uncertain_links.length && createListLink(uncertain_links.length, "uncertain")],
    ["Skipped entries", coverage.skipped_entry_count && formatNumber(coverage.skipped_entry_count)],
    ["Opted-out peers", coverage.opt_out_count && formatNumber(coverage.opt_out_count)],
    ["Expected false links", formatSignificant(coverage.expected_false_links)],
    ["Measured within", formatDuration(window.start, window.end)],
  ].filter(([, value]) => value)));
}

function showSelection(manifest) {
  const { parameters } = getRoute();
  const [peer, other] = [parameters.peer, parameters.other].flatMap((text = "") => (topology.peerIndexes.has(text) ? text : topology.parseIds(text)));
  graphView.setLayout(parameters.layout);
  graphView.setSelection([peer, other].map((id) => topology.peerIndexes.get(id)));
  showInspector(manifest, topology, { ...parameters, peer, other });
}

/** Takes no, one or two peer indexes. */
function selectPeers(peer, other) {
  updateRoute({ snapshot: topology.number, peer: topology.peers[peer]?.id, other: topology.peers[other]?.id });
}

function updateSearch() {
  const changes = { search: getElement("search").value, status: getElement("status-filter").value, peer: null, other: null, list: null };
  updateRoute(changes, { replacesHistoryEntry: !getRoute().parameters.peer });
}

getElement("layout-select").onchange = ({ target }) => updateRoute({ layout: target.value });
getElement("search").oninput = getElement("status-filter").onchange = updateSearch;
getElement("search-form").onsubmit = (event) => {
  event.preventDefault();
  selectPeers(topology.searchPeers(getElement("search").value.trim(), getElement("status-filter").value)[0]);
};
