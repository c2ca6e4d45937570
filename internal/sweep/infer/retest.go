package infer

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// GetPairState returns what the probes have shown of the pair a-b. Unlike the table, it disregards requests for further probes.
func (s *State) GetPairState(a, b measurement.PeerIndex) pairs.State { return s.getState(a, b) }

// FindAbsenceSince reports whether a batch released after since has shown the pair a-b absent,
// and whether such a verdict has passed its horizon. A pair that has changed more often than any link counts as absent.
func (s *State) FindAbsenceSince(a, b measurement.PeerIndex, since time.Time) (isAbsent, isConfirmed bool) {
	if history := s.GetHistory(a, b); history != nil && history.excess != nil {
		return true, true
	}
	first := sort.Search(len(s.layers), func(number int) bool { return s.layers[number].batch.releasedAt.After(since) })
	confirmed := s.getConfirmedLayers()
	return areAllAbsent(s.layers[first:], a, b), areAllAbsent(confirmed[min(first, len(confirmed)):], a, b)
}

// ListRefutedPairs returns, in ascending order, the absent pairs that have once passed a probe.
func (s *State) ListRefutedPairs() (refuted []measurement.Probe) {
	for history := range s.failedPairs {
		if !history.IsOpen() {
			refuted = append(refuted, measurement.Probe{Source: history.A, Sink: history.B})
		}
	}
	slices.SortFunc(refuted, func(a, b measurement.Probe) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Sink, b.Sink))
	})
	return refuted
}
