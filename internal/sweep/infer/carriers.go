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

// absenceRule selects the pairs that count as absent. The zero value selects those with a verdict.
type absenceRule struct {
	// presumedAbsent adds the undecided pairs among its members.
	presumedAbsent pairs.Set
	// confirmedOnly removes the pairs whose verdicts all await their horizon.
	confirmedOnly bool
}

func (s *State) countsAsAbsent(a, b measurement.PeerIndex, during *batch, rule absenceRule) bool {
	isPresumed := rule.presumedAbsent.Contains(a) && rule.presumedAbsent.Contains(b) && s.table.IsUndecided(a, b)
	return isPresumed || s.wasAbsent(a, b, during) && (!rule.confirmedOnly || s.isAbsenceConfirmed(a, b))
}

// isCleared reports whether no unaccounted peer could have carried the marker of a
// refreshed trial to its sink. The answer is cached until the layer gains an unaccounted peer.
func (s *State) isCleared(tested *trial) bool {
	count := tested.layer.unaccountedCount
	if tested.clearedCount != count && !s.hasCarrierPath(tested, absenceRule{}) {
		tested.clearedCount = count
	}
	return tested.clearedCount == count
}

// hasCarrierPath reports whether a path from another holder of the marker to the sink
// could consist of unaccounted peers. Any pair that is not absent by rule can be an edge.
func (s *State) hasCarrierPath(tested *trial, rule absenceRule) bool {
	held, applied := tested.marker, tested.layer
	if applied.unaccounted.Contains(held.source) || applied.unaccounted.Contains(tested.sink) {
		return true
	}
	reached := append(make([]measurement.PeerIndex, 0, maxCarrierCount+1), tested.sink)
	for index := 0; index < len(reached); index++ {
		for carrier := range s.listPossibleNeighbors(reached[index], applied.unaccounted, rule) {
			if s.countsAsAbsent(reached[index], carrier, applied.batch, rule) || slices.Contains(reached, carrier) {
				continue
			}
			couldSend := func(holder measurement.PeerIndex) bool {
				return holder != tested.sink && !s.countsAsAbsent(carrier, holder, applied.batch, rule)
			}
			if len(reached) > maxCarrierCount || couldSend(held.source) || slices.ContainsFunc(held.holders, couldSend) {
				return true
			}
			reached = append(reached, carrier)
		}
	}
	return false
}

// hasAdjacentCarrier reports whether an unaccounted peer can be adjacent to the source or a
// holder. One new link of that peer then explains the pass of an absent pair as well as
// a new link of the pair itself does.
func (s *State) hasAdjacentCarrier(tested *trial) bool {
	hasCarrier := func(peer measurement.PeerIndex) bool {
		for carrier := range s.listPossibleNeighbors(peer, tested.layer.unaccounted, absenceRule{}) {
			if !s.wasAbsent(peer, carrier, tested.layer.batch) {
				return true
			}
		}
		return false
	}
	return tested.layer.unaccountedCount > 0 && (hasCarrier(tested.marker.source) || slices.ContainsFunc(tested.marker.holders, hasCarrier))
}

// listPossibleNeighbors iterates over members of within, among them all that are not absent with peer by rule.
func (s *State) listPossibleNeighbors(peer measurement.PeerIndex, within pairs.Set, rule absenceRule) iter.Seq[measurement.PeerIndex] {
	return func(yield func(measurement.PeerIndex) bool) {
		for _, neighbor := range s.table.GetNeighbors(peer) {
			if within.Contains(neighbor) && !yield(neighbor) {
				return
			}
		}
		for _, entry := range s.peers[peer].histories { // a link may have closed since
			if within.Contains(entry.partner) && !entry.history.IsOpen() && !yield(entry.partner) {
				return
			}
		}
		if rule.confirmedOnly {
			s.UnconfirmedAmong(peer, within)(yield)
		} else if s.table.GetUndecidedCount(peer) > 0 {
			s.table.UndecidedAmong(peer, within)(yield)
		}
	}
}
