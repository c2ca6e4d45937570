// The lists of snapshots and sweeps.
import { buildSnapshotPath, downloadFile } from "./api.js";
import { createBadge, createElement, createLinkButton, createNumberColumn, createTable, createTextColumn, getElement, setContent } from "./dom.js";
import { runTask } from "./errors.js";
import { formatDuration, formatNumber, formatTime } from "./format.js";

const downloadSuffixes = {
  JSON: "?format=json",
  CSV: "?format=csv",
  GraphML: "?format=graphml",
  Parquet: "?format=parquet",
  Evidence: "/evidence",
};

function createDownloadButtons(number) {
  return Object.entries(downloadSuffixes).map(([label, suffix]) => createLinkButton(label, async ({ target }) => {
    target.disabled = true;
    await runTask("download the file", () => downloadFile(buildSnapshotPath(number) + suffix));
    target.disabled = false;
  }));
}

export function renderSnapshots(manifests, showSnapshot) {
  setContent("snapshots", createTable(manifests, [
    createTextColumn("Snapshot", ({ number }) => createLinkButton(`Snapshot ${number}`, () => {
      showSnapshot(number);
      getElement("map").scrollIntoView();
    })),
    createTextColumn("Instant", (manifest) => formatTime(manifest.window.instant)),
    createNumberColumn("Peers", (manifest) => formatNumber(manifest.peer_count)),
    createNumberColumn("Links", (manifest) => formatNumber(manifest.link_count)),
    createNumberColumn("JSON size", (manifest) => `${formatNumber(manifest.size / 1e6, 1)} MB`),
    createTextColumn("JSON SHA-256", (manifest) => createElement("code.checksum", manifest.sha256)),
    createTextColumn("Download", (manifest) => createElement("span.buttons", ...createDownloadButtons(manifest.number))),
  ], "No snapshot has been published yet."));
}

export function renderSweeps(sweeps) {
  setContent("sweeps", createTable(sweeps.toSorted((a, b) => b.id - a.id), [
    createTextColumn("Sweep", (sweep) => sweep.id),
    createTextColumn("Started", (sweep) => formatTime(sweep.started_at)),
    createTextColumn("Trigger", (sweep) => (sweep.scheduled_for ? "schedule" : "request")),
    createNumberColumn("Duration", (sweep) => (sweep.ended_at ? formatDuration(sweep.started_at, sweep.ended_at) : "")),
    createNumberColumn("Layers", (sweep) => (sweep.ended_at ? formatNumber(sweep.layer_count) : "")),
    createTextColumn("Outcome", (sweep) => createBadge(sweep.outcome)),
    createTextColumn("Result", (sweep) => createElement("span.wrap", sweep.snapshot ? `Snapshot ${sweep.snapshot}` : sweep.reason ?? "")),
  ], "No sweep has been started yet."));
}
