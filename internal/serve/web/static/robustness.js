// The delay histogram and the analysis report.
import { createHistogram, createPercentCurves, seriesColors } from "./charts.js";
import { createElement, createLinkButton, createNumberColumn, createTable, createTextColumn, getElement, setContent } from "./dom.js";
import { formatMilliseconds, formatNumber } from "./format.js";
import { bin } from "./lib/libraries.min.js";

const removalOrders = { random: "At random", by_degree: "By degree", by_region: "By region" };

const metricFormatters = {
  "Components": (metrics) => formatNumber(metrics.components.count),
  "Bridges": (metrics) => formatNumber(metrics.bridges.length),
  "Articulation points": (metrics) => formatNumber(metrics.articulation_points.length),
  "Highest k-core": (metrics) => formatNumber(metrics.cores.max_core_number),
  "Average clustering": (metrics) => formatNumber(metrics.clustering.average, 4),
  "Degree assortativity": (metrics) => formatNumber(metrics.assortativity, 4),
  "Highest betweenness": (metrics) => formatNumber(metrics.betweenness.max, 4),
  "Broadcast to 90%": (metrics) => formatMilliseconds(metrics.broadcast.find((entry) => entry.reached_percent === 90).mean_ms),
  "Robustness, random removal": (metrics) => formatNumber(metrics.removal.random.robustness, 3),
  "Robustness, removal by degree": (metrics) => formatNumber(metrics.removal.by_degree.robustness, 3),
};

/** Shows the histogram of a new snapshot, and hides the analysis of the previous one. */
export function renderDelayHistogram(delays) {
  const bins = delays.length === 0 ? [] : bin().thresholds(60)(delays);
  setContent("delay-histogram", createHistogram(
    bins.map(({ x0, x1, length }) => ({ start: x0, end: x1, count: length, label: `${x0} – ${x1} ms` })),
    { xLabel: "One-way delay (ms)", yLabel: "Links", fileName: "delay-histogram.svg" }));
  getElement("robustness").classList.remove("analyzed");
  setContent("analysis-status", "Analyzing…");
}

export function renderAnalysis(report, showPeer) {
  getElement("robustness").classList.add("analyzed");
  const exclusion = report.excluded_peer_count > 0 ? ` · ${formatNumber(report.excluded_peer_count)} unmeasured peers are excluded` : "";
  setContent("analysis-status", `${formatNumber(report.peer_count)} peers with a mean degree of ${formatNumber(report.map.degrees.mean, 1)}${exclusion}`);
  renderCharts(report);
  setContent("metrics", createTable(Object.entries(metricFormatters), [
    createTextColumn("Metric", ([name]) => name),
    createNumberColumn("Map", ([, format]) => format(report.map)),
    createNumberColumn("Random", ([, format]) => format(report.random)),
  ]));
  setContent("central-peers", createTable(report.map.betweenness.top, [
    createTextColumn("Peer", (peer) => createElement("span.peer", createLinkButton(peer.id, () => showPeer(peer.id)))),
    createTextColumn("Region", (peer) => peer.region),
    createNumberColumn("Degree", (peer) => formatNumber(peer.degree)),
    createNumberColumn("Betweenness", (peer) => formatNumber(peer.betweenness, 4)),
  ]));
  setContent("region-removal", createTable(report.map.removal.regions, [
    createTextColumn("Region", (removal) => removal.region),
    createNumberColumn("Removed", (removal) => formatNumber(removal.peer_count)),
    createNumberColumn("Connected", (removal) => formatNumber(removal.largest_size)),
    createNumberColumn("Disconnected", (removal) => formatNumber(removal.disconnected_peer_count)),
  ]));
}

function renderCharts({ map, random }) {
  setContent("degree-histogram", createHistogram(
    map.degrees.histogram.map(({ value, peer_count }) => ({ start: Math.max(0, value - 0.5), end: value + 0.5, count: peer_count, label: `Degree ${value}` })),
    { xLabel: "Degree", yLabel: "Peers", fileName: "degree-histogram.svg" }));
  const series = Object.entries(removalOrders).flatMap(([order, name], index) => [
    { color: seriesColors[index], shares: random.removal[order].largest_component, isDashed: true },
    { color: seriesColors[index], shares: map.removal[order].largest_component, name },
  ]);
  setContent("removal-curves", createPercentCurves([...series, { name: "Random graph", isDashed: true }],
    { xLabel: "Peers removed (%)", yLabel: "Largest component (% of peers)", fileName: "removal-curves.svg" }));
}
