// Shows the view that the address names.
import { buildSnapshotPath } from "./api.js";
import { showComparison } from "./compare.js";
import { getElement, setContent } from "./dom.js";
import { clearDownloadError } from "./download.js";
import { renderSnapshotHeader } from "./header.js";
import { showMap } from "./map.js";
import { showRobustness } from "./robustness.js";
import { buildAddress, createRouteLink, getRoute, updateRoute } from "./route.js";
import { showTrends } from "./trends.js";
import { showWhatIf } from "./whatif.js";

/** A view of a snapshot has a function show({manifest, manifests, parameters}). */
const views = [
  ["map", showMap], ["robustness", showRobustness], ["what-if", showWhatIf], ["compare", showComparison], ["trends", showTrends],
  ["cluster"], ["history"], ["terms"],
].map(([name, show]) => {
  const section = getElement(`${name}-view`);
  return { name, show, section, link: createRouteLink(section.ariaLabel, name, {}) };
});

let manifests = null;
let listError;
/** The result of the latest request for getUnlistedManifestPath. */
let unlisted = {};
/** Every withdrawal that the page has seen, by the checksum of its snapshot. */
const withdrawals = new Map();
let appliedParameters = {};
let currentView;
let currentManifest;

function recordWithdrawal({ sha256, withdrawal }) {
  if (withdrawal) withdrawals.set(sha256, withdrawal);
}

/** Returns manifest with any withdrawal seen so far. Only the list confirms that there is none. */
function applyWithdrawal(manifest) {
  return manifest && { ...manifest, withdrawal: withdrawals.get(manifest.sha256), withdrawal_unconfirmed: Boolean(listError) };
}

/** Takes the result of /snapshots. Snapshots are immutable, so those already listed stay available after an error. */
export function setSnapshotList({ body, error }) {
  manifests = body?.snapshots.toReversed() ?? manifests;
  body?.snapshots.forEach(recordWithdrawal);
  listError = error;
  renderView();
}

/** The list requires a quorum, but a coordinator serves its snapshots by number without one. */
export function getUnlistedManifestPath() {
  const { snapshot = manifests?.[0]?.number } = getRoute().parameters;
  return listError && snapshot && buildSnapshotPath(snapshot, "manifest");
}

export function setUnlistedManifest(result) {
  unlisted = result;
  if (result.body) recordWithdrawal(result.body);
  renderView();
}

function renderView() {
  const { view: name, parameters } = getRoute();
  const view = views.find((candidate) => candidate.name === name) ?? views[0];
  const listed = manifests?.map(applyWithdrawal);
  const fallback = listError ? { ...unlisted, body: applyWithdrawal(unlisted.body) } : {};
  const manifest = renderSnapshotHeader({ manifests: listed, listError, unlisted: fallback }, parameters.snapshot);
  getElement("snapshot-header").hidden = !view.show;
  for (const candidate of views) {
    candidate.section.hidden = candidate !== view || Boolean(view.show && !manifest);
    candidate.link.href = buildAddress(candidate.name, { snapshot: parameters.snapshot });
    candidate.link.ariaCurrent = candidate === view ? "page" : null;
  }
  document.title = [parameters.peer, parameters.other, view.section.ariaLabel, "gossipmap"].filter(Boolean).join(" · ");
  if (view !== currentView) scrollTo(0, 0);
  currentView = view;
  currentManifest = manifest;
  if (manifest) view.show?.({ manifest, manifests: listed ?? [], parameters });
}

function applyRoute() {
  const { parameters } = getRoute();
  for (const field of document.querySelectorAll("input[name], textarea, #status-filter")) {
    if (parameters[field.name] !== appliedParameters[field.name]) field.value = parameters[field.name] ?? "";
  }
  appliedParameters = parameters;
  clearDownloadError();
  renderView();
}

/** Sets the route parameters that selectParameters returns for the manifests whose date matches the form's, latest first. */
function bindDateForm(id, matchesDate, selectParameters) {
  const field = getElement(id);
  field.oninput = () => field.setCustomValidity("");
  field.form.onsubmit = (event) => {
    event.preventDefault();
    const matches = manifests.filter(({ window }) => matchesDate(window.instant.slice(0, 10), field.value));
    if (matches.length > 0) updateRoute(selectParameters(matches));
    else field.setCustomValidity(`No snapshot has the date ${field.value} in UTC.`);
    field.reportValidity();
  };
}

export function bindViews() {
  bindDateForm("snapshot-date", (date, entered) => date === entered, (matches) => ({ snapshot: matches[0].number, from: null }));
  bindDateForm("trend-date", (date, entered) => date >= entered, (matches) => ({ from: matches.at(-1).number }));
  setContent("navigation", ...views.map(({ link }) => link));
  getElement("snapshot-select").onchange = ({ target }) => updateRoute({ snapshot: target.value, from: null });
  for (const form of document.querySelectorAll("form.parameters")) {
    form.onsubmit = (event) => {
      event.preventDefault();
      updateRoute({ snapshot: currentManifest?.number, ...Object.fromEntries(new FormData(form)) });
    };
    for (const select of form.querySelectorAll("select")) select.onchange = () => form.requestSubmit();
  }
  addEventListener("hashchange", applyRoute);
  applyRoute();
}
