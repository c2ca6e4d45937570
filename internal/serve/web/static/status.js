// The badge that summarizes the cluster on every view.
import { getElement, setContent } from "./dom.js";
import { formatCount, formatPercent } from "./format.js";

/** A link needs observations from two probers. */
const minProberCount = 2;

export function describeProgress({ id, progress }) {
  return `Sweep ${id}: ${progress?.phase || "starting"}, ${formatPercent(progress?.fraction ?? 0)}`;
}

function listProblems({ node, cluster, sweeps }) {
  const { probers, coordinators, sweep, schedule_paused } = cluster.body;
  const countProbers = (...states) => (probers ?? []).filter(({ state }) => states.includes(state)).length;
  const usableCount = countProbers("healthy", "overloaded");
  const disconnectedCount = coordinators.filter(({ connected }) => !connected).length;
  const lastSweep = sweep ?? sweeps.body?.sweeps.at(-1);
  return [
    disconnectedCount > 0 && `${formatCount(disconnectedCount, "coordinator")} disconnected`,
    node.body?.disk_full && "disk full",
    usableCount < minProberCount && formatCount(usableCount, "usable prober"),
    ...["unresponsive", "overloaded"].map((state) => countProbers(state) > 0 && `${formatCount(countProbers(state), "prober")} ${state}`),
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
  setContent("live-status", text);
}
