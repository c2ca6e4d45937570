package infer

import (
	"slices"
	"sort"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// splitAtInstant returns the layers whose horizon precedes the instant, and those that were released after it.
// Any other layer can have lost its marker on a slow link that closed after the instant.
func (s *State) splitAtInstant(layers []*layer) (before, after []*layer) {
	beforeCount := 0
	for beforeCount < len(layers) && s.instant.Sub(layers[beforeCount].batch.checkedAt) >= InstantGuard &&
		s.instant.Sub(layers[beforeCount].batch.releasedAt) >= s.settings.AbsenceHorizon {
		beforeCount++
	}
	firstAfter := sort.Search(len(layers), func(index int) bool { return layers[index].batch.releasedAt.Sub(s.instant) >= InstantGuard })
	return layers[:beforeCount], layers[firstAfter:]
}

// SelectUndecidedAtInstant returns the members of within that have neither a candidate link with peer,
// nor a confirmed absence on each side of the instant.
func (s *State) SelectUndecidedAtInstant(peer measurement.PeerIndex, within pairs.Set) pairs.Set {
	before, after := s.splitAtInstant(s.getConfirmedLayers())
	undecided, withoutSecond := slices.Clone(within), slices.Clone(within)
	s.subtractDecided(before, peer, undecided)
	s.subtractDecided(after, peer, withoutSecond)
	undecided.AddAll(withoutSecond)
	return undecided
}

// HasPassNearInstant reports whether a refuted pair has an exclusive pass that no confirmed absence separates from the instant.
func (s *State) HasPassNearInstant(refuted *History) bool {
	isNear := func(tested trial) bool {
		passed := tested.layer.batch
		if !tested.isDirect || !passed.isExclusive() {
			return false
		}
		before, after := s.splitAtInstant(s.getConfirmedLayers())
		before = before[min(len(before), passed.firstLayerNumber+len(passed.layers)):]
		after = after[:sort.Search(len(after), func(index int) bool { return after[index].batch.number >= passed.number })]
		return !areAllAbsent(before, refuted.A, refuted.B) && !areAllAbsent(after, refuted.A, refuted.B)
	}
	return refuted.excess != nil && slices.ContainsFunc(refuted.excess.trials, isNear) ||
		slices.ContainsFunc(refuted.failedRuns, func(failed failedRun) bool { return slices.ContainsFunc(failed.trials, isNear) })
}
