// Error banners and the token prompt.
import { hasToken } from "./api.js";
import { createElement, getElement, setContent } from "./dom.js";

/**
 * Runs an asynchronous task and returns whether it succeeded. A failure is shown
 * until a task with the same description succeeds. Status 401 shows the token form.
 */
export async function runTask(description, task) {
  let message = null;
  try {
    await task();
    return true;
  } catch (error) {
    if (error.status === 401) showTokenForm();
    else if (error.name !== "AbortError") message = `Could not ${description}: ${error.message}`;
    return false;
  } finally {
    setBanner(description, message);
  }
}

function setBanner(description, message) {
  const container = getElement("errors");
  const previous = [...container.children].find((banner) => banner.dataset.task === description);
  if (previous?.textContent === message) return;
  previous?.remove();
  if (message !== null) container.appendChild(createElement("p.notice", message)).dataset.task = description;
}

function showTokenForm() {
  setContent("token-reason", hasToken() ? "The coordinator rejected the token." : "This coordinator requires a token to read maps.");
  getElement("token-form").hidden = false;
  getElement("content").hidden = true;
  getElement("token").focus();
}
