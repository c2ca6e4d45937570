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

// isCleared reports whether no unaccounted peer could have carried the marker of a
// refreshed trial to its sink. The answer is cached until the layer gains an unaccounted peer.
func (s *State) isCleared(tested *trial) bool {
	count := tested.layer.unaccountedCount
	if tested.clearedCount != count && !s.hasCarrierPath(tested, func(a, b measurement.PeerIndex) bool { return s.wasAbsent(a, b, tested.layer.batch) }) {
		tested.clearedCount = count
	}
	return tested.clearedCount == count
}

// hasCarrierPath reports whether a path from another holder of the marker to the sink
// could consist of unaccounted peers. Any pair for which isAbsent is false can be an edge.
func (s *State) hasCarrierPath(tested *trial, isAbsent func(a, b measurement.PeerIndex) bool) bool {
	held, applied := tested.marker, tested.layer
	if applied.unaccounted.Contains(held.source) || applied.unaccounted.Contains(tested.sink) {
		return true
	}
	reached := append(make([]measurement.PeerIndex, 0, maxCarrierCount+1), tested.sink)
	for index := 0; index < len(reached); index++ {
		for carrier := range s.listPossibleNeighbors(reached[index], applied.unaccounted) {
			if isAbsent(reached[index], carrier) || slices.Contains(reached, carrier) {
				continue
			}
			couldSend := func(holder measurement.PeerIndex) bool {
				return holder != tested.sink && !isAbsent(carrier, holder)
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
			s.table.UndecidedAmong(peer, within)(yield)
		}
	}
}
