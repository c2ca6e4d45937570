// Entry point: the token form and the polling of live state.
import { fetchJson, hasToken, removeToken, setToken } from "./api.js";
import { renderCluster, setLiveStatus } from "./cluster.js";
import { getElement } from "./dom.js";
import { runTask } from "./errors.js";
import { renderSnapshots, renderSweeps } from "./history.js";
import { MapSection } from "./map.js";

const clusterIntervalMs = 1000;
const historyIntervalMs = 5000;
const pollTimeoutMs = 15000;

/** Polls a path while the page is visible, and calls render when the response changes. */
async function pollResource(path, intervalMs, render, onFailure = () => {}) {
  let renderedJson = null;
  const refresh = async () => {
    const body = await fetchJson(path, AbortSignal.timeout(pollTimeoutMs));
    const json = JSON.stringify(body);
    if (json !== renderedJson) await render(body);
    renderedJson = json;
  };
  while (getElement("token-form").hidden) {
    if (!document.hidden && !(await runTask(`load the ${path}`, refresh))) {
      renderedJson = null;
      onFailure();
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

getElement("token-form").onsubmit = (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  location.reload();
};
getElement("remove-token").hidden = !hasToken();
getElement("remove-token").onclick = () => {
  removeToken();
  location.reload();
};

const mapSection = new MapSection();
pollResource("cluster", clusterIntervalMs, renderCluster, () => setLiveStatus("unavailable", "status unavailable"));
pollResource("sweeps", historyIntervalMs, ({ sweeps }) => renderSweeps(sweeps));
pollResource("snapshots", historyIntervalMs, ({ snapshots }) => {
  const manifests = snapshots.toSorted((a, b) => b.number - a.number);
  renderSnapshots(manifests, (number) => mapSection.showSnapshot(number));
  mapSection.setManifests(manifests);
});
