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

// RetestAbsence reports whether a batch released after since has shown a confirmed absence of
// the absent pair a-b. If no such batch has a verdict, it makes the planner test the pair.
func (s *State) RetestAbsence(a, b measurement.PeerIndex, since time.Time) bool {
	first := sort.Search(len(s.layers), func(number int) bool { return s.layers[number].batch.releasedAt.After(since) })
	if !areAllAbsent(s.layers[first:], a, b) {
		s.requestAbsence(a, b)
	}
	confirmed := s.getConfirmedLayers()
	return areAllAbsent(confirmed[min(first, len(confirmed)):], a, b)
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
