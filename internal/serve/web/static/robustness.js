// The Robustness view: the analysis of one snapshot.
import { buildSnapshotPath, fetchJson } from "./api.js";
import { createFindingCard, describeBasis } from "./basis.js";
import { createHistogram, createLogScatterPlot, createPercentCurves } from "./charts.js";
import { createNote } from "./dom.js";
import { applyBound, formatCount, formatInterval, formatNumber } from "./format.js";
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

/** The random graph is no measurement, so its values have no bounds. */
function createComparisonColumns({ map, random, bounds = {} }, formatCell) {
  return [createNumberColumn("Map", (row) => formatCell(row, map, bounds)), createNumberColumn("Random graph", (row) => formatCell(row, random, {}))];
}

function createMetricsCard(manifest, report) {
  return createFindingCard(manifest, "Metrics",
    createNote(`${formatCount(report.peer_count, "peer")} analyzed, ${formatNumber(report.partial_peer_count)} of them partial; `
      + `${formatNumber(report.excluded_peer_count)} unmeasured and excluded. The random graph has the same degrees.`),
    createTable(metrics.filter(({ name }) => name !== "broadcast"), [
      createTextColumn("Metric", ({ label }) => label),
      ...createComparisonColumns(report, (metric, graph, bounds) => metric.formatValue(metric.readReport(graph), bounds[metric.name])),
    ]));
}

function createBroadcastCard(manifest, report) {
  return createFindingCard(manifest, "Broadcast time", createNote(getDefinition("broadcast")), createTable(report.map.broadcast, [
    createTextColumn("Reached", ({ reached_percent }) => `${reached_percent}%`),
    ...createComparisonColumns(report, ({ reached_percent }, graph, bounds) => formatInterval(getBroadcastTime(graph, reached_percent), bounds.broadcast)),
  ]), createNote(describeSources(report.options.source_count)));
}

function createCentralityCard(manifest, { map, random, bounds }) {
  const { exact, source_count, top } = map.betweenness;
  const method = exact ? "Exact betweenness." : `Estimated from ${formatNumber(source_count)} sources, which overstates the highest values and can misorder them.`;
  return createFindingCard(manifest, exact ? "Most central peers" : "Most central peers (sampled)",
    createNote(`${method} The random graph's highest is ${formatNumber(random.betweenness.max, 4)}.`),
    createTable(top, [
      createTextColumn("Peer", ({ id }) => createPeerLink(manifest.number, id)),
      createCountColumn("Degree", "degree"),
      createNumberColumn(applyBound(bounds?.mean_betweenness, "Betweenness"), (peer) => formatNumber(peer.betweenness, 4)),
    ]));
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

function createRemovalCharts(manifest, { map, random, bounds }) {
  return Object.entries(removalOrders).map(([order, name]) => createPercentCurves(
    buildChartLabels(manifest, `Removal ${name}`, `Peers removed ${name} (%)`,
      `Largest component, ${applyBound(bounds?.[`robustness_${order}`], "%")}`),
    [{ name: "Map", shares: map.removal[order].largest_component }, { name: "Random graph", shares: random.removal[order].largest_component }]));
}

function createDegreeChart(manifest, { map: { degrees, components }, bounds }) {
  const omission = components.isolated_peer_count > 0 ? `; omits ${formatCount(components.isolated_peer_count, "isolated peer")}` : "";
  return createLogScatterPlot(buildChartLabels(manifest, "Degrees", `${bounds ? "Mapped links of a peer" : "Degree"} (log scale${omission})`, "Peers (log scale)"),
    degrees.histogram.map(({ value, peer_count }) => ({ x: value, y: peer_count })).filter(({ x }) => x > 0));
}

function createDelayChart(manifest, delays) {
  return createHistogram(buildChartLabels(manifest, "Link delays", "One-way delay (ms)", "Links"), bin().thresholds(60)(delays));
}
