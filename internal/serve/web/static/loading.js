// Loading and polling. An error replaces the content that failed to load, so it ends with its cause.
import { fetchJson } from "./api.js";
import { createNote, createNotice, setContent } from "./dom.js";

const retryDelayMs = 3000;
const pollTimeoutMs = 15_000;
/** A computation can wait 60 s for a free slot, and then take as long again. */
const defaultLoadTimeoutMs = 300_000;
/** An invalid request, an unknown resource, and a request that is too long. */
const finalStatusCodes = [400, 404, 431];

function waitForDelay(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

export function createLoadError(subject, error) {
  return createNotice(`Could not load ${subject}: ${error.message}`);
}

/** Polls the path of getPath, if any, while the page is visible. Calls onChange with {body} or {error} when the result changes. */
export async function pollResource(getPath, intervalMs, onChange) {
  let previousText = null;
  for (;; await waitForDelay(intervalMs)) {
    const path = getPath();
    if (document.hidden || !path) continue;
    const result = await fetchJson(path, AbortSignal.timeout(pollTimeoutMs)).then((body) => ({ body }), (error) => ({ error }));
    const text = result.error?.message ?? JSON.stringify(result.body);
    // An exception in a microtask is reported without ending this loop.
    if (text !== previousText) queueMicrotask(() => onChange(result));
    previousText = text;
  }
}

/** An element that shows the outcome of its latest request. */
export class Panel {
  #id;
  #subject;
  #timeoutMs;
  #inputsJson = null;
  #request = new AbortController();

  constructor(id, subject, timeoutMs = defaultLoadTimeoutMs) {
    this.#id = id;
    this.#subject = subject;
    this.#timeoutMs = timeoutMs;
  }

  /** Cancels the request, and shows children. */
  show(...children) {
    this.#request.abort();
    this.#request = new AbortController();
    this.#inputsJson = null;
    setContent(this.#id, ...children);
  }

  /**
   * Shows the elements that loadContent(signal) resolves to, unless inputs equal those of the previous call.
   * Retries every failure but those with finalStatusCodes.
   */
  async load(inputs, loadContent) {
    const inputsJson = JSON.stringify(inputs);
    if (inputsJson === this.#inputsJson) return;
    this.show(createNote(`Loading ${this.#subject}…`));
    this.#inputsJson = inputsJson;
    for (const { signal } = this.#request; !signal.aborted; await waitForDelay(retryDelayMs)) {
      try {
        const children = await loadContent(AbortSignal.any([signal, AbortSignal.timeout(this.#timeoutMs)]));
        if (!signal.aborted) setContent(this.#id, ...children);
        return;
      } catch (error) {
        const isFinal = finalStatusCodes.includes(error.status);
        if (!signal.aborted) setContent(this.#id, createLoadError(this.#subject, error), isFinal ? "" : createNote("Retrying…"));
        if (isFinal) return;
      }
    }
  }
}
