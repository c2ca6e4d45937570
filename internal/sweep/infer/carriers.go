package infer

import (
	"iter"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// maxCarrierCount bounds the search for a path through unaccounted peers. A sink
// from which more of them can be reached has no proof.
const maxCarrierCount = 32

// isCleared reports whether no unaccounted peer could have carried the trial's marker
// to its sink. Absences only accumulate, so the answer is cached until the layer
// gains an unaccounted peer.
func (s *State) isCleared(tested *trial) bool {
	count := tested.layer.unaccountedCount
	if tested.clearedCount != count && !s.hasCarrierPath(tested, nil) {
		tested.clearedCount = count
	}
	return tested.clearedCount == count
}

// hasCarrierPath reports whether a path from another holder of the marker to the sink
// could consist of unaccounted peers. Any pair that is not known to be absent can be an
// edge of the path, except an undecided pair of two peers of presumedAbsent.
func (s *State) hasCarrierPath(tested *trial, presumedAbsent pairs.Set) bool {
	held, applied := tested.marker, tested.layer
	if applied.unaccounted.Contains(held.source) || applied.unaccounted.Contains(tested.sink) {
		return true
	}
	couldBeLinked := func(a, b measurement.PeerIndex) bool {
		isPresumed := presumedAbsent.Contains(a) && presumedAbsent.Contains(b) && s.table.GetUndecided(a).Contains(b)
		return !isPresumed && !s.wasAbsent(a, b, applied.batch)
	}
	reached := append(make([]measurement.PeerIndex, 0, maxCarrierCount+1), tested.sink)
	for index := 0; index < len(reached); index++ {
		for carrier := range s.listPossibleNeighbors(reached[index], applied.unaccounted) {
			if !couldBeLinked(reached[index], carrier) || slices.Contains(reached, carrier) {
				continue
			}
			couldSend := func(holder measurement.PeerIndex) bool {
				return holder != tested.sink && couldBeLinked(carrier, holder)
			}
			if len(reached) > maxCarrierCount || couldSend(held.source) || slices.ContainsFunc(held.holders, couldSend) {
				return true
			}
			reached = append(reached, carrier)
		}
	}
	return false
}

// listPossibleNeighbors iterates over the members of within that are not absent with peer.
func (s *State) listPossibleNeighbors(peer measurement.PeerIndex, within pairs.Set) iter.Seq[measurement.PeerIndex] {
	return func(yield func(measurement.PeerIndex) bool) {
		for _, neighbor := range s.table.GetNeighbors(peer) {
			if within.Contains(neighbor) && !yield(neighbor) {
				return
			}
		}
		if s.table.GetUndecidedCount(peer) > 0 {
			within.Common(s.table.GetUndecided(peer))(yield)
		}
	}
}
