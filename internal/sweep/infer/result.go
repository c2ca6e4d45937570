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
	s.applyHorizons(result)
	responses, hits := mergeObservations(result, len(s.peers))
	s.tracker.ApplyResponses(record, responses)
	s.tracker.ApplyConnections(result)
	s.addUnseenPeers()
	if peer, found := s.tracker.FindRelayingNonMember(record, responses); found && s.exclusionError == nil {
		s.exclusionError = fmt.Errorf("peer %q relayed batch %d on a channel that should have expired there", s.GetRoster().Peers[peer].ID, record.ID)
	}
	applied := s.addBatch(result)
	present, replaceable := s.tracker.SelectPresentPeers(record, &s.table), s.SelectPeers(s.CanShowAbsence)
	unconfirmed := pairs.NewSet(len(s.peers), record.Unconfirmed...)
	outcomes, absences := make([]*layerOutcome, len(record.Layers)), make([]layerAbsences, len(record.Layers))
	unaccounted := make([]pairs.Set, len(outcomes))
	parallel.ProcessIndexes(len(outcomes), func(index int) {
		outcomes[index] = newLayerOutcome(applied.layers[index], &record.Layers[index], len(responses), hits[index])
		outcomes[index].findUnaccounted(present, responses)
		unaccounted[index] = outcomes[index].unaccounted
		sinks, sources := outcomes[index].findAbsences(responses, replaceable, unconfirmed)
		levels := record.Layers[index].GetLevels(len(s.peers))
		applied.layers[index].verdicts, absences[index] = newVerdicts(sinks, sources, levels), s.collectAbsences(sinks, sources, levels)
	})
	applied.assignCarriers(unaccounted)
	s.indexStars(outcomes)
	// All absences come first, because they narrow the choice of candidates.
	s.pending = append(s.pending, s.applyAbsences(applied, absences))
	s.updateUnconfirmedPeers()
	trials := make([][]trial, len(outcomes))
	parallel.ProcessIndexes(len(outcomes), func(index int) { trials[index] = s.selectTrials(outcomes[index]) })
	reopenedSinks := pairs.NewSet(len(s.peers))
	for _, layerTrials := range trials {
		for _, added := range layerTrials {
			if s.addTrial(added) {
				reopenedSinks.Add(added.sink)
			}
		}
	}
	if reopenedSinks.Count() > 0 {
		s.invalidateDependents(reopenedSinks)
	}
	s.addStagedPasses(result, outcomes)
	s.discardCaches()
	s.detectRelays()
	s.checkFailedPairs()
	s.requestControlProbes(applied)
	return nil
}

func (s *State) indexStars(outcomes []*layerOutcome) {
	for _, outcome := range outcomes {
		for _, held := range outcome.markers {
			for index := 0; len(held.holders) > 1 && index < len(held.holders); index++ {
				holder := &s.peers[held.holders[index]]
				holder.starSources = append(holder.starSources, held.source)
			}
		}
	}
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
	for _, observation := range result.Observations {
		for _, horizon := range observation.Horizons {
			if len(horizon.Held) != len(horizon.Peers) {
				return fmt.Errorf("observation %s has a horizon record with %d peers and %d masks", observation.ID(), len(horizon.Peers), len(horizon.Held))
			}
			lists = append(lists, horizon.Peers)
		}
	}
	return checkPeerIndexes(len(s.peers), lists...)
}

func (s *State) addBatch(result *measurement.Result) *batch {
	record := result.Batch
	applied := &batch{
		id: record.ID, number: len(s.batches), firstLayerNumber: len(s.layers),
		releasedAt: record.ReleasedAt, checkedAt: record.CheckedAt, members: record.Members,
	}
	applied.pairUse, _ = record.GetPairUse()
	if applied.pairUse.Pair != 0 && s.firstFilledAt.IsZero() {
		s.firstFilledAt = record.Channel.Pair.FilledAt
	}
	applied.hasVariedOrigins = record.OriginRule == measurement.OriginsVaried
	if applied.isExclusive() {
		s.exclusiveBatchCount++
	}
	for _, observation := range result.Observations {
		applied.observers = append(applied.observers, observer{observationID: observation.ID(), prober: observation.Prober})
	}
	for index := range record.Layers {
		applied.layers = append(applied.layers, &layer{batch: applied, index: index})
	}
	s.batches, s.layers = append(s.batches, applied), append(s.layers, applied.layers...)
	s.advanceTime(record.CheckedAt)
	return applied
}
