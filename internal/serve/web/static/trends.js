// The Trends view: a metric's series, churn and link lifetimes up to the selected snapshot.
import { buildSnapshotPath, fetchJson } from "./api.js";
import { createLabelBadges, createWithdrawalNotice, formatHiddenPeers, listLabels } from "./basis.js";
import { createTimeSeries } from "./charts.js";
import { linkChanges } from "./compare.js";
import { createCard, createElement, createFigures, createNote, createWarning, setOptions } from "./dom.js";
import { applyBound, formatNumber, formatPercent, formatTime } from "./format.js";
import { createNoEarlierSnapshotNote, selectEarlierSnapshot } from "./header.js";
import { Panel } from "./loading.js";
import { describeSources, metrics } from "./metrics.js";
import { createRouteLink, createSnapshotLink } from "./route.js";
import { createCountColumn, createNumberColumn, createTable, createTextColumn } from "./table.js";
import { getDefinition } from "./terms.js";

/** One week of the default schedule. */
const defaultStepCount = 28;
/** A year of full-size maps takes minutes. */
const timeoutMs = 3_600_000;
const panel = new Panel("trend", "the trend", timeoutMs);

export function showTrends(selection) {
  const { manifest, manifests, parameters } = selection;
  const first = selectEarlierSnapshot("trend-from", selection, defaultStepCount);
  const metric = metrics.find(({ name }) => name === parameters.metric) ?? metrics[0];
  setOptions("trend-metric", metrics.map(({ name, label }) => [name, label]), metric.name);
  if (!first) {
    panel.show(createNoEarlierSnapshotNote(selection));
    return;
  }
  const path = buildSnapshotPath(first.number, "trend", manifest.number);
  panel.load([first, manifest, metric.name, manifests.filter(({ withdrawal }) => withdrawal)], async (signal) => {
    const trend = await fetchJson(path, signal);
    for (const point of trend.points) {
      point.withdrawal = manifests.find(({ number }) => number === point.snapshot)?.withdrawal;
      point.withdrawal_unconfirmed = manifest.withdrawal_unconfirmed;
    }
    const omissions = trend.withdrawn.map((withdrawal) => createWithdrawalNotice(withdrawal.snapshot, withdrawal));
    const cards = trend.points.length === 0 ? [] : [
      createElement("div.columns", createSeriesChart(trend, metric), createLifetimeCard(trend)),
      createPointCard(trend, metric),
      createStepCard(trend),
    ];
    return omissions.length > 0 ? [...cards, createCard("Left out", ...omissions)] : cards;
  });
}

/** Returns three lines of text, as describeBasis does for one snapshot. */
function describeRange(points) {
  const [first, last] = [points[0], points.at(-1)];
  const getHiddenLimit = (point) => (point.hidden_relay_bounds ? point.hidden_relay_bounds.upper ?? Infinity : point.estimated_hidden_relays);
  const mostHidden = points.reduce((most, point) => (getHiddenLimit(point) > getHiddenLimit(most) ? point : most));
  return [
    `Snapshots ${first.snapshot} to ${last.snapshot} · ${first.instant.slice(0, 10)} to ${last.instant.slice(0, 10)}`,
    [...new Set(points.flatMap(listLabels))].join(" · "),
    `${getHiddenLimit(mostHidden) === Infinity ? "" : "up to "}${formatHiddenPeers(mostHidden)}`,
  ];
}

function createSeriesChart({ points }, { name, label, unit, readTrendPoint, formatValue }) {
  const bound = points.map(({ bounds }) => bounds?.[name]).filter(Boolean).sort().at(-1); // map_only is the last
  const [range, grades, hiddenPeers] = describeRange(points);
  const labels = {
    title: label,
    xLabel: "Time (UTC); a hollow point is a degraded map",
    yLabel: unit ? `${label} (${unit})` : label,
    captionLines: [range, grades, bound ? `${hiddenPeers} · ${applyBound(bound, "these values")}` : hiddenPeers],
    fileName: `snapshots-${points[0].snapshot}-${points.at(-1).snapshot}-${name}`,
  };
  return createTimeSeries(labels, points.map((point) => ({
    ...readTrendPoint(point),
    time: new Date(point.instant),
    isHollow: point.quality?.grade === "degraded",
    tooltip: `Snapshot ${point.snapshot}: ${formatValue(readTrendPoint(point), point.bounds?.[name])}`,
  })).filter(({ estimate }) => estimate !== undefined));
}

function createLifetimeCard({
  points, churn_per_hour, closure_per_hour, mean_lifetime_hours, min_mean_lifetime_hours, max_mean_lifetime_hours, lifetimes, recurrence_share, maps_too_far_apart,
}) {
  const [lower, upper] = [min_mean_lifetime_hours, max_mean_lifetime_hours].map((hours) => formatNumber(hours, 2));
  return createCard("Churn and link lifetimes",
    createNote(getDefinition("churn")),
    maps_too_far_apart ? createWarning("The maps are too far apart to tell the lifetime: chance can explain all common links.") : "",
    createElement("dl.figures", ...createFigures([
      ["Churn per hour", formatPercent(churn_per_hour, 2)],
      ["Mean lifetime (hours)", formatNumber(mean_lifetime_hours, 2)],
      ["95% interval", max_mean_lifetime_hours === null ? applyBound("at_least", lower) : `${lower} to ${upper}`],
    ])),
    createNote(`Without the links of departed peers, the churn is ${formatPercent(closure_per_hour, 2)} per hour. `
      + `${formatPercent(recurrence_share, 2)} of the links are in any two maps by chance, which the rates allow for.`),
    createTable(lifetimes, [
      createTextColumn("Age of a new link", ({ age_hours }) => `${formatNumber(age_hours, 1)} h`),
      createCountColumn("Linked", "linked"),
      createNumberColumn("Ended", (row) => formatNumber(row.gone + row.peer_left + row.peer_unreachable)),
      createNumberColumn("Survival", ({ survival }) => formatPercent(survival, 1)),
    ], { emptyText: "No new link was followed into a later snapshot.", pageSize: 8 }),
    createElement("p.basis", describeRange(points).join(" · ")));
}

function createPointCard({ points, source_count }, metric) {
  return createCard("Snapshots", createTable(points.toReversed(), [
    createTextColumn("Snapshot", ({ snapshot }) => createSnapshotLink(snapshot)),
    createTextColumn("Instant", ({ instant }) => formatTime(instant)),
    createTextColumn("Grade", createLabelBadges),
    createTextColumn("Hidden peers", formatHiddenPeers),
    createCountColumn("Peers", "mapped_peer_count"),
    createCountColumn("Links", "link_count"),
    createNumberColumn(metric.label, (point) => metric.formatValue(metric.readTrendPoint(point), point.bounds?.[metric.name])),
  ], { pageSize: 10 }), metric.name === "broadcast" ? createNote(describeSources(source_count)) : "");
}

function createStepCard({ steps }) {
  return createCard("Changes of links", createTable(steps.toReversed(), [
    createTextColumn("Snapshots", ({ from, to }) => createRouteLink(`${from} → ${to}`, "compare", { snapshot: to, from })),
    createCountColumn("In both", "common"),
    ...linkChanges.map(([fieldName, label]) => createCountColumn(label, fieldName)),
    createNumberColumn("Churn per hour", ({ churn_per_hour }) => formatPercent(churn_per_hour, 2)),
  ], { pageSize: 10 }));
}
