// The History view: the lists of snapshots and sweeps.
import { buildSnapshotPath, sendRequest } from "./api.js";
import { createLabelBadges } from "./basis.js";
import { createElement, createLinkButton, updateContent } from "./dom.js";
import { createDownloadButton, showDownloadError } from "./download.js";
import { formatDuration, formatNumber, formatSize, formatTime } from "./format.js";
import { createLoadError } from "./loading.js";
import { createSnapshotLink } from "./route.js";
import { createCountColumn, createNumberColumn, createTable, createTextColumn } from "./table.js";
import { createBadge } from "./terms.js";

const fileQueries = {
  "JSON": "?format=json",
  "CSV": "?format=csv",
  "Peers CSV": "?format=csv&table=peers",
  "Undecided CSV": "?format=csv&table=undecided",
  "GraphML": "?format=graphml",
  "Parquet": "?format=parquet",
};
/** Bytes, by the checksum of a snapshot and a query. A coordinator must build a file to know its size, so only a click requests them. */
const fileSizes = new Map();
let latestList;
const sweepPageLength = 1000;
let sweepLimit = sweepPageLength;

async function loadFileSizes({ number, sha256 }) {
  try {
    for (const query of Object.values(fileQueries)) {
      const response = await sendRequest(buildSnapshotPath(number) + query, undefined, "HEAD");
      fileSizes.set(sha256 + query, Number(response.headers.get("Content-Length")));
      renderSnapshots(latestList);
    }
  } catch (error) {
    showDownloadError(`Could not load the file sizes: ${error.message}`);
  }
}

function createDownloadButtons(manifest) {
  const path = buildSnapshotPath(manifest.number);
  const buttons = Object.entries(fileQueries).map(([label, query]) => {
    const size = fileSizes.get(manifest.sha256 + query);
    return createDownloadButton(size ? `${label} (${formatSize(size)})` : label, path + query, label);
  });
  return createElement("span.toolbar", ...buttons, createDownloadButton("Evidence", `${path}/evidence`), createLinkButton("Show sizes", () => loadFileSizes(manifest)));
}

export function renderSnapshots({ body, error }) {
  latestList = { body, error };
  updateContent("snapshots", error ? createLoadError("the list of snapshots", error) : createTable(body.snapshots.toReversed(), [
    createTextColumn("Snapshot", ({ number }) => createSnapshotLink(number)),
    createTextColumn("Instant", (manifest) => formatTime(manifest.window.instant)),
    createTextColumn("Grade", (manifest) => createElement("div.reason", createLabelBadges(manifest), manifest.withdrawal?.reason ?? "")),
    createNumberColumn("Peers", ({ mapped_peer_count, peer_count }) =>
      (mapped_peer_count ? formatNumber(mapped_peer_count) : `${formatNumber(peer_count)} listed`)),
    createCountColumn("Links", "link_count"),
    createNumberColumn("JSON size", (manifest) => formatSize(manifest.size)),
    createTextColumn("JSON SHA-256", (manifest) => createElement("code.checksum", manifest.sha256)),
    createTextColumn("Download", createDownloadButtons),
  ], { emptyText: "No snapshot has been published yet." }));
}

export function getSweepListPath() {
  return `sweeps?order=newest&limit=${sweepLimit}`;
}

/** The next poll loads the additional sweeps. */
function createOlderSweepsButton(shownCount) {
  return createLinkButton("Show older sweeps", () => { sweepLimit = shownCount + sweepPageLength; });
}

export function renderSweeps({ body, error }) {
  updateContent("sweeps", error ? createLoadError("the list of sweeps", error) : createTable(body.sweeps, [
    createTextColumn("Sweep", (sweep) => sweep.id),
    createTextColumn("Started", (sweep) => formatTime(sweep.started_at)),
    createTextColumn("Trigger", (sweep) => (sweep.scheduled_for ? "schedule" : "request")),
    createNumberColumn("Duration", (sweep) => (sweep.ended_at ? formatDuration(sweep.started_at, sweep.ended_at) : "")),
    createNumberColumn("Layers", (sweep) => (sweep.ended_at ? formatNumber(sweep.layer_count) : "")),
    createTextColumn("Outcome", (sweep) => createBadge(sweep.outcome)),
    createTextColumn("Result", (sweep) => (sweep.snapshot ? createSnapshotLink(sweep.snapshot) : sweep.reason ?? "")),
  ], { emptyText: "No sweep has been started yet." }), body?.next_after ? createOlderSweepsButton(body.sweeps.length) : "");
}
