// The running sweep and the load of the probers.
import {
  createBadge, createElement, createFigures, createNote, createNumberColumn, createProgressBar,
  createTable, createTextColumn, getElement, setContent,
} from "./dom.js";
import { formatMilliseconds, formatNumber, formatTime } from "./format.js";

export function setLiveStatus(state, text) {
  getElement("live-status").dataset.state = state;
  setContent("live-status", text);
}

export function renderCluster({ leader, term, budget, sweep, probers }) {
  setContent("cluster-summary",
    `Leader ${leader} in term ${term} · ${budget.credits_in_use} of ${budget.limit} message credits in use · ${budget.layers_per_batch} layers per batch`);
  renderProbers(probers ?? []);
  if (sweep) {
    renderProgress(sweep);
  } else {
    setLiveStatus("healthy", "idle");
    setContent("sweep-progress", createNote("No sweep is running."));
  }
}

function renderProgress(sweep) {
  const progress = sweep.progress ?? {};
  const fraction = progress.fraction ?? 0;
  const title = `Sweep ${sweep.id}: ${progress.phase || "starting"}, ${formatNumber(100 * fraction)}%`;
  const counts = {
    "Peers": progress.peer_count,
    "Layers": sweep.layer_count,
    "Undecided pairs": progress.undecided_pairs,
    "Candidate links": progress.candidate_links,
    "Proved once": progress.proved_once,
    "Proved twice": progress.proved_twice,
  };
  const figures = Object.fromEntries(Object.entries(counts).map(([label, count]) => [label, formatNumber(count ?? 0)]));
  setLiveStatus("running", title);
  setContent("sweep-progress",
    createElement("h3", title, createElement("span.muted", ` · started ${formatTime(sweep.started_at)} UTC`)),
    createProgressBar(fraction, 1),
    createElement("dl.figures", ...createFigures(figures)));
}

function renderProbers(probers) {
  const countPeers = (prober) => prober.owned_peers + prober.witnessed_peers;
  const maxPeerCount = Math.max(1, ...probers.map(countPeers));
  setContent("probers", createTable(probers.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true })), [
    createTextColumn("Name", (prober) => prober.name),
    createTextColumn("Region", (prober) => prober.region),
    createTextColumn("State", (prober) => createBadge(prober.state)),
    createTextColumn("Relative load", (prober) => createProgressBar(countPeers(prober), maxPeerCount)),
    createNumberColumn("Owned peers", (prober) => formatNumber(prober.owned_peers)),
    createNumberColumn("Witnessed peers", (prober) => formatNumber(prober.witnessed_peers)),
    createNumberColumn("Connections", (prober) => formatNumber(prober.connections)),
    createNumberColumn("Lag", (prober) => formatMilliseconds(prober.lag_ms)),
  ], "No prober is connected."));
}
