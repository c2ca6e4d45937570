// The address of the page, #VIEW?NAME=VALUE, which holds everything that a user has selected.
import { createElement } from "./dom.js";

export function getRoute() {
  const [, view, query] = /^#?([^?]*)(.*)/.exec(location.hash);
  const parameters = Object.fromEntries(new URLSearchParams(query));
  if (parameters.snapshot === "latest") delete parameters.snapshot;
  return { view: view || "map", parameters };
}

/** Omits empty parameters. */
export function buildAddress(view, parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  return query.size > 0 ? `#${view}?${query}` : `#${view}`;
}

/** Changes some parameters of the current view. */
export function updateRoute(changes, { replacesHistoryEntry = false } = {}) {
  const { view, parameters } = getRoute();
  const address = buildAddress(view, { ...parameters, ...changes });
  if (replacesHistoryEntry) location.replace(address);
  else location.assign(address);
}

export function createRouteLink(label, view, parameters) {
  return Object.assign(createElement("a", label), { href: buildAddress(view, parameters) });
}

export function createPeerLink(snapshot, id) {
  return createRouteLink(id, "map", { snapshot, peer: id });
}

export function createSnapshotLink(snapshot) {
  return createRouteLink(`Snapshot ${snapshot}`, "map", { snapshot });
}
