// The choice of a snapshot, above every view of one.
import { createBasisNotices, createLabelBadges, formatHiddenPeers } from "./basis.js";
import { createElement, createNote, createNotice, getElement, setContent, setOptions } from "./dom.js";
import { formatTime } from "./format.js";
import { createLoadError } from "./loading.js";

function buildOption({ number, window, withdrawal }) {
  return [number, `Snapshot ${number} · ${withdrawal ? "withdrawn" : formatTime(window.instant)}`];
}

/** Returns the selected manifest, if it exists. manifests is latest first, or null until the list has loaded. */
export function renderSnapshotHeader(manifests, listError, selectedNumber = "") {
  const manifest = manifests?.find(({ number }) => selectedNumber === "" || String(number) === selectedNumber);
  const notices = manifest ? createBasisNotices(manifest) : [];
  if (listError) notices.unshift(createLoadError("the list of snapshots", listError));
  else if (!manifests) notices.push(createNote("Loading the list of snapshots…"));
  else if (!manifest && selectedNumber) notices.push(createNotice(`Snapshot ${selectedNumber} does not exist.`));
  setContent("snapshot-notices", ...notices);
  setContent("snapshot-facts", ...(manifest ? createFacts(manifest) : []));
  getElement("first-steps").hidden = Boolean(listError) || manifests?.length !== 0;
  getElement("snapshot-bar").hidden = !manifests?.length;
  if (manifests?.length) setOptions("snapshot-select", [["", `Latest: snapshot ${manifests[0].number}`], ...manifests.map(buildOption)], selectedNumber);
  return manifest;
}

function createFacts(manifest) {
  const { window, coverage, provenance = {} } = manifest;
  const facts = [
    `${provenance.network || "The network"} at ${formatTime(window.instant)}`,
    formatHiddenPeers(coverage.estimated_hidden_relays),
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

export function createNoEarlierSnapshotNote({ manifest, parameters }) {
  return createNote(`There is no snapshot ${parameters.from ?? ""} before snapshot ${manifest.number}. This view needs two.`);
}
