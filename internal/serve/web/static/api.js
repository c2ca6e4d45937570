// Requests to the coordinator that served the page.
import { saveFile } from "./dom.js";

const tokenKey = "gossipmap-token";

/** A response with an error status. */
export class ApiError extends Error {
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

async function sendRequest(path, signal) {
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` } : {};
  const response = await fetch(`v1/${path}`, { headers, signal });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new ApiError(response.status, body.error ?? `HTTP status ${response.status}`);
  }
  return response;
}

/** Returns the JSON body at a path below /v1. signal is an optional AbortSignal. */
export async function fetchJson(path, signal) {
  return (await sendRequest(path, signal)).json();
}

export function buildSnapshotPath(number, ...segments) {
  return ["snapshots", number, ...segments].map(encodeURIComponent).join("/");
}

/** Saves a response as a file. A plain link could not send the token. */
export async function downloadFile(path) {
  const response = await sendRequest(path);
  const fileName = /filename="?([^";]+)/.exec(response.headers.get("Content-Disposition"))?.[1];
  saveFile(await response.blob(), fileName ?? "snapshot");
}
