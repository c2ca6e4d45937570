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
      setContent("download-error", createNotice(`Could not download ${label}: ${error.message} `, createLinkButton("Dismiss", clearDownloadError)));
    }
    target.disabled = false;
  });
}
