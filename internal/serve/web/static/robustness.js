// The Robustness view: the analysis of one snapshot.
import { buildSnapshotPath, fetchJson } from "./api.js";
import { createFindingCard, describeBasis } from "./basis.js";
import { createHistogram, createLogScatterPlot, createPercentCurves } from "./charts.js";
import { createNote } from "./dom.js";
import { formatCount, formatInterval, formatNumber } from "./format.js";
import { bin } from "./lib/libraries.min.js";
import { Panel } from "./loading.js";
import { describeSources, getBroadcastTime, metrics } from "./metrics.js";
import { createPeerLink } from "./route.js";
import { createCountColumn, createLinkTable, createNumberColumn, createPeerTable, createTable, createTextColumn } from "./table.js";
import { getDefinition } from "./terms.js";
import { loadTopology } from "./topology.js";

const removalOrders = { random: "at random", by_degree: "by degree", by_region: "by region" };
const panel = new Panel("analysis", "the analysis");

export function showRobustness({ manifest }) {
  panel.load(manifest, async (signal) => {
    const [report, { delays }] = await Promise.all([fetchJson(buildSnapshotPath(manifest.number, "analysis"), signal), loadTopology(manifest.number, signal)]);
    return [
      createMetricsCard(manifest, report),
      createBroadcastCard(manifest, report),
      createCentralityCard(manifest, report),
      ...createRemovalCharts(manifest, report),
      createDegreeChart(manifest, report.map),
      createDelayChart(manifest, delays),
      ...createSeparatorCards(manifest, report.map),
    ];
  });
}

function createComparisonColumns({ map, random }, formatCell) {
  return [createNumberColumn("Map", (row) => formatCell(row, map)), createNumberColumn("Random graph", (row) => formatCell(row, random))];
}

function createMetricsCard(manifest, report) {
  return createFindingCard(manifest, "Metrics",
    createNote(`${formatCount(report.peer_count, "peer")} analyzed, ${formatNumber(report.partial_peer_count)} of them partial; `
      + `${formatNumber(report.excluded_peer_count)} unmeasured and excluded. The random graph has the same degrees.`),
    createTable(metrics.filter(({ name }) => name !== "broadcast"), [
      createTextColumn("Metric", ({ label }) => label),
      ...createComparisonColumns(report, (metric, graph) => metric.formatValue(metric.readReport(graph))),
    ]));
}

function createBroadcastCard(manifest, report) {
  return createFindingCard(manifest, "Broadcast time", createNote(getDefinition("broadcast")), createTable(report.map.broadcast, [
    createTextColumn("Reached", ({ reached_percent }) => `${reached_percent}%`),
    ...createComparisonColumns(report, ({ reached_percent }, graph) => formatInterval(getBroadcastTime(graph, reached_percent))),
  ]), createNote(describeSources(report.options.source_count)));
}

function createCentralityCard(manifest, { map, random }) {
  const { exact, source_count, top } = map.betweenness;
  const method = exact ? "Exact betweenness." : `Estimated from ${formatNumber(source_count)} sources, which overstates the highest values and can misorder them.`;
  return createFindingCard(manifest, exact ? "Most central peers" : "Most central peers (sampled)",
    createNote(`${method} The random graph's highest is ${formatNumber(random.betweenness.max, 4)}.`),
    createTable(top, [
      createTextColumn("Peer", ({ id }) => createPeerLink(manifest.number, id)),
      createCountColumn("Degree", "degree"),
      createNumberColumn("Betweenness", (peer) => formatNumber(peer.betweenness, 4)),
    ]));
}

function createSeparatorCards(manifest, { bridges, articulation_points }) {
  const createSeparatorCard = (term, items, createList) => createFindingCard(manifest, `${formatCount(items.length, term)} among measured peers`,
    createNote(`${getDefinition(term)} A hidden peer or an undecided pair can bypass it.`), createList(manifest.number, items));
  return [createSeparatorCard("bridge", bridges, createLinkTable), createSeparatorCard("articulation point", articulation_points, createPeerTable)];
}

function buildChartLabels(manifest, title, xLabel, yLabel) {
  const fileName = `snapshot-${manifest.number}-${title.toLowerCase().replaceAll(" ", "-")}`;
  return { title, xLabel, yLabel, fileName, captionLines: describeBasis(manifest) };
}

function createRemovalCharts(manifest, { map, random }) {
  return Object.entries(removalOrders).map(([order, name]) => createPercentCurves(
    buildChartLabels(manifest, `Removal ${name}`, `Peers removed ${name} (%)`, "Largest component (% of peers)"),
    [{ name: "Map", shares: map.removal[order].largest_component }, { name: "Random graph", shares: random.removal[order].largest_component }]));
}

function createDegreeChart(manifest, { degrees, components }) {
  const omission = components.isolated_peer_count > 0 ? `; omits ${formatCount(components.isolated_peer_count, "isolated peer")}` : "";
  return createLogScatterPlot(buildChartLabels(manifest, "Degrees", `Degree (log scale${omission})`, "Peers (log scale)"),
    degrees.histogram.map(({ value, peer_count }) => ({ x: value, y: peer_count })).filter(({ x }) => x > 0));
}

function createDelayChart(manifest, delays) {
  return createHistogram(buildChartLabels(manifest, "Link delays", "One-way delay (ms)", "Links"), bin().thresholds(60)(delays));
}
