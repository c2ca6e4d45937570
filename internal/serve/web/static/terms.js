// The terms that the page uses, each with its definition and the severity that colors its badge.
import { createElement, createFigures, setContent } from "./dom.js";

const terms = new Map([
  ["measured", "good", "The peer's links to other measured peers are all known. It can have further links to hidden or unmeasured peers."],
  ["partial", "warning", "Some pairs of the peer are undecided, so it can have more links than are shown."],
  ["unknown", "", "The directory lists the peer, but none of its pairs was decided. It may be dead. It is neither drawn nor analyzed."],
  ["alias", "", "A further ID under which the directory lists the same peer."],
  ["hidden peer", "", "A peer that relays messages but is not in the map. It can bypass a bridge or an articulation point."],
  ["linked", "good", "Two independent probes proved the link, one before the snapshot's instant and one after it."],
  ["absent", "", "A probe showed that the two peers have no link."],
  ["undecided", "warning", "The sweep proved neither a link nor its absence."],
  ["uncertain link", "", "An uncertain link has two proofs, but may have been closed at the instant and reopened. Its pair is undecided."],
  ["at most, at least", "", "A bound for the mapped peers and links. Hidden peers and undecided pairs can only add paths between them."],
  ["map only", "", "A value of the map alone. That of the network can be higher or lower."],
  ["unconfirmed", "warning", "Without a quorum, this coordinator cannot confirm that the map has not been withdrawn."],
  ["strict", "good", "The marker reached no other peer, so it crossed this link."],
  ["star", "info", "The marker reached several peers, and the receiver has no link to the others."],
  ["cut", "good", "The source relayed its version only after hidden peers had taken another one, and the other end still received it."],
  ["rechecked-star", "good", "The marker reached several peers, and later probes showed no link from the receiver to the others."],
  ["good", "good", "The sweep detected no weakness of the map."],
  ["degraded", "warning", "The map has a weakness. The notice above each view of it names the results that this weakens."],
  ["ungraded", "", "The release that published the map did not grade it."],
  ["simulated", "warning", "The map is of an emulated network, not a real one."],
  ["assumes expiry", "warning", "The sweep used no reused channels, so a hidden peer that keeps channels for longer than reachable ones can appear as a link."],
  ["assumes no hidden relay", "warning", "The sweep used no exclusive channels, so a path through any hidden peer can appear as a link."],
  ["withdrawn", "error", "An operator has stated that the map must not be relied on."],
  ["bridge", "", "A link whose removal splits a component."],
  ["articulation point", "", "A peer whose removal splits a component."],
  ["betweenness", "", "The share of shortest paths, by hop count, that pass through a peer."],
  ["closeness", "", "The inverse of a peer's mean hop count to the peers of its component, times their share of all peers."],
  ["diameter", "", "The highest hop count between two peers of the largest component."],
  ["modularity", "", "The share of the links within the communities that the Louvain method finds, minus the share that the degrees explain."],
  ["delay bounds", "", "A 95% interval: the true delay of up to one link in twenty is outside it."],
  ["k-core", "", "The largest set of peers in which each has at least k links to the others."],
  ["robustness", "", "The mean of a removal curve: 0.5 for a complete graph, and lower for one that fragments."],
  ["broadcast", "", "The mean time for a flood from the largest component to reach a share of the analyzed peers. Its interval puts every link at its lower, or upper, delay bound. It has no bound if that component has fewer peers."],
  ["churn", "", "The rate at which links end: they close, or a peer leaves the directory or stops answering. Other links that were not measured count neither way."],
  ["calibrate", "", "The sweep tests each peer's flood limit and replacement rule before it relies on them."],
  ["prepare-channels", "", "The sweep waits about 11 minutes for channels that a hidden peer with a long expiry cannot relay."],
  ["back-off", "", "The sweep has stopped sending, because another mapper is probing the network."],
  ["running", "info", "The sweep has not ended."],
  ["published", "good", "The sweep ended with a snapshot."],
  ["refused", "error", "The sweep ended without a snapshot, because it could not produce a right map safely."],
  ["healthy", "good", "The prober responds and keeps up with its peers."],
  ["overloaded", "warning", "The prober lags behind its work."],
  ["flapping", "warning", "The prober repeatedly loses most of its peer connections."],
  ["unresponsive", "error", "The prober does not respond to the leader."],
  ["no_connections", "error", "The prober reaches none of its peers, so other probers serve them."],
  ["high_latency", "error", "The prober gets the leader's commands too late to use them."],
  ["drained", "", "An operator has moved all peers away from the prober."],
  ["connected", "good", "The reporting coordinator reaches this one."],
  ["disconnected", "error", "The reporting coordinator does not reach this one."],
].map(([term, severity, definition]) => [term, { severity, definition }]));

/** Returns "" for a term without a definition. */
export function getDefinition(term) {
  return terms.get(term)?.definition ?? "";
}

export function createBadge(term) {
  const badge = Object.assign(createElement("span.badge", term), { title: getDefinition(term) });
  badge.dataset.severity = terms.get(term)?.severity ?? "";
  return badge;
}

export function renderTerms() {
  setContent("definitions", ...createFigures([...terms.keys()].sort().map((term) => [term, getDefinition(term)])));
}
