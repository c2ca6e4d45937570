// The Robustness view: the analysis of one snapshot.
import { buildSnapshotPath, fetchJson } from "./api.js";
import { createFindingCard, describeBasis } from "./basis.js";
import { createHistogram, createLogScatterPlot, createPercentCurves } from "./charts.js";
import { createNote } from "./dom.js";
import { applyBound, formatCount, formatNumber } from "./format.js";
import { bin } from "./lib/libraries.min.js";
import { Panel } from "./loading.js";
import { analysisMetrics, describeSources, formatBroadcastTime, getBroadcastTime, metrics } from "./metrics.js";
import { createPeerLink } from "./route.js";
import { createCountColumn, createLinkTable, createNumberColumn, createPeerTable, createTable, createTextColumn } from "./table.js";
import { getDefinition } from "./terms.js";
import { loadTopology } from "./topology.js";

const removalOrders = { random: "at random", by_degree: "by degree", by_region: "by region" };
const panel = new Panel("analysis", "the analysis");

export function showRobustness({ manifest }) {
  panel.load(manifest, async (signal) => {
    const [report, { delays }] = await Promise.all([fetchJson(buildSnapshotPath(manifest.number, "analysis"), signal), loadTopology(manifest, signal)]);
    return [
      createMetricsCard(manifest, report),
      createBroadcastCard(manifest, report),
      createCentralityCard(manifest, report),
      ...createRemovalCharts(manifest, report),
      createDegreeChart(manifest, report),
      createDelayChart(manifest, delays),
      ...createSeparatorCards(manifest, report),
    ];
  });
}

/** Takes an entry of ensemble.metrics, if the metric has one. */
function formatComparison(comparison, fractionDigits) {
  if (!comparison) return "–";
  const [mean, lower, upper] = [comparison.mean, comparison.lower, comparison.upper].map((value) => formatNumber(value, Math.max(1, fractionDigits)));
  return `${comparison.relation} ${lower} to\u00a0${upper} (mean\u00a0${mean})`;
}

/** Each row has a label, the map's text, the name of its entry in ensemble.metrics, and fractionDigits. */
function createComparisonTable(title, rows, { ensemble }) {
  return createTable(rows, [
    createTextColumn(title, ({ label }) => label),
    createNumberColumn("Map", ({ text }) => text),
    createNumberColumn("Against random graphs", ({ name, fractionDigits }) => formatComparison(ensemble.metrics[name], fractionDigits)),
  ]);
}

function createMetricsCard(manifest, report) {
  const rows = [...metrics.filter(({ name }) => name !== "broadcast"), ...analysisMetrics]
    .map((metric) => ({ ...metric, text: metric.formatValue(metric.readReport(report.map), report.bounds?.[metric.name]) }));
  return createFindingCard(manifest, "Metrics",
    createNote(`${formatCount(report.peer_count, "peer")} analyzed, ${formatNumber(report.partial_peer_count)} of them partial; `
      + `${formatNumber(report.excluded_peer_count)} unmeasured and excluded. `
      + `The ${formatCount(report.options.random_graph_count, "random graph")} have the same degrees. The map is below, within or above their 95% interval.`
      + (report.map.distances.exact ? "" : " Distances are from sampled sources.")),
    createComparisonTable("Metric", rows, report));
}

function createBroadcastCard(manifest, report) {
  const rows = report.map.broadcast.map(({ reached_percent: percent }) => ({
    label: `${percent}%`, name: `broadcast_${percent}_ms`, fractionDigits: 1, text: formatBroadcastTime(getBroadcastTime(report.map, percent), report.bounds?.broadcast),
  }));
  return createFindingCard(manifest, "Broadcast time", createNote(getDefinition("broadcast")),
    createComparisonTable("Reached", rows, report), createNote(describeSources(report.options.source_count)));
}

function createCentralityCard(manifest, { map, centrality, bounds }) {
  const { exact, source_count } = map.betweenness;
  const method = exact ? "Exact betweenness." : `Estimated from ${formatNumber(source_count)} sources, which overstates the highest values and can misorder them.`;
  return createFindingCard(manifest, exact ? "Most central peers" : "Most central peers (sampled)",
    createNote(method),
    createTable(centrality, [
      createTextColumn("Peer", ({ id }) => createPeerLink(manifest.number, id)),
      createCountColumn("Degree", "degree"),
      createNumberColumn("Closeness", (peer) => formatNumber(peer.closeness, 4)),
      createNumberColumn(applyBound(bounds?.centrality, "Betweenness"), (peer) => formatNumber(peer.betweenness, 4)),
    ], { pageSize: 10 }));
}

function createSeparatorCards(manifest, { map: { bridges, articulation_points }, bounds = {} }) {
  const createSeparatorCard = (term, bound, items, createList) => createFindingCard(manifest,
    `Among measured peers: ${applyBound(bound, formatCount(items.length, term))}`,
    createNote(getDefinition(term) + (bound ? " Each is only a candidate: a hidden peer or an undecided pair can bypass it." : "")),
    createList(manifest.number, items));
  return [
    createSeparatorCard("bridge", bounds.bridge_count, bridges, createLinkTable),
    createSeparatorCard("articulation point", bounds.articulation_point_count, articulation_points, createPeerTable),
  ];
}

function buildChartLabels(manifest, title, xLabel, yLabel) {
  const fileName = `snapshot-${manifest.number}-${title.toLowerCase().replaceAll(" ", "-")}`;
  return { title, xLabel, yLabel, fileName, captionLines: describeBasis(manifest) };
}

function createRemovalCharts(manifest, { map, ensemble, bounds }) {
  return Object.entries(removalOrders).map(([order, name]) => createPercentCurves(
    buildChartLabels(manifest, `Removal ${name}`, `Peers removed ${name} (%)`,
      `Largest component, ${applyBound(bounds?.[`robustness_${order}`], "%")}`),
    [{ name: "Map", shares: map.removal[order].largest_component }, { name: "Random graphs", shares: ensemble.largest_component[order] }]));
}

function createDegreeChart(manifest, { map: { degrees, components }, bounds }) {
  const omission = components.isolated_peer_count > 0 ? `; omits ${formatCount(components.isolated_peer_count, "isolated peer")}` : "";
  return createLogScatterPlot(buildChartLabels(manifest, "Degrees", `${bounds ? "Mapped links of a peer" : "Degree"} (log scale${omission})`, "Peers (log scale)"),
    degrees.histogram.map(({ value, peer_count }) => ({ x: value, y: peer_count })).filter(({ x }) => x > 0));
}

function createDelayChart(manifest, delays) {
  return createHistogram(buildChartLabels(manifest, "Link delays", "One-way delay (ms)", "Links"), bin().thresholds(60)(delays));
}
