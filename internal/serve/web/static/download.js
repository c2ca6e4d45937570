// Saving of files.
import { sendRequest } from "./api.js";
import { createElement, createLinkButton, createNotice, setContent } from "./dom.js";

export function saveFile(blob, fileName) {
  const url = URL.createObjectURL(blob);
  Object.assign(createElement("a"), { href: url, download: fileName }).click();
  URL.revokeObjectURL(url);
}

export function clearDownloadError() {
  setContent("download-error");
}

export function showDownloadError(message) {
  setContent("download-error", createNotice(`${message} `, createLinkButton("Dismiss", clearDownloadError)));
}

/** Creates a button that saves the response for path. A plain link could not send the token. */
export function createDownloadButton(label, path, defaultFileName = label) {
  return createLinkButton(label, async ({ target }) => {
    clearDownloadError();
    target.disabled = true;
    try {
      const response = await sendRequest(path);
      const fileName = /filename="?([^";]+)/.exec(response.headers.get("Content-Disposition"))?.[1];
      saveFile(await response.blob(), fileName ?? defaultFileName);
    } catch (error) {
      showDownloadError(`Could not download ${label}: ${error.message}`);
    }
    target.disabled = false;
  });
}
