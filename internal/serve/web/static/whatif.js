// The What-if view: the effect of removing peers, and an attribute's values ranked by that effect.
import { buildSnapshotPath, fetchJson } from "./api.js";
import { createFindingCard } from "./basis.js";
import { createElement, createNote, setOptions } from "./dom.js";
import { applyBound, formatCount, formatNumber } from "./format.js";
import { Panel } from "./loading.js";
import { describeSources, formatBroadcastTime, getBroadcastTime } from "./metrics.js";
import { createRouteLink } from "./route.js";
import { createCountColumn, createNumberColumn, createPeerTable, createTable, createTextColumn } from "./table.js";
import { loadTopology } from "./topology.js";

const removalPanel = new Panel("removal", "the effect of the removal");
const rankingPanel = new Panel("ranking", "the ranking");

export function showWhatIf({ manifest, parameters: { peers = "", attributes = "", by = "region" } }) {
  const fetchFinding = (name, query, signal) => fetchJson(`${buildSnapshotPath(manifest.number, name)}?${new URLSearchParams(query)}`, signal);
  if ((peers + attributes).trim() === "") {
    removalPanel.show();
  } else {
    removalPanel.load([manifest, peers, attributes], async (signal) => {
      const terms = parseTerms(await loadTopology(manifest, signal), peers, attributes);
      const result = await fetchFinding("what-if", terms, signal);
      return [createElement("div.columns", createRemovalCard(manifest, terms, result), createDisconnectionCard(manifest, result))];
    });
  }
  rankingPanel.load([manifest, by], async (signal) => {
    const topology = await loadTopology(manifest, signal);
    setOptions("ranked-attribute", topology.listAttributeNames().map((name) => [name, name]), by);
    return [createRankingCard(manifest, await fetchFinding("ranking", { by }, signal))];
  });
}

/** Returns the query parameters of a selection. */
function parseTerms(topology, peers, attributes) {
  const attributeTerms = attributes.split("\n").map((line) => ["attribute", line.trim()]).filter(([, value]) => value);
  return [...topology.parseIds(peers).map((id) => ["peer", id]), ...attributeTerms];
}

function createRemovalCard(manifest, terms, { before, after, source_count, removed_peer_count, bounds = {} }) {
  const rows = [
    ["Components", ({ components }) => applyBound(bounds.component_count, formatNumber(components.count))],
    ["Largest component", ({ components }) => applyBound(bounds.largest_component_size, formatNumber(components.largest_size))],
    ["Isolated peers", ({ components }) => applyBound(bounds.isolated_peer_count, formatNumber(components.isolated_peer_count))],
    ...before.broadcast.map(({ reached_percent }) =>
      [`Broadcast to ${reached_percent}%`, (state) => formatBroadcastTime(getBroadcastTime(state, reached_percent), bounds.broadcast)]),
  ];
  return createFindingCard(manifest, `Removal of ${formatCount(removed_peer_count, "peer")}`,
    createNote(terms.map(([, value]) => value).join(", ")),
    createTable(rows, [
      createTextColumn("Metric", ([label]) => label),
      createNumberColumn("Before", ([, formatCell]) => formatCell(before)),
      createNumberColumn("After", ([, formatCell]) => formatCell(after)),
    ]),
    createNote(`A broadcast can become faster, because it has fewer peers to reach. ${describeSources(source_count)}`));
}

function createDisconnectionCard(manifest, { disconnected_peers: disconnected, possibly_disconnected_peers: possible, bounds }) {
  const createList = (description, ids) => (ids.length > 0 ? [createNote(description), createPeerTable(manifest.number, ids)] : []);
  return createFindingCard(manifest,
    `Disconnected among measured peers: ${applyBound(bounds?.disconnection, formatNumber(disconnected.length + possible.length))}`,
    ...createList(bounds ? "Only a peer outside the map can still connect these:" : "No path connects these:", disconnected),
    ...createList("An undecided pair may still connect these:", possible));
}

function createRankingCard(manifest, { attribute, before, values, source_count, unlabelled_peer_count, bounds = {} }) {
  const createRemovalLink = ({ value }) => Object.assign(
    createRouteLink(value, "what-if", { snapshot: manifest.number, by: attribute, attributes: `${attribute}=${value}` }), { onclick: () => scrollTo(0, 0) });
  return createFindingCard(manifest, `Removal of each ${attribute}`,
    createNote(`Before any removal, a broadcast to 90% takes ${formatBroadcastTime(getBroadcastTime(before), bounds.broadcast)}. `
      + `Peers without this attribute: ${formatNumber(unlabelled_peer_count)}.`),
    createTable(values, [
      createTextColumn("Value", createRemovalLink),
      createCountColumn("Removed", "removed_peer_count"),
      createNumberColumn("Disconnected", (damage) =>
        applyBound(bounds.disconnection, formatNumber(damage.disconnected_peer_count + damage.possibly_disconnected_peer_count))),
      createNumberColumn("Largest component", (damage) => applyBound(bounds.largest_component_size, formatNumber(damage.largest_size))),
      createNumberColumn("Broadcast to 90%", (damage) => formatBroadcastTime(getBroadcastTime(damage), bounds.broadcast)),
    ], { pageSize: 10 }),
    createNote(describeSources(source_count)));
}
