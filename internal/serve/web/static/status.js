// The badge that summarizes the cluster on every view.
import { getElement, updateContent } from "./dom.js";
import { formatCount, formatPercent, formatSeconds } from "./format.js";

export function describeProgress({ id, progress }) {
  const remainder = progress?.remaining_seconds ? `, about ${formatSeconds(Math.ceil(progress.remaining_seconds))} left` : "";
  return `Sweep ${id}: ${progress?.phase || "starting"}, ${formatPercent(progress?.fraction ?? 0)}${remainder}`;
}

function listProblems({ node, cluster, sweeps }) {
  const { probers, coordinators, sweep, schedule_paused, min_prober_count } = cluster.body;
  const countProbers = (...states) => (probers ?? []).filter(({ state }) => states.includes(state)).length;
  const usableCount = countProbers("healthy", "overloaded", "flapping");
  const disconnectedCount = coordinators.filter(({ connected }) => !connected).length;
  const lastSweep = sweep ?? sweeps.body?.sweeps[0];
  return [
    disconnectedCount > 0 && `${formatCount(disconnectedCount, "coordinator")} disconnected`,
    node.body?.disk_full && "disk full",
    usableCount < min_prober_count && `${usableCount} of ${min_prober_count} required probers`,
    ...["unresponsive", "no_connections", "high_latency", "flapping", "overloaded"].map((state) => countProbers(state) > 0 && `${formatCount(countProbers(state), "prober")} ${state}`),
    lastSweep?.outcome === "refused" && `sweep ${lastSweep.id} refused`,
    schedule_paused && "schedule paused",
    sweeps.error && "list of sweeps unavailable",
  ].filter(Boolean);
}

/** Returns a severity and a text. */
function summarizeState(liveState) {
  const { node, cluster, sweeps } = liveState;
  if (node.error?.status === 401) return ["warning", "token required"];
  if (cluster.error) return ["error", cluster.error.status ? "status unavailable" : "coordinator unreachable"];
  if (!cluster.body || !(sweeps.body || sweeps.error)) return ["", "connecting"];
  const { sweep } = cluster.body;
  const activity = sweep ? describeProgress(sweep) : "idle";
  const problems = listProblems(liveState);
  return problems.length > 0 ? ["warning", [activity, ...problems].join(" · ")] : [sweep ? "info" : "good", activity];
}

export function renderLiveStatus(liveState) {
  const [severity, text] = summarizeState(liveState);
  getElement("live-status").dataset.severity = severity;
  updateContent("live-status", text);
}
