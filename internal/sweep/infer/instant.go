package infer

import (
	"slices"
	"sort"

	"gossipmap/internal/platform/parallel"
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

// FindUndecidedAtInstant returns the pairs of members of within that have neither a candidate link, nor a
// confirmed absence on each side of the instant.
func (s *State) FindUndecidedAtInstant(within pairs.Set) TiledPairs {
	before, after := s.splitAtInstant(s.getConfirmedLayers())
	tiles := make(TiledPairs, (len(within)+tileWordCount-1)/tileWordCount)
	parallel.ProcessIndexes(len(tiles), func(index int) {
		index = len(tiles) - 1 - index // the last tiles are the longest
		tiles[index] = s.findUndecidedInTile(within, index, before, after)
	})
	return tiles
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
