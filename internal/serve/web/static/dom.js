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

export function createNote(text) {
  return createElement("p.muted", text);
}

export function createLinkButton(label, onClick) {
  return Object.assign(createElement("button.link", label), { type: "button", onclick: onClick });
}

/** Creates a label whose color style.css derives from state. */
export function createBadge(state) {
  const badge = createElement("span.badge", state);
  badge.dataset.state = state;
  return badge;
}

export function createSwatch(color) {
  const swatch = createElement("span.swatch");
  swatch.style.background = color;
  return swatch;
}

export function createProgressBar(value, max) {
  return Object.assign(createElement("progress"), { max, value });
}

/** Returns the children of a dl.figures for an object of values by label. */
export function createFigures(values) {
  return Object.entries(values).map(([label, value]) => createElement("div", createElement("dt", label), createElement("dd", value)));
}

export function createTextColumn(title, renderCell) {
  return { title, renderCell, className: "text" };
}

export function createNumberColumn(title, renderCell) {
  return { title, renderCell, className: "number" };
}

export function createTable(rows, columns, emptyText = "None.") {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, getContent) => createElement("tr", ...columns.map((column) => createElement(`${tag}.${column.className}`, getContent(column))));
  const body = createElement("tbody");
  for (const row of rows) body.append(createRow("td", (column) => column.renderCell(row)));
  return createElement("table", createElement("thead", createRow("th", (column) => column.title)), body);
}

export function saveFile(blob, fileName) {
  const url = URL.createObjectURL(blob);
  Object.assign(createElement("a"), { href: url, download: fileName }).click();
  URL.revokeObjectURL(url);
}
