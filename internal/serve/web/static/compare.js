// The Compare view: the changes from an earlier snapshot to the selected one.
import { buildSnapshotPath, fetchJson } from "./api.js";
import { createBasisNote, createBasisNotices } from "./basis.js";
import { createCard, createElement, createNote } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";
import { createNoEarlierSnapshotNote, selectEarlierSnapshot } from "./header.js";
import { Panel } from "./loading.js";
import { createLinkTable, createPeerTable } from "./table.js";

/** Each kind of change has a field name, a label, the side of the diff that contains its items, and a definition. */
export const linkChanges = [
  ["gone", "Gone", "from", "linked before, absent now"],
  ["not_measured", "Not measured", "from", "linked before, undecided now"],
  ["peer_left", "Peer left", "from", "an end is no longer listed"],
  ["new", "New", "to", "absent before, linked now"],
  ["newly_measured", "Newly measured", "to", "undecided before, linked now"],
  ["peer_joined", "Peer joined", "to", "an end was not listed before"],
];
const peerChanges = [
  ["left_peers", "Left", "from", "mapped before, not listed now"],
  ["not_measured_peers", "Not measured", "from", "mapped before, unknown now"],
  ["joined_peers", "Joined", "to", "not listed before, mapped now"],
  ["newly_measured_peers", "Newly measured", "to", "unknown before, mapped now"],
];
const panel = new Panel("comparison", "the comparison");

export function showComparison(selection) {
  const from = selectEarlierSnapshot("compare-from", selection, 1);
  const to = selection.manifest;
  if (!from) {
    panel.show(createNoEarlierSnapshotNote(selection));
    return;
  }
  panel.load([from, to], async (signal) => {
    const diff = await fetchJson(buildSnapshotPath(from.number, "diff", to.number), signal);
    return [
      ...createBasisNotices(from),
      createElement("div.columns",
        createCard("Links", createNote(`${formatCount(diff.common_link_count, "link")} in both snapshots.`), ...createChangeLists(diff, linkChanges, createLinkTable)),
        createCard("Peers", ...createChangeLists(diff, peerChanges, createPeerTable))),
      createElement("div", createBasisNote(from), createBasisNote(to)),
    ];
  });
}

function createChangeLists(diff, changes, createList) {
  return changes.map(([fieldName, label, side, definition]) => createElement("details",
    createElement("summary", `${label}: ${formatNumber(diff[fieldName].length)}`, createElement("span.muted", ` · ${definition}`)),
    createElement("div", createList(diff[side], diff[fieldName]))));
}
