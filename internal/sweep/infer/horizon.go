package infer

import (
	"slices"
	"sync"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// pendingBatch is an applied batch whose absences await their horizon.
type pendingBatch struct {
	*batch
	// decidedPeers holds both ends of each pair that the batch was the first to show
	// absent, or that it refuted. decidedPairCount is at least the number of those pairs.
	decidedPeers     pairs.Set
	decidedPairCount int64
}

// CountUnconfirmedPairs returns an upper bound of the pairs that the batches before
// their horizon have decided. A snapshot would call them undecided. While a horizon can
// reveal a hidden relay, all candidate links count too.
func (s *State) CountUnconfirmedPairs() int64 {
	var count int64
	if s.isRelaySuspected {
		count = int64(s.openPairCount)
	}
	for _, pending := range s.pending {
		count += pending.decidedPairCount
	}
	return count
}

// subtractConfirmed removes from others peer, its candidate links and its confirmed absences.
func (s *State) subtractConfirmed(peer measurement.PeerIndex, others pairs.Set) {
	s.subtractDecided(s.getConfirmedLayers(), peer, others)
}

// subtractDecided removes from others peer, its candidate links and its absences in layers.
func (s *State) subtractDecided(layers []*layer, peer measurement.PeerIndex, others pairs.Set) {
	others.Remove(peer)
	for _, neighbor := range s.table.GetNeighbors(peer) {
		others.Remove(neighbor)
	}
	subtractAbsent(layers, peer, others)
}

func (s *State) getConfirmedLayers() []*layer {
	if len(s.pending) == 0 {
		return s.layers
	}
	return s.layers[:s.pending[0].firstLayerNumber]
}

// isAbsenceConfirmed reports whether the absent pair a-b has a verdict past its horizon.
func (s *State) isAbsenceConfirmed(a, b measurement.PeerIndex) bool {
	return !s.unconfirmedPeers.Contains(a) || !s.unconfirmedPeers.Contains(b) || areAllAbsent(s.getConfirmedLayers(), a, b)
}

func (s *State) updateUnconfirmedPeers() {
	s.unconfirmedPeers = pairs.NewSet(len(s.peers))
	for _, pending := range s.pending {
		s.unconfirmedPeers.AddAll(pending.decidedPeers)
	}
}

// applyHorizons settles each pending batch up to the last one that result lists. It
// retracts the absences of every sink that did not show its decoy again.
func (s *State) applyHorizons(result *measurement.Result) {
	listed := result.Batch.HorizonBatches
	retracted, affected, partners := pairs.NewSet(len(s.peers)), pairs.NewSet(len(s.peers)), pairs.NewSet(len(s.peers))
	for len(listed) > 0 && len(s.pending) > 0 && s.pending[0].id <= slices.Max(listed) {
		settled := s.pending[0]
		s.hasLostHorizon = s.hasLostHorizon || !slices.Contains(listed, settled.id)
		for _, sink := range settled.retractSinks(s.mergeHorizonRecords(result, settled.batch)) {
			if retracted.Add(sink); settled.decidedPeers.Contains(sink) {
				affected.Add(sink)
			}
		}
		partners.AddAll(settled.decidedPeers)
		s.pending = s.pending[1:]
	}
	if retracted.Count() == 0 {
		return
	}
	s.rebuildHistories(retracted)
	s.invalidateDependents(retracted)
	s.requestSecondAbsences(retracted)
	if affected.Count() > 0 {
		s.restoreUndecidedPairs(pairs.NewSet(len(s.peers), slices.Collect(retracted.Common(partners))...), partners)
	}
}

// mergeHorizonRecords returns, for each peer, the layers of settled whose decoys result confirms.
func (s *State) mergeHorizonRecords(result *measurement.Result, settled *batch) []measurement.LayerMask {
	held := make([]measurement.LayerMask, len(s.peers))
	if !slices.Contains(result.Batch.HorizonBatches, settled.id) || result.Batch.CheckedAt.Sub(settled.releasedAt) < s.settings.AbsenceHorizon {
		return held
	}
	for _, observation := range result.Observations {
		for _, record := range observation.Horizons {
			if record.Batch != settled.id {
				continue
			}
			for index, peer := range record.Peers {
				held[peer] |= record.Held[index]
			}
		}
	}
	return held
}

// retractSinks deletes the verdicts of each sink in the layers outside held, and returns those sinks.
func (b *batch) retractSinks(held []measurement.LayerMask) (sinks []measurement.PeerIndex) {
	for _, applied := range b.layers {
		for index := range applied.verdicts {
			word := &applied.verdicts[index]
			for offset := range (pairs.Set{word.sinks}).All() {
				if sink := measurement.PeerIndex(index<<6) + offset; !held[sink].Contains(applied.index) {
					word.sinks &^= 1 << offset
					sinks = append(sinks, sink)
				}
			}
		}
	}
	return sinks
}

// restoreUndecidedPairs makes each pair of sinks and partners undecided that has no verdict
// left. A pair with only pending verdicts now counts as decided by the first of them.
func (s *State) restoreUndecidedPairs(sinks, partners pairs.Set) {
	var mutex sync.Mutex
	var lostRequests []measurement.Probe
	s.table.MarkUndecided(sinks, func(sink measurement.PeerIndex, undecided pairs.Set) {
		copy(undecided, partners)
		s.subtractConfirmed(sink, undecided)
		decided := pairs.NewSet(len(s.peers))
		for _, pending := range s.pending {
			copy(decided, undecided)
			subtractAbsent(pending.layers, sink, undecided)
			decided.Subtract(undecided)
			if count := decided.Count(); count > 0 {
				decided.Add(sink)
				mutex.Lock()
				pending.decidedPeers = append(pending.decidedPeers, make(pairs.Set, len(decided)-len(pending.decidedPeers))...)
				pending.decidedPeers.AddAll(decided)
				pending.decidedPairCount += int64(count)
				mutex.Unlock()
			}
		}
		for partner := range s.peers[sink].requested.expand(len(s.peers)).Common(undecided) {
			mutex.Lock()
			lostRequests = append(lostRequests, measurement.Probe{Source: partner, Sink: sink})
			mutex.Unlock()
		}
	})
	for _, pair := range lostRequests {
		s.cancelRequest(pair.Source, pair.Sink)
	}
}
