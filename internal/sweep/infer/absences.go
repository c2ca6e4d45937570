package infer

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// layerAbsences holds the absence verdicts of one layer.
type layerAbsences struct {
	coverage *pairs.Coverage
	// histories and candidates are those of the pairs in coverage.
	histories  []*History
	candidates []measurement.Probe
}

// collectAbsences finds the pairs of each sink with each source whose marker could
// replace its decoy. It only reads the state, so calls may be concurrent.
func (s *State) collectAbsences(sinks, sources pairs.Set, levels []uint8) layerAbsences {
	found := layerAbsences{coverage: pairs.NewCoverage(sinks, sources, levels)}
	for sink := range sinks.All() {
		tested := found.coverage.GetPartners(sink)
		for _, entry := range s.peers[sink].histories {
			if tested.Contains(entry.partner) {
				found.histories = append(found.histories, entry.history)
			}
		}
		for _, neighbor := range s.table.GetNeighbors(sink) {
			if tested.Contains(neighbor) {
				found.candidates = append(found.candidates, measurement.Probe{Source: neighbor, Sink: sink})
			}
		}
	}
	return found
}

// applyAbsences adds the verdicts of applied, and returns what they have decided.
func (s *State) applyAbsences(applied *batch, layers []layerAbsences) *pendingBatch {
	pending := &pendingBatch{batch: applied, decidedPeers: pairs.NewSet(len(s.peers))}
	s.decidePairs(pending, layers)
	for _, absences := range layers {
		for _, pair := range absences.candidates {
			s.setPairState(pair.Source, pair.Sink, pairs.Absent)
			pending.decidedPeers.Add(pair.Source)
			pending.decidedPeers.Add(pair.Sink)
			if !s.HasInstant() || !s.settings.ExclusiveChannels { // otherwise the horizon leaves the pair undecided too
				pending.decidedPairCount++
			}
		}
	}
	for _, absences := range layers {
		for _, history := range absences.histories {
			s.addAbsence(history, applied)
		}
	}
	return pending
}

// decidePairs makes the undecided pairs of layers absent, and records them in pending.
func (s *State) decidePairs(pending *pendingBatch, layers []layerAbsences) {
	coverages, previousCounts := make([]*pairs.Coverage, len(layers)), make([]int, len(s.peers))
	for index, absences := range layers {
		coverages[index] = absences.coverage
	}
	for peer := range measurement.PeerIndex(len(s.peers)) {
		previousCounts[peer] = s.table.GetUndecidedCount(peer)
	}
	s.table.MarkAbsent(coverages...)
	if s.rediscovery != nil {
		previousCount := s.rediscovery.CountUndecidedPairs(nil)
		s.rediscovery.MarkAbsent(coverages...)
		pending.decidedPairCount += previousCount - s.rediscovery.CountUndecidedPairs(nil)
	}
	var endCount int64
	for peer := range measurement.PeerIndex(len(s.peers)) {
		if count := previousCounts[peer] - s.table.GetUndecidedCount(peer); count > 0 {
			pending.decidedPeers.Add(peer)
			endCount += int64(count)
		}
	}
	pending.decidedPairCount += endCount / 2
}

// wasAbsent reports whether the sweep has shown the pair a-b absent, and no run of trials
// suggests a link during the given batch. Only a retraction makes it false again.
func (s *State) wasAbsent(a, b measurement.PeerIndex, during *batch) bool {
	state := s.getState(a, b)
	if state == pairs.Candidate || s.peers[a].hasFailedRun && s.peers[b].hasFailedRun {
		if history := s.GetHistory(a, b); history != nil {
			return !history.spansBatch(during)
		}
	}
	return state == pairs.Absent
}
