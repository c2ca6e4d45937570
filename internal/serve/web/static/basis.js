// What a finding rests on: a snapshot's grade, hidden peers, provenance and withdrawal.
import { createCard, createElement, createNotice, createWarning } from "./dom.js";
import { formatCount, formatNumber, formatTime } from "./format.js";
import { createBadge } from "./terms.js";

/** Takes a manifest or a point of a trend. */
export function listLabels({ quality, provenance, assumption, withdrawal, withdrawal_unconfirmed }) {
  const withdrawalLabel = withdrawal ? "withdrawn" : withdrawal_unconfirmed && "unconfirmed";
  const assumptionLabel = assumption && (assumption.startsWith("no hidden peer relays") ? "assumes no hidden relay" : "assumes expiry");
  return [withdrawalLabel, provenance?.simulated && "simulated", quality?.grade ?? "ungraded", assumptionLabel].filter(Boolean);
}

export function createLabelBadges(manifest) {
  return createElement("span.toolbar", ...listLabels(manifest).map(createBadge));
}

/** Takes a coverage or a finding. */
export function formatHiddenPeers({ estimated_hidden_relays, hidden_relay_bounds: bounds }) {
  const estimate = `${formatCount(Math.round(estimated_hidden_relays), "hidden peer")} estimated`;
  if (!bounds) return `${estimate} (can be far more)`;
  if (bounds.upper === null) return `hidden peers unknown (at least ${formatNumber(bounds.lower)})`;
  return `${estimate} (95%: ${formatNumber(bounds.lower)} to ${formatNumber(bounds.upper)})`;
}

/** Returns three lines of text. */
export function describeBasis(manifest) {
  return [
    `Snapshot ${manifest.number} · ${formatTime(manifest.window.instant)}`,
    listLabels(manifest).join(" · "),
    formatHiddenPeers(manifest.coverage),
  ];
}

export function createBasisNote(manifest) {
  return createElement("p.basis", describeBasis(manifest).join(" · "));
}

export function createFindingCard(manifest, title, ...children) {
  return createCard(title, ...children, createBasisNote(manifest));
}

const weakenedResults = new Map([
  ["links", "every finding, because a link may be false"],
  ["connectivity", "degrees, components, bridges, cuts, robustness and broadcast times"],
  ["churn", "peer counts, comparisons and link lifetimes"],
  ["delays", "link delays and broadcast times"],
]);

function describeWeakness(number, { grade, reasons, weakens }) {
  const effect = weakens ? `This weakens ${weakens.map((kind) => weakenedResults.get(kind) ?? kind).join("; ")}.` : "This may weaken any finding.";
  return `Snapshot ${number} is ${grade}: ${reasons.join("; ")}. ${effect}`;
}

export function createBasisNotices({ number, quality, assumption, withdrawal }) {
  const notices = quality?.reasons?.length > 0 ? [createWarning(describeWeakness(number, quality))] : [];
  if (assumption) notices.push(createWarning(`Snapshot ${number} assumes that ${assumption}.`));
  return withdrawal ? [createWithdrawalNotice(number, withdrawal), ...notices] : notices;
}

export function createWithdrawalNotice(number, { at, reason }) {
  return createNotice(`Snapshot ${number} was withdrawn at ${formatTime(at)}: ${reason}`);
}
