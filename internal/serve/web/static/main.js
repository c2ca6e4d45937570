// Entry point: connects the polled resources to the views.
import { renderCluster } from "./cluster.js";
import { getSweepListPath, renderSnapshots, renderSweeps } from "./history.js";
import { pollResource } from "./loading.js";
import { renderLiveStatus } from "./status.js";
import { renderTerms } from "./terms.js";
import { bindTokenForm, renderTokenForm } from "./token.js";
import { bindViews, getUnlistedManifestPath, setSnapshotList, setUnlistedManifest } from "./views.js";

const clusterIntervalMs = 1000;
const historyIntervalMs = 5000;

/** The latest result of each resource: {body}, {error}, or {} before the first response. */
const liveState = { node: {}, cluster: {}, sweeps: {} };

function updateLiveState(results) {
  Object.assign(liveState, results);
  renderLiveStatus(liveState);
  renderCluster(liveState);
}

bindTokenForm();
bindViews();
renderTerms();
pollResource(() => "cluster", clusterIntervalMs, (cluster) => updateLiveState({ cluster }));
pollResource(() => "node", clusterIntervalMs, (node) => {
  renderTokenForm(node);
  updateLiveState({ node });
});
pollResource(getSweepListPath, historyIntervalMs, (sweeps) => {
  renderSweeps(sweeps);
  updateLiveState({ sweeps });
});
pollResource(() => "snapshots", historyIntervalMs, (snapshots) => {
  renderSnapshots(snapshots);
  setSnapshotList(snapshots);
});
pollResource(getUnlistedManifestPath, clusterIntervalMs, setUnlistedManifest);
