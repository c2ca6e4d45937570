// The token form.
import { hasToken, removeToken, setToken } from "./api.js";
import { getElement, setContent } from "./dom.js";

export function bindTokenForm() {
  setContent("token-reason", hasToken() ? "The coordinator rejected the token." : "This coordinator requires a token to read maps.");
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
}

/** Takes the result of /node. That request is never forwarded, so its status 401 is this coordinator's own. */
export function renderTokenForm({ error }) {
  const isRequired = error?.status === 401;
  getElement("token-form").hidden = !isRequired;
  getElement("content").hidden = isRequired;
  if (isRequired) getElement("token").focus();
}
