// Requests to the coordinator that served the page.

const tokenKey = "gossipmap-token";

/** A response with an error status. */
class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function hasToken() {
  return sessionStorage.getItem(tokenKey) !== null;
}

/** Stores the token until the tab is closed. */
export function setToken(token) {
  sessionStorage.setItem(tokenKey, token);
}

export function removeToken() {
  sessionStorage.removeItem(tokenKey);
}

/** Returns the successful response for a path below /v1. signal is an optional AbortSignal. */
export async function sendRequest(path, signal, method = "GET") {
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` } : {};
  const response = await fetch(`v1/${path}`, { method, headers, signal });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new ApiError(response.status, body.error ?? `HTTP status ${response.status}`);
  }
  return response;
}

export async function fetchJson(path, signal) {
  return (await sendRequest(path, signal)).json();
}

export function buildSnapshotPath(number, ...segments) {
  return ["snapshots", number, ...segments].map(encodeURIComponent).join("/");
}
