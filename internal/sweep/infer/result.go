package infer

import (
	"errors"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/pairs"
)

func (s *State) applyResult(result *measurement.Result) error {
	if err := s.ValidateResult(result); err != nil {
		return err
	}
	record := result.Batch
	applied := s.addBatch(result)
	responses, hits := mergeObservations(result, len(s.peers))
	s.updateConditions(record, responses)
	present := s.selectPresentPeers(record)
	unconfirmed := pairs.NewSet(len(s.peers), record.Unconfirmed...)
	outcomes, absences := make([]*layerOutcome, len(record.Layers)), make([]layerAbsences, len(record.Layers))
	parallel.ProcessIndexes(len(outcomes), func(index int) {
		outcomes[index] = newLayerOutcome(applied.layers[index], &record.Layers[index], len(responses), hits[index])
		outcomes[index].findUnaccounted(present, responses)
		sinks, sources := outcomes[index].findAbsences(responses, unconfirmed)
		absences[index] = s.collectAbsences(sinks, sources, record.Layers[index].GetLevels(len(s.peers)))
	})
	// All absences come first, because they narrow the choice of candidates.
	s.applyAbsences(absences)
	for _, outcome := range outcomes {
		for _, held := range outcome.markers {
			s.applyMarker(outcome, held)
		}
	}
	return nil
}

// ValidateResult returns the error with which Apply would reject result, or nil.
func (s *State) ValidateResult(result *measurement.Result) error {
	if result.Batch == nil {
		return errors.New("result has no batch")
	}
	if err := s.checkResult(result); err != nil {
		return fmt.Errorf("batch %d: %w", result.Batch.ID, err)
	}
	return nil
}

func (s *State) checkResult(result *measurement.Result) error {
	record := result.Batch
	switch count := len(s.batches); {
	case count > 0 && record.ID <= s.batches[count-1].id:
		return fmt.Errorf("it follows batch %d", s.batches[count-1].id)
	case len(record.Layers) > measurement.MaxLayerCount:
		return fmt.Errorf("layer count %d exceeds %d", len(record.Layers), measurement.MaxLayerCount)
	case record.PeerCount < 0 || record.PeerCount > len(s.peers):
		return fmt.Errorf("peer count %d is outside the roster of %d peers", record.PeerCount, len(s.peers))
	case record.CheckedAt.Before(record.ReleasedAt):
		return fmt.Errorf("check at %s precedes release at %s", record.CheckedAt.UTC(), record.ReleasedAt.UTC())
	case slices.Contains(result.Observations, nil):
		return errors.New("an observation is missing")
	}
	lists := [][]measurement.PeerIndex{record.Unconfirmed}
	for index, roles := range record.Layers {
		if len(roles.SourceLevels) > len(roles.Sources) || len(roles.SinkLevels) > len(roles.Sinks) {
			return fmt.Errorf("layer %d has more levels than peers", index)
		}
		lists = append(lists, roles.Sources, roles.Sinks)
	}
	return checkPeerIndexes(len(s.peers), lists...)
}

func (s *State) addBatch(result *measurement.Result) *batch {
	record := result.Batch
	applied := &batch{id: record.ID, number: len(s.batches), releasedAt: record.ReleasedAt, checkedAt: record.CheckedAt, members: record.Members}
	if applied.isExclusive() {
		s.members = record.Members
		s.exclusiveBatchCount++
	}
	for _, observation := range result.Observations {
		applied.observers = append(applied.observers, observer{observationID: observation.ID(), prober: observation.Prober})
	}
	for index := range record.Layers {
		applied.layers = append(applied.layers, &layer{batch: applied, index: index})
	}
	s.batches = append(s.batches, applied)
	s.advanceTime(record.CheckedAt)
	return applied
}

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

func (s *State) applyAbsences(layers []layerAbsences) {
	coverages := make([]*pairs.Coverage, len(layers))
	for index, absences := range layers {
		coverages[index] = absences.coverage
		for _, history := range absences.histories {
			history.AbsenceCount++
		}
		for _, pair := range absences.candidates {
			if s.table.GetState(pair.Source, pair.Sink) == pairs.Candidate { // unless an earlier layer refuted it
				s.refuteCandidate(pair.Source, pair.Sink)
			}
		}
	}
	s.table.MarkAbsent(coverages...)
}

// applyMarker records a trial for each holder that probably has a link to the source.
// Only the earliest holder reopens an absent pair: a later one may have a new link to
// another holder instead.
func (s *State) applyMarker(outcome *layerOutcome, held *marker) {
	order := s.orderHolders(outcome, held)
	for _, holder := range held.holders {
		if !outcome.sinks.Contains(holder) {
			continue
		}
		holding := outcome.getHolding(holder)
		adjacentCount := s.countAdjacentHolders(outcome, held, holder)
		switch {
		case holding.isPossible:
			if adjacentCount == 0 || holder == order.firstPossible || holding.isTarget || s.isOpen(held.source, holder) {
				s.addTrial(holder, holding, adjacentCount == 0, holder == order.first)
			}
		case holder == order.first && (adjacentCount == 0 || order.possibleCount == 0):
			s.addTrial(holder, holding, adjacentCount == 0, holder == order.first)
		}
	}
}

// holderOrder names the earliest holders of a marker. A holder is possible if it is
// not absent with the source.
type holderOrder struct {
	first, firstPossible measurement.PeerIndex
	possibleCount        int
}

// orderHolders finds the earliest holders and sets isPossible for each holder.
func (s *State) orderHolders(outcome *layerOutcome, held *marker) holderOrder {
	order := holderOrder{first: held.holders[0]}
	for _, holder := range held.holders {
		holding := outcome.getHolding(holder)
		if holding.relayedAt < outcome.getHolding(order.first).relayedAt {
			order.first = holder
		}
		if holding.isPossible = s.table.GetState(held.source, holder) != pairs.Absent; !holding.isPossible {
			continue
		}
		if order.possibleCount == 0 || holding.relayedAt < outcome.getHolding(order.firstPossible).relayedAt {
			order.firstPossible = holder
		}
		order.possibleCount++
	}
	return order
}

// countAdjacentHolders returns the number of other holders that are not absent with
// holder. It stops counting at 2.
func (s *State) countAdjacentHolders(outcome *layerOutcome, held *marker, holder measurement.PeerIndex) int {
	if len(held.holders) == 1 {
		return 0
	}
	count := 0
	if s.table.GetUndecidedCount(holder) > 0 {
		undecided := s.table.GetUndecided(holder)
		for _, other := range held.holders {
			if undecided.Contains(other) {
				if count++; count == 2 {
					return count
				}
			}
		}
	}
	for _, neighbor := range s.table.GetNeighbors(holder) {
		if outcome.getHolding(neighbor).marker == held {
			count++
		}
	}
	return min(count, 2)
}
