// The Cluster view: the running sweep, the coordinators and the probers.
import { createCard, createElement, createFields, createFigures, createNote, createNotice, createProgressBar, updateContent } from "./dom.js";
import { formatMilliseconds, formatNumber, formatTime } from "./format.js";
import { createLoadError } from "./loading.js";
import { describeProgress } from "./status.js";
import { createCountColumn, createNumberColumn, createTable, createTextColumn } from "./table.js";
import { createBadge, getDefinition } from "./terms.js";

/** Shows nothing of an earlier response after an error. Without a leader, /node still lists the coordinators. */
export function renderCluster({ node, cluster, sweeps }) {
  if (!cluster.body) {
    updateContent("cluster-view",
      cluster.error ? createLoadError("the cluster's status", cluster.error) : createNote("Loading the cluster's status…"),
      node.body ? createCoordinatorCard(node.body.name, node.body.members, node.body) : "");
    return;
  }
  const { leader, coordinators, probers, sweep, budget, dial_errors } = cluster.body;
  updateContent("cluster-view",
    sweep ? createProgressCard(sweep, budget) : createIdleCard(sweeps.body?.sweeps[0]),
    createCard("Schedule", describeSchedule(cluster.body)),
    createCoordinatorCard(leader, coordinators, cluster.body),
    dial_errors ? createDialErrorCard(dial_errors) : "",
    createProberCard(probers ?? []));
}

function describeSchedule({ schedule_paused, schedule_pending, next_sweep_at }) {
  if (schedule_paused) return "The schedule is paused after a restore, until a sweep is requested.";
  if (schedule_pending) return "The new leader is waiting for its probers, and then continues the schedule.";
  return next_sweep_at ? `The next sweep is due at ${formatTime(next_sweep_at)}.` : "No sweep is scheduled.";
}

function createIdleCard(lastSweep) {
  return createCard("Sweep", "No sweep is running.",
    lastSweep?.outcome === "refused" ? createNotice(`Sweep ${lastSweep.id} was refused: ${lastSweep.reason}`) : "");
}

function createProgressCard(sweep, budget) {
  const { progress = {} } = sweep;
  const { directory = {} } = progress;
  const counts = [
    ["Peers", progress.peer_count],
    ["Layers", sweep.layer_count],
    ["Undecided pairs", progress.undecided_pairs],
    ["Candidate links", progress.candidate_links],
    ["Proved once", progress.proved_once],
    ["Proved twice", progress.proved_twice],
    ...(progress.hidden_peer_batches ? [["Inferred links", progress.inferred_links ?? 0]] : []),
  ];
  return createCard(describeProgress(sweep),
    createNote(getDefinition(progress.phase)),
    createProgressBar(progress.fraction ?? 0, 1),
    createElement("dl.figures", ...createFigures(counts.map(([label, count]) => [label, formatNumber(count)]))),
    createFields([
      ["Started", formatTime(sweep.started_at)],
      ["Budget", `${budget.credits_in_use} of ${budget.limit} message credits in use, ${budget.layers_per_batch} layers per batch`],
      ["Invalid entries", directory.skipped_count && `${formatNumber(directory.skipped_count)} in the directory; the first: ${directory.skip_reason}`],
      ["Entries with a repeated id", directory.merged_count],
      ["Opted-out peers", directory.opt_out_count],
      ["Dropped attributes", directory.dropped_attribute_count],
      ["Attributes omitted for their addresses", directory.address_attributes?.join(", ")],
    ].filter(([, value]) => value)));
}

function createCoordinatorCard(reporterName, members, { leader, term }) {
  return createCard(`Coordinators, as ${reporterName} sees them`, createTable(members, [
    createTextColumn("Name", ({ name }) => name),
    createTextColumn("Address", ({ address }) => address),
    createTextColumn("State", ({ connected }) => createBadge(connected ? "connected" : "disconnected")),
    createTextColumn("Role", ({ name }) => (name === leader ? `leader in term ${term}` : "")),
    createTextColumn("Disconnected since", ({ disconnected_since }) => (disconnected_since ? formatTime(disconnected_since) : "")),
  ]));
}

function createDialErrorCard(countsByCause) {
  return createCard("Failed peer connections", createTable(Object.entries(countsByCause).sort((a, b) => b[1] - a[1]), [
    createTextColumn("Cause", ([cause]) => cause),
    createNumberColumn("Connections", ([, count]) => formatNumber(count)),
  ]));
}

function createProberCard(probers) {
  const countPeers = (prober) => prober.owned_peers + prober.witnessed_peers;
  const maxPeerCount = Math.max(1, ...probers.map(countPeers));
  const loadColumns = [
    createTextColumn("Relative load", (prober) => createProgressBar(countPeers(prober), maxPeerCount)),
    createCountColumn("Owned peers", "owned_peers"),
    createCountColumn("Witnessed peers", "witnessed_peers"),
    createCountColumn("Connections", "connections"),
    createNumberColumn("Lag", (prober) => formatMilliseconds(prober.lag_ms)),
  ].map((column) => ({ ...column, renderCell: (prober) => (prober.state === "unresponsive" ? "–" : column.renderCell(prober)) }));
  return createCard("Probers", createTable(probers.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true })), [
    createTextColumn("Name", (prober) => prober.name),
    createTextColumn("Region", (prober) => prober.region),
    createTextColumn("State", (prober) => createBadge(prober.state)),
    ...loadColumns,
  ], { emptyText: "No prober is connected. Start each with the command gossipmap prober.", pageSize: probers.length }));
}
