package infer

import (
	"cmp"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const (
	// maxRelayOdds is the highest ratio of the chance that a holder has a link to an earlier
	// holder to the chance that it has one to the source, at which it becomes a candidate. A
	// wrong candidate costs one probe, and a missed one a further search.
	maxRelayOdds = 4.0
	// minMeanDegree bounds the assumed link density from below while few links are known.
	minMeanDegree = 8
)

// selectTrials returns a trial for each holder of a marker that probably has a link to its
// source. It only reads the state, so calls may be concurrent.
func (s *State) selectTrials(outcome *layerOutcome) (trials []trial) {
	for _, held := range outcome.markers {
		slices.SortStableFunc(held.holders, func(a, b measurement.PeerIndex) int {
			return cmp.Compare(outcome.getHolding(a).relayedAt, outcome.getHolding(b).relayedAt)
		})
		trials = s.appendTrials(trials, outcome, held)
	}
	return trials
}

// appendTrials reopens an absent pair only for the earliest holder: a later one may have
// a new link to another holder instead.
func (s *State) appendTrials(trials []trial, outcome *layerOutcome, held *marker) []trial {
	isPossible := func(holder measurement.PeerIndex) bool { return s.getState(held.source, holder) != pairs.Absent }
	firstPossibleIndex := slices.IndexFunc(held.holders, isPossible)
	for index, holder := range held.holders {
		isAbsent := !isPossible(holder)
		if !outcome.sinks.Contains(holder) || isAbsent && index > 0 {
			continue
		}
		holding, isDirect := outcome.getHolding(holder), !s.hasAdjacentHolder(outcome, held, holder)
		isSelected := isDirect || firstPossibleIndex < 0
		if !isSelected && !isAbsent {
			isSelected = index == firstPossibleIndex || holding.isTarget || s.isOpen(held.source, holder) || s.isProbablyDirect(held, index)
		}
		if isSelected {
			trials = append(trials, trial{
				marker: held, layer: held.layer, sightings: holding.sightings, sink: holder,
				isSoleHolder: len(held.holders) == 1, isDirect: isDirect,
			})
		}
	}
	return trials
}

// hasAdjacentHolder reports whether another holder is not absent with holder.
func (s *State) hasAdjacentHolder(outcome *layerOutcome, held *marker, holder measurement.PeerIndex) bool {
	if len(held.holders) == 1 {
		return false
	}
	isHolder := func(peer measurement.PeerIndex) bool { return outcome.getHolding(peer).marker == held }
	isUndecided := func(other measurement.PeerIndex) bool { return s.getState(holder, other) == pairs.Undecided }
	return slices.ContainsFunc(s.table.GetNeighbors(holder), isHolder) ||
		s.table.GetUndecidedCount(holder) > 0 && slices.ContainsFunc(held.holders, isUndecided)
}

// isProbablyDirect compares the holder at index with maxRelayOdds. It takes the chance of a
// link to be proportional to the product of the degrees that are known of its ends.
func (s *State) isProbablyDirect(held *marker, index int) bool {
	holder := held.holders[index]
	getLinkChance := func(other measurement.PeerIndex) float64 {
		return float64(1+s.peers[holder].openPairCount) * float64(1+s.peers[other].openPairCount) / float64(2*s.openPairCount+len(s.peers))
	}
	remainingChance := maxRelayOdds * getLinkChance(held.source)
	for _, earlier := range held.holders[:index] {
		state := s.getState(holder, earlier)
		if state != pairs.Absent {
			remainingChance -= max(getLinkChance(earlier), minMeanDegree/float64(len(s.peers)))
		}
		if remainingChance < 0 || state == pairs.Candidate && s.isOpen(holder, earlier) {
			return false
		}
	}
	return true
}

// HasExclusiveTrial reports whether one end has taken the other's marker in an exclusive batch
// since the latest absence verdict. That guides planning, and need not be a proof.
func (h *History) HasExclusiveTrial() bool { return h.current.hasExclusiveTrial }

// HasExpectedPass reports whether AppendExpectedProofs would return a proof of link if no peer had
// been unaccounted for. With exclusiveOnly, that proof must be exclusive.
func (s *State) HasExpectedPass(link *History, usable pairs.Set, exclusiveOnly bool) bool {
	for index := range link.current.trials {
		if tested := &link.current.trials[index]; (!exclusiveOnly || tested.layer.batch.isExclusive()) && s.isAbsentWithHolders(tested, usable) {
			return true
		}
	}
	return false
}

// IsProbablyIndirect reports whether, in each trial of link, a holder that is a candidate
// neighbor of the sink echoed the marker earlier. That guides planning only.
func (s *State) IsProbablyIndirect(link *History) bool {
	return !slices.ContainsFunc(link.current.trials, func(tested trial) bool {
		earlier := tested.marker.holders[:slices.Index(tested.marker.holders, tested.sink)]
		return !slices.ContainsFunc(earlier, func(holder measurement.PeerIndex) bool { return s.isOpen(tested.sink, holder) })
	})
}

// CountHistories returns the number of pairs that have had a trial.
func (s *State) CountHistories() int {
	endCount := 0
	for index := range s.peers {
		endCount += len(s.peers[index].histories)
	}
	return endCount / 2
}
