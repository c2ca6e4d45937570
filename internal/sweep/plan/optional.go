package plan

import "slices"

// optionalWork serves Request.Optional with what the other work leaves of each layer.
type optionalWork struct {
	prices *demand
	// idlePeers holds the peers with an optional request and no other work. Only they become
	// sinks, because a role counts against the budget of the next batches too.
	idlePeers []peerIndex
}

func newOptionalWork(b *batch, pending *backlog) (optional optionalWork) {
	if len(b.Optional) == 0 {
		return optional
	}
	idle := slices.Clone(b.usable)
	for _, proof := range b.Proofs {
		idle.Remove(proof.Source)
		idle.Remove(proof.Sink)
	}
	for peer := range b.usable.All() {
		if pending.rows[peer].pairCount > 0 {
			idle.Remove(peer)
		}
	}
	requests := slices.DeleteFunc(slices.Clone(b.Optional), func(proof Proof) bool { return !idle.Contains(proof.Source) && !idle.Contains(proof.Sink) })
	if len(requests) > 0 {
		optional.prices = newDemand(b, requests, 0)
		optional.idlePeers = slices.DeleteFunc(slices.Collect(idle.All()), func(peer peerIndex) bool { return optional.prices.ends[peer].load == 0 })
	}
	return optional
}

// fillLayer continues o above its last level, so that its sinks keep all their tests.
func (w *optionalWork) fillLayer(o *ordering) {
	if len(w.idlePeers) == 0 || o.isFull() || !o.raiseLevel() {
		return
	}
	targetCount := len(o.layer.Targets)
	o.addParticipants(w.idlePeers)
	o.demand, o.pairPrice = w.prices, 0
	o.ranked, o.candidates, o.queue = slices.Clone(w.idlePeers), slices.Clone(w.idlePeers), make(sinkQueue, len(w.idlePeers))
	o.chooseSinks(o.random, tieBreakShare)
	for _, target := range o.layer.Targets[targetCount:] {
		w.prices.removeRequest(target)
	}
}
