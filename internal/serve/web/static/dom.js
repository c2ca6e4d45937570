// DOM construction. A string always becomes a text node; nothing is parsed as HTML.

export function getElement(id) {
  return document.getElementById(id);
}

/** Creates an element from "tag" or "tag.class.class". */
export function createElement(descriptor, ...children) {
  const [tag, ...classNames] = descriptor.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  element.append(...children);
  return element;
}

export function setContent(id, ...children) {
  getElement(id).replaceChildren(...children);
}

/** Like setContent, but keeps the nodes that have not changed, and with them the user's text selection. */
export function updateContent(id, ...children) {
  updateChildren(getElement(id), createElement("div", ...children));
}

function updateChildren(parent, model) {
  const oldChildren = [...parent.childNodes];
  for (const child of [...model.childNodes]) {
    const oldChild = oldChildren.shift();
    if (!oldChild) parent.append(child);
    else if (!child.onclick && oldChild.cloneNode().isEqualNode(child.cloneNode())) updateChildren(oldChild, child);
    else oldChild.replaceWith(child);
  }
  for (const oldChild of oldChildren) oldChild.remove();
}

export function createNote(text) {
  return createElement("p.muted", text);
}

export function createLinkButton(label, onClick) {
  return Object.assign(createElement("button.link", label), { type: "button", onclick: onClick });
}

export function createNotice(...children) {
  return Object.assign(createElement("p.notice", ...children), { role: "alert" });
}

export function createWarning(text) {
  return createElement("p.notice.warning", text);
}

export function createCard(title, ...children) {
  return createElement("div.card", createElement("h3", title), ...children);
}

export function createSwatch(color) {
  const swatch = createElement("span.swatch");
  swatch.style.background = color;
  return swatch;
}

export function createProgressBar(value, max) {
  return Object.assign(createElement("progress"), { max, value });
}

/** Returns the children of a dl.figures for [label, value] entries. */
export function createFigures(entries) {
  return entries.map(([label, value]) => createElement("div", createElement("dt", label), createElement("dd", value)));
}

export function createFields(entries) {
  return createElement("dl.fields", ...createFigures(entries));
}

/** Replaces the options of a select element by [value, label] entries. */
export function setOptions(id, entries, selectedValue) {
  setContent(id, ...entries.map(([value, label]) => new Option(label, value)));
  getElement(id).value = selectedValue;
}
