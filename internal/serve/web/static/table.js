// Tables that show their rows a page at a time.
import { createElement, createLinkButton, createNote } from "./dom.js";
import { formatNumber } from "./format.js";
import { createPeerLink, createRouteLink } from "./route.js";

/** On a narrow screen, style.css shows each row of a table with more columns as a block. */
const maxNarrowColumnCount = 4;

export function createTextColumn(title, renderCell) {
  return { title, renderCell, className: "text" };
}

export function createNumberColumn(title, renderCell) {
  return { title, renderCell, className: "number" };
}

export function createCountColumn(title, fieldName) {
  return createNumberColumn(title, (row) => formatNumber(row[fieldName]));
}

function createRow(row, columns) {
  return createElement("tr", ...columns.map(({ title, renderCell, className }) => {
    const cell = createElement(`td.${className}`, renderCell(row));
    cell.dataset.title = title;
    return cell;
  }));
}

export function createTable(rows, columns, { emptyText = "None.", pageSize = 50 } = {}) {
  if (rows.length === 0) return createNote(emptyText);
  const head = createElement("thead", createElement("tr", ...columns.map(({ title, className }) => createElement(`th.${className}`, title))));
  const showRows = (body, rowCount) => {
    for (const row of rows.slice(body.rows.length, rowCount)) body.append(createRow(row, columns));
    moreButton.textContent = `Show more (${formatNumber(rowCount)} of ${formatNumber(rows.length)} shown)`;
    moreButton.hidden = rowCount >= rows.length;
  };
  const moreButton = createLinkButton("", () => {
    const [shownBody] = moreButton.previousSibling.tBodies; // updateContent can have kept an earlier table
    showRows(shownBody, 4 * shownBody.rows.length);
  });
  const table = createElement(columns.length > maxNarrowColumnCount ? "table.wide" : "table", head);
  showRows(table.createTBody(), pageSize);
  return createElement("div.table", table, moreButton);
}

export function createPeerTable(snapshot, ids) {
  return createTable(ids, [createTextColumn("Peer", (id) => createPeerLink(snapshot, id))], { pageSize: 10 });
}

export function createLinkTable(snapshot, links, linkLabel = "Evidence") {
  return createTable(links, [
    createTextColumn("Peer", ([peer]) => createPeerLink(snapshot, peer)),
    createTextColumn("Other peer", ([, other]) => createPeerLink(snapshot, other)),
    createNumberColumn("", ([peer, other]) => createRouteLink(linkLabel, "map", { snapshot, peer, other })),
  ], { pageSize: 10 });
}
