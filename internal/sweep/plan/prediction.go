package plan

import (
	"math/bits"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/pairs"
)

// hitHistory predicts which sinks will be hit, and so will decide no pair.
// Without it a peer with many unknown links stalls: each time that it is a sink,
// its pairs count as tested, so it is never a source.
type hitHistory struct {
	// missed holds the peers that were not hit in their latest discovery role.
	missed pairs.Set
}

// predictHits learns from b's early hits, and returns the peers whose next
// discovery role will probably be hit.
func (h *hitHistory) predictHits(b *batch) pairs.Set {
	h.missed = append(h.missed, make(pairs.Set, len(b.usable)-len(h.missed))...)
	// The latest plan is left out, because most of its hits are still to come.
	for index := range max(0, len(b.InFlight)-1) {
		hitSinks := b.findHitSinks(index)
		for _, layer := range b.InFlight[index].Layers {
			for sink := range findDiscoverySinks(b.peerCount, &layer).All() {
				if hitSinks.Contains(sink) {
					h.missed.Remove(sink)
				} else {
					h.missed.Add(sink)
				}
			}
		}
	}
	likelyHit := pairs.NewFullSet(b.peerCount)
	likelyHit.Subtract(h.missed)
	blockedCount := b.Blocked.Count()  // most are dead entries, whose pairs are all undecided
	for peer := range b.usable.All() { // a second test of its few pairs in flight would find the same link
		if b.Table.GetUndecidedCount(peer)-blockedCount+len(b.doubtful[peer]) < len(b.getNeighbors(peer)) {
			likelyHit.Remove(peer)
		}
	}
	return likelyHit
}

// findHitSinks returns the sinks of the early hits of b.InFlight[index].
func (b *batch) findHitSinks(index int) pairs.Set {
	sinks := pairs.NewSet(b.peerCount)
	if index < len(b.EarlyHits) {
		for _, hit := range b.EarlyHits[index] {
			if b.usable.Contains(hit.Sink) {
				sinks.Add(hit.Sink)
			}
		}
	}
	return sinks
}

// predictInFlight returns the pairs that each layer in flight is expected to decide.
func (b *batch) predictInFlight(likelyHit pairs.Set) []*pairs.Coverage {
	var predictions []func() *pairs.Coverage
	for index, plan := range b.InFlight {
		hitSinks := []pairs.Set{b.findHitSinks(index)}
		if index == len(b.InFlight)-1 {
			hitSinks = append(hitSinks, likelyHit)
		}
		for _, layer := range plan.Layers {
			if len(layer.Targets) < len(layer.Sinks) {
				predictions = append(predictions, func() *pairs.Coverage { return predictCoverage(b.peerCount, &layer, hitSinks...) })
			}
		}
	}
	coverages := make([]*pairs.Coverage, len(predictions))
	parallel.ProcessIndexes(len(coverages), func(index int) { coverages[index] = predictions[index]() })
	return coverages
}

// predictCoverage returns the pairs that layer decides if only its targets and the
// members of hitSinks are hit.
func predictCoverage(peerCount int, layer *measurement.Layer, hitSinks ...pairs.Set) *pairs.Coverage {
	sinks := findDiscoverySinks(peerCount, layer)
	for _, hit := range hitSinks {
		sinks.Subtract(hit)
	}
	// A coverage has two sets for each level, so a large network's levels are merged.
	levels, shift := layer.GetLevels(peerCount), bits.Len(uint(peerCount/exactLevelPeerCount))
	for peer := range levels {
		levels[peer] >>= shift
	}
	return pairs.NewCoverage(sinks, pairs.NewSet(peerCount, layer.Sources...), levels)
}

// findDiscoverySinks returns the sinks of layer that serve no proof request.
func findDiscoverySinks(peerCount int, layer *measurement.Layer) pairs.Set {
	sinks := pairs.NewSet(peerCount, layer.Sinks...)
	for _, target := range layer.Targets {
		sinks.Remove(target.Sink)
	}
	return sinks
}
