// The What-if view: the effect of removing peers, and an attribute's values ranked by that effect.
import { buildSnapshotPath, fetchJson } from "./api.js";
import { createFindingCard } from "./basis.js";
import { createElement, createNote, setOptions } from "./dom.js";
import { formatCount, formatInterval, formatNumber } from "./format.js";
import { Panel } from "./loading.js";
import { describeSources, getBroadcastTime } from "./metrics.js";
import { createRouteLink } from "./route.js";
import { createCountColumn, createNumberColumn, createPeerTable, createTable, createTextColumn } from "./table.js";
import { loadTopology } from "./topology.js";

const removalPanel = new Panel("removal", "the effect of the removal");
const rankingPanel = new Panel("ranking", "the ranking");

export function showWhatIf({ manifest, parameters: { peers = "", attributes = "", by = "region" } }) {
  const fetchFinding = (name, query, signal) => fetchJson(`${buildSnapshotPath(manifest.number, name)}?${new URLSearchParams(query)}`, signal);
  const terms = [...parseTerms("peer", peers), ...parseTerms("attribute", attributes)];
  if (terms.length === 0) {
    removalPanel.show();
  } else {
    removalPanel.load([manifest, terms], async (signal) => [createRemovalCards(manifest, terms, await fetchFinding("what-if", terms, signal))]);
  }
  rankingPanel.load([manifest, by], async (signal) => {
    const topology = await loadTopology(manifest.number, signal);
    setOptions("ranked-attribute", topology.listAttributeNames().map((name) => [name, name]), by);
    return [createRankingCard(manifest, await fetchFinding("ranking", { by }, signal))];
  });
}

/** Returns a query parameter for each line of text that is not blank. */
function parseTerms(name, text) {
  return text.split("\n").map((line) => [name, line.trim()]).filter(([, value]) => value);
}

function createRemovalCards(manifest, terms, { before, after, source_count, removed_peer_count, disconnected_peers }) {
  const rows = [
    ["Components", ({ components }) => formatNumber(components.count)],
    ["Largest component", ({ components }) => formatNumber(components.largest_size)],
    ["Isolated peers", ({ components }) => formatNumber(components.isolated_peer_count)],
    ...before.broadcast.map(({ reached_percent }) =>
      [`Broadcast to ${reached_percent}%`, (state) => formatInterval(getBroadcastTime(state, reached_percent))]),
  ];
  return createElement("div.columns",
    createFindingCard(manifest, `Removal of ${formatCount(removed_peer_count, "peer")}`, createNote(terms.map(([, value]) => value).join(", ")), createTable(rows, [
      createTextColumn("Metric", ([label]) => label),
      createNumberColumn("Before", ([, formatCell]) => formatCell(before)),
      createNumberColumn("After", ([, formatCell]) => formatCell(after)),
    ]), createNote(`A broadcast can become faster, because it has fewer peers to reach. ${describeSources(source_count)}`)),
    createFindingCard(manifest, `${formatCount(disconnected_peers.length, "peer")} disconnected among measured peers`,
      createPeerTable(manifest.number, disconnected_peers)));
}

function createRankingCard(manifest, { attribute, before, values, source_count, unlabelled_peer_count }) {
  const createRemovalLink = ({ value }) => Object.assign(
    createRouteLink(value, "what-if", { snapshot: manifest.number, by: attribute, attributes: `${attribute}=${value}` }), { onclick: () => scrollTo(0, 0) });
  return createFindingCard(manifest, `Removal of each ${attribute}`,
    createNote(`Before any removal, a broadcast to 90% takes ${formatInterval(getBroadcastTime(before))}. `
      + `Peers without this attribute: ${formatNumber(unlabelled_peer_count)}.`),
    createTable(values, [
      createTextColumn("Value", createRemovalLink),
      createCountColumn("Removed", "removed_peer_count"),
      createCountColumn("Disconnected", "disconnected_peer_count"),
      createCountColumn("Largest component", "largest_size"),
      createNumberColumn("Broadcast to 90%", (damage) => formatInterval(getBroadcastTime(damage))),
    ], { pageSize: 10 }),
    createNote(describeSources(source_count)));
}
