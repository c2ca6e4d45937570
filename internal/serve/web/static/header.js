// The choice of a snapshot, above every view of one.
import { createBasisNotices, createLabelBadges, formatHiddenPeers } from "./basis.js";
import { createElement, createNote, createNotice, createWarning, getElement, setOptions, updateContent } from "./dom.js";
import { formatTime } from "./format.js";
import { createLoadError } from "./loading.js";
import { getDefinition } from "./terms.js";

function buildOption({ number, window, withdrawal }) {
  return [number, `Snapshot ${number} · ${withdrawal ? "withdrawn" : formatTime(window.instant)}`];
}

/**
 * Returns the selected manifest, if it exists. manifests is latest first, or null until the list has loaded.
 * unlisted is the result of a request for one manifest, which replaces the list while that fails.
 */
export function renderSnapshotHeader({ manifests, listError, unlisted }, selectedNumber = "") {
  const manifest = selectedNumber ? [unlisted.body, ...manifests ?? []].find((known) => String(known?.number) === selectedNumber) : manifests?.[0];
  const notices = manifest ? createBasisNotices(manifest) : [];
  if (manifest?.withdrawal_unconfirmed) notices.push(createWarning(getDefinition("unconfirmed")));
  if (!manifest && selectedNumber && unlisted.error) notices.push(createLoadError("the snapshot", unlisted.error));
  if (listError) notices.unshift(createLoadError("the list of snapshots", listError));
  else if (!manifests) notices.push(createNote("Loading the list of snapshots…"));
  else if (!manifest && selectedNumber) notices.push(createNotice(`Snapshot ${selectedNumber} does not exist.`));
  updateContent("snapshot-notices", ...notices);
  updateContent("snapshot-facts", ...(manifest ? createFacts(manifest) : []));
  getElement("first-steps").hidden = Boolean(listError) || manifests?.length !== 0;
  getElement("snapshot-number").form.hidden = !listError;
  getElement("snapshot-bar").hidden = !manifests?.length && !listError;
  getElement("snapshot-select").hidden = getElement("snapshot-date").form.hidden = !manifests?.length;
  if (manifests?.length) setOptions("snapshot-select", [["", `Latest: snapshot ${manifests[0].number}`], ...manifests.map(buildOption)], selectedNumber);
  return manifest;
}

function createFacts(manifest) {
  const { window, coverage, provenance = {} } = manifest;
  const facts = [
    `${provenance.network || "The network"} at ${formatTime(window.instant)}`,
    formatHiddenPeers(coverage),
    provenance.software_version && `gossipmap ${provenance.software_version}`,
  ];
  return [createLabelBadges(manifest), createElement("span.muted", facts.filter(Boolean).join(" · "))];
}

/**
 * Offers the snapshots before manifest in a select element, and returns the selected manifest, if it exists.
 * The default is up to defaultDistance snapshots earlier.
 */
export function selectEarlierSnapshot(id, { manifest, manifests, parameters }, defaultDistance) {
  const earlier = manifests.filter(({ number }) => number < manifest.number);
  const selected = parameters.from ? earlier.find(({ number }) => String(number) === parameters.from) : earlier.slice(0, defaultDistance).at(-1);
  setOptions(id, earlier.map(buildOption), selected?.number);
  getElement(id).form.hidden = earlier.length === 0;
  return selected;
}

export function createNoEarlierSnapshotNote({ manifest, manifests, parameters }) {
  if (manifests.length === 0) return createNote("This view needs the list of snapshots.");
  return createNote(`There is no snapshot ${parameters.from ?? ""} before snapshot ${manifest.number}. This view needs two.`);
}
