// The History view: the lists of snapshots and sweeps.
import { buildSnapshotPath } from "./api.js";
import { createLabelBadges } from "./basis.js";
import { createElement, updateContent } from "./dom.js";
import { createDownloadButton } from "./download.js";
import { formatDuration, formatNumber, formatTime } from "./format.js";
import { createLoadError } from "./loading.js";
import { createSnapshotLink } from "./route.js";
import { createCountColumn, createNumberColumn, createTable, createTextColumn } from "./table.js";
import { createBadge } from "./terms.js";

const downloadSuffixes = {
  JSON: "?format=json",
  CSV: "?format=csv",
  GraphML: "?format=graphml",
  Parquet: "?format=parquet",
  Evidence: "/evidence",
};

function createDownloadButtons({ number }) {
  return createElement("span.toolbar",
    ...Object.entries(downloadSuffixes).map(([label, suffix]) => createDownloadButton(label, buildSnapshotPath(number) + suffix)));
}

export function renderSnapshots({ body, error }) {
  updateContent("snapshots", error ? createLoadError("the list of snapshots", error) : createTable(body.snapshots.toReversed(), [
    createTextColumn("Snapshot", ({ number }) => createSnapshotLink(number)),
    createTextColumn("Instant", (manifest) => formatTime(manifest.window.instant)),
    createTextColumn("Grade", (manifest) => createElement("div.reason", createLabelBadges(manifest), manifest.withdrawal?.reason ?? "")),
    createNumberColumn("Peers", ({ mapped_peer_count, peer_count }) =>
      (mapped_peer_count ? formatNumber(mapped_peer_count) : `${formatNumber(peer_count)} listed`)),
    createCountColumn("Links", "link_count"),
    createNumberColumn("JSON size", (manifest) => `${formatNumber(manifest.size / 1e6, 1)} MB`),
    createTextColumn("JSON SHA-256", (manifest) => createElement("code.checksum", manifest.sha256)),
    createTextColumn("Download", createDownloadButtons),
  ], { emptyText: "No snapshot has been published yet." }));
}

export function renderSweeps({ body, error }) {
  updateContent("sweeps", error ? createLoadError("the list of sweeps", error) : createTable(body.sweeps.toReversed(), [
    createTextColumn("Sweep", (sweep) => sweep.id),
    createTextColumn("Started", (sweep) => formatTime(sweep.started_at)),
    createTextColumn("Trigger", (sweep) => (sweep.scheduled_for ? "schedule" : "request")),
    createNumberColumn("Duration", (sweep) => (sweep.ended_at ? formatDuration(sweep.started_at, sweep.ended_at) : "")),
    createNumberColumn("Layers", (sweep) => (sweep.ended_at ? formatNumber(sweep.layer_count) : "")),
    createTextColumn("Outcome", (sweep) => createBadge(sweep.outcome)),
    createTextColumn("Result", (sweep) => (sweep.snapshot ? createSnapshotLink(sweep.snapshot) : sweep.reason ?? "")),
  ], { emptyText: "No sweep has been started yet." }));
}
