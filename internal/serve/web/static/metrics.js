// The scalar metrics that both an analysis and a trend report.
import { applyBound, formatCount, formatInterval, formatMilliseconds, formatNumber } from "./format.js";

/**
 * Returns the {estimate, lower, upper} of the mean time to reach percent of the analyzed peers, if finding has broadcast times.
 * If the largest component has fewer peers, the result has only the entry of the finding.
 */
export function getBroadcastTime(finding, percent = 90) {
  const entry = finding.broadcast?.find(({ reached_percent }) => reached_percent === percent);
  return entry && { ...entry.all_peers_mean_ms, entry };
}

/** Takes a result of getBroadcastTime. */
export function formatBroadcastTime(time, bound) {
  if (!time || time.entry.all_peers_mean_ms) return formatInterval(time, bound);
  const { mean_ms, component_size, peer_count } = time.entry;
  if (peer_count === 0) return "no peers";
  return `no bound (${formatMilliseconds(mean_ms)} within the largest component, ${formatNumber(component_size)} of ${formatCount(peer_count, "peer")})`;
}

export function describeSources(sourceCount) {
  return `Broadcast times are means over up to ${formatCount(sourceCount, "sampled source")}; their intervals omit the sampling error.`;
}

function defineMetric(name, label, fractionDigits, getValue) {
  return {
    name,
    label,
    fractionDigits,
    readReport: (report) => ({ estimate: getValue(report) }),
    readTrendPoint: (point) => ({ estimate: point.metrics[name] }),
    formatValue: ({ estimate }, bound) => applyBound(bound, formatNumber(estimate, fractionDigits)),
  };
}

/** readReport takes the field map or random of an analysis. Both readers return the first argument of formatValue. */
export const metrics = [
  { name: "broadcast", label: "Broadcast to 90%", unit: "ms", readReport: getBroadcastTime, readTrendPoint: getBroadcastTime, formatValue: formatBroadcastTime },
  defineMetric("mean_degree", "Mean degree", 1, (report) => report.degrees.mean),
  defineMetric("component_count", "Components", 0, (report) => report.components.count),
  defineMetric("largest_component_size", "Largest component", 0, (report) => report.components.largest_size),
  defineMetric("bridge_count", "Bridges among measured peers", 0, (report) => report.bridges.length),
  defineMetric("articulation_point_count", "Articulation points", 0, (report) => report.articulation_points.length),
  defineMetric("max_core_number", "Highest k-core", 0, (report) => report.cores.max_core_number),
  defineMetric("average_clustering", "Average clustering", 4, (report) => report.clustering.average),
  defineMetric("assortativity", "Degree assortativity", 4, (report) => report.assortativity),
  defineMetric("robustness_random", "Robustness, at random", 3, (report) => report.removal.random.robustness),
  defineMetric("robustness_by_degree", "Robustness, by degree", 3, (report) => report.removal.by_degree.robustness),
  defineMetric("robustness_by_region", "Robustness, by region", 3, (report) => report.removal.by_region.robustness),
];

/** The metrics that only an analysis reports. */
export const analysisMetrics = [
  defineMetric("diameter", "Diameter (hops)", 0, (report) => report.distances.diameter),
  defineMetric("radius", "Radius (hops)", 0, (report) => report.distances.radius),
  defineMetric("mean_hop_count", "Mean distance (hops)", 2, (report) => report.distances.mean_hop_count),
  defineMetric("modularity", "Modularity", 3, (report) => report.communities.modularity),
];
