// The panel beside the graph: search results, a peer's neighbors, or a pair's state and evidence.
import { buildSnapshotPath, fetchJson } from "./api.js";
import { createElement, createFields, createFigures, createNote, createSwatch, getElement } from "./dom.js";
import { createDownloadButton } from "./download.js";
import { formatBounds, formatMilliseconds, formatNumber } from "./format.js";
import { Panel } from "./loading.js";
import { createRouteLink } from "./route.js";
import { createLinkTable, createNumberColumn, createPeerTable, createTable, createTextColumn } from "./table.js";
import { createBadge, getDefinition } from "./terms.js";

/** The height in pixels of the first lines of a selection. */
const minVisibleHeight = 200;
const panel = new Panel("inspector", "the selection");

export async function showInspector(manifest, topology, { peer, other, search = "", status, list, layout }) {
  const snapshot = manifest.number;
  const context = { topology, listParameters: { snapshot, search, status, list, layout } };
  let isNewSelection = false;
  await panel.load([manifest.sha256, context.listParameters, peer, other], async (signal) => {
    isNewSelection = Boolean(peer || list);
    if (other) return createPairDetails(context, await fetchJson(buildSnapshotPath(snapshot, "pairs", peer, other), signal), manifest.coverage);
    if (peer) return createPeerDetails(context, await fetchJson(buildSnapshotPath(snapshot, "peers", peer), signal));
    return list ? createUndecidedList(topology.undecided, list) : [createSearchResults(context, topology.searchPeers(search.trim(), status))];
  });
  if (isNewSelection) revealInspector();
}

/** On a narrow screen, the inspector is below the graph. */
function revealInspector() {
  const inspector = getElement("inspector");
  const { top } = inspector.getBoundingClientRect();
  if (top < 0 || top > innerHeight - minVisibleHeight) inspector.parentElement.scrollIntoView();
}

function createUndecidedList({ snapshot, pairs, default_peers, uncertain_links }, list) {
  if (list === "uncertain") return [createElement("h3", "Uncertain links"), createNote(getDefinition("uncertain link")), createLinkTable(snapshot, uncertain_links)];
  return [
    createElement("h3", "Undecided pairs"),
    createNote(`${getDefinition("undecided")} The pairs of unknown entries are not counted.`),
    ...createSection("Peers whose unlinked pairs are all undecided", default_peers, (ids) => createPeerTable(snapshot, ids)),
    ...createSection("Single pairs", pairs, (rows) => createLinkTable(snapshot, rows, "Details")),
  ];
}

/** Returns no element without items. */
function createSection(title, items, createContent) {
  return items.length > 0 ? [createElement("h4", title), createContent(items)] : [];
}

function createPeerLabel({ topology, listParameters }, id) {
  const color = topology.colors[topology.peerIndexes.get(id)] ?? "lightgray";
  return createElement("span.peer", createSwatch(color), createRouteLink(id, "map", { ...listParameters, peer: id }));
}

function formatDegree(status, degree) {
  return { measured: formatNumber(degree), partial: `≥ ${formatNumber(degree)}` }[status] ?? status;
}

function createSearchResults(context, matches) {
  const { topology } = context;
  return createTable(matches, [
    createTextColumn("Peer", (peer) => createPeerLabel(context, topology.peers[peer].id)),
    createTextColumn("Region", (peer) => topology.peers[peer].region),
    createNumberColumn("Proved links", (peer) => formatDegree(topology.peers[peer].status, topology.getDegree(peer))),
  ], { emptyText: "No peer matches." });
}

function createPeerDetails(context, { snapshot, peer: { id, region, status, aliases, attributes = {}, rules = {} }, neighbors }) {
  return [
    createElement("div.toolbar.controls",
      createRouteLink("← All matches", "map", context.listParameters), "·", createRouteLink("What if it fails?", "what-if", { snapshot, peers: id })),
    createElement("h3.toolbar", id, createBadge(status)),
    createNote(getDefinition(status)),
    createFields([
      ["Region", region],
      ["Proved links", formatDegree(status, neighbors.length)],
      ["Aliases", aliases?.join(", ")],
      ["Flood limit", rules.flood_limit && `at least ${rules.flood_limit} messages`],
      ["Replaces at", rules.replace_bump_percent && `a rank ${rules.replace_bump_percent}% higher`],
      ["Channel expiry", rules.channel_expiry_ns && `at most ${formatNumber(rules.channel_expiry_ns / 1e9, 1)} s`],
    ].filter(([, value]) => value)),
    ...createSection("Attributes in the directory", Object.entries(attributes), createFields),
    createTable(neighbors.toSorted((a, b) => a.delay_ms.estimate - b.delay_ms.estimate), [
      createTextColumn("Neighbor", (neighbor) => createPeerLabel(context, neighbor.id)),
      createNumberColumn("Delay", (neighbor) => formatMilliseconds(neighbor.delay_ms.estimate)),
      createNumberColumn("95% interval", (neighbor) => formatBounds(neighbor.delay_ms)),
      createNumberColumn("", (neighbor) => createRouteLink("Evidence", "map", { ...context.listParameters, peer: id, other: neighbor.id })),
    ], { emptyText: status === "measured" ? "The peer has no link to a measured peer." : "No link was proved. The peer is not known to be isolated." }),
    ...createSection("Undecided pairs", context.topology.listUndecidedPartners(id), (ids) => createPeerTable(snapshot, ids)),
  ];
}

function createPairDetails(context, { a, b, state, uncertain_link, link = uncertain_link }, { absence_horizon_ms }) {
  const heading = createElement("h3.toolbar", createPeerLabel(context, a), "–", createPeerLabel(context, b), createBadge(state));
  if (!link) {
    const horizon = state === "absent" && absence_horizon_ms ? ` This holds for link delays up to ${formatMilliseconds(absence_horizon_ms)}.` : "";
    return [heading, createNote(getDefinition(state) + horizon)];
  }
  return [
    heading,
    uncertain_link ? createNote(getDefinition("uncertain link")) : "",
    createElement("dl.figures", ...createFigures([
      ["One-way delay", formatMilliseconds(link.delay_ms.estimate)],
      ["95% interval (ms)", formatBounds(link.delay_ms)],
    ])),
    ...link.evidence.map((evidence, index) => createProof(link, evidence, index)),
  ];
}

function createProof(link, evidence, index) {
  const formatExactTime = (time) => time.replace("T", " ").replace("Z", " UTC");
  const id = evidence.observation_id;
  return createElement("div.proof",
    createElement("h4", `Proof ${index + 1} `, createBadge(evidence.kind)),
    createNote(getDefinition(evidence.kind)),
    createFields([
      ["Marker", `${evidence.source} → ${evidence.source === link.a ? link.b : link.a}`],
      ["Released", formatExactTime(evidence.released_at)],
      ["Observed", formatExactTime(evidence.observed_at)],
      ["Prober", evidence.prober],
      ["Batch", `${evidence.batch_id}, layer ${evidence.layer}`],
      ["Observation", createDownloadButton(id, `observations/${encodeURIComponent(id)}`, `observation-${id}.json`)],
    ]));
}
