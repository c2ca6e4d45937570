package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

// This file decides which channel pairs the next batch can use, and plans that batch.

// A peer that control channels lack after maxReadmissionCount returns has lost them.
const maxReadmissionCount = 2

// dueProbes counts the requests for a control channel that no batch in flight serves.
type dueProbes struct {
	// memberCount omits those with a gap peer, and requiredCount also the optional ones.
	count, memberCount, requiredCount int
}

func countDueControlProbes(s *sequencer) (due dueProbes) {
	if len(s.work.requests) == 0 {
		return due
	}
	pending := s.indexPendingProbes()
	for index := range s.work.requests {
		r := &s.work.requests[index]
		if pendingCount, _ := pending.countProbes(r.Probe); !r.needsControlChannel || pendingCount > 0 {
			continue
		}
		due.count++
		if r.Direction == plan.DirectionRequired {
			continue
		}
		due.memberCount++
		if !r.isOptional {
			due.requiredCount++
		}
	}
	return due
}

// needsControlBatch reports whether enough probes are due for another pair. Each pair costs a window after the wait.
func needsControlBatch(s *sequencer) bool {
	// The last pairs wait for the results in flight, whose failures they then serve too.
	share, arePairsScarce := deferredControlShare, len(s.pairs.ListUnusedPairs()) <= countSpares(s)
	if s.hasInstant() && len(s.pairs.ListDueReplays(s.work.neededPairs)) == 0 && (!arePairsScarce || !s.pairs.HasBatchInFlight()) {
		share = leftoverShare / 2
	}
	due := countDueControlProbes(s)
	if arePairsScarce { // a pair serves only one link of a gap peer
		due.count = due.memberCount
	}
	if s.work.isSmallNetwork && share < deferredControlShare && due.memberCount > 0 {
		return true
	}
	return float64(due.count) > share*float64(s.work.linkCount)
}

// canUsePair reports whether an unused pair is worth waiting for. It is if another wait would end at once.
func canUsePair(s *sequencer) bool {
	unused := s.pairs.ListUnusedPairs()
	return s.pairs.GetSupply() == nil || len(unused) > 0 && (unused[0].FilledIn < maxPairDelay || !s.hasInstant() && getRefreshDelay(s) <= 0)
}

// addPairDemand adds the pairs that the next batch can use, and the size of the supply.
func addPairDemand(s *sequencer, channels *measurement.ChannelDemand) {
	channels.NeedsOpen = needsOpenBatches(s)
	if !s.pairs.isRefreshed && !s.hasInstant() {
		estimate := float64(estimatePassBatchCount(s))
		passCount := int(min(spareFactor*estimate, max(amplePairCount, scarceFactor*estimate)))
		channels.PairCount = max(passCount, min(joinerPairCount, s.state.GetPeerCount()/peersPerJoinerPair)) + countSpares(s)
	}
	if s.stage == measurement.StageProve {
		for _, status := range s.pairs.ListDueReplays(s.work.neededPairs) {
			channels.Uses = append(channels.Uses, measurement.PairUse{Pair: status.ID})
		}
		if needsCensus(s) {
			channels.Uses = append(channels.Uses, measurement.PairUse{Pair: s.pairs.ListUnusedPairs()[0].ID})
		}
	} else if s.stage != measurement.StageControl || !s.pairs.hasControlBatch && getControlDelay(s) > 0 {
		return
	}
	if !s.pairs.isOfferDeclined && canUsePair(s) && needsControlBatch(s) || needsFurtherOffer(s) {
		for _, status := range listControlPairs(s) {
			channels.Uses = append(channels.Uses, measurement.PairUse{Pair: status.ID, IsControl: true})
		}
	}
}

// listControlPairs returns the unused pairs, less the one that the census needs.
func listControlPairs(s *sequencer) []measurement.PairStatus {
	unused := s.pairs.ListUnusedPairs()
	if len(unused) > 0 && s.stage == measurement.StageProve && needsCensus(s) {
		return unused[1:]
	}
	return unused
}

// planPairBatch plans the batch of slot, which is on a channel of a pair.
func (e *Engine) planPairBatch(slot batchSlot) (planned plannedBatch, isUseful bool) {
	s, p, use := e.sequencer, e.pairs, *slot.PairUse
	planned = plannedBatch{id: slot.Batch, isExclusive: true}
	switch {
	case !use.IsControl && s.stage == measurement.StageProve && p.AwaitsReplay(use.Pair):
		planned.plan, isUseful = p.BuildReplay(use.Pair, slot.usable), true
	case !use.IsControl && s.stage == measurement.StageProve && needsCensus(s):
		planned.plan, isUseful = e.planCensus(slot), true
	case use.IsControl && (s.stage == measurement.StageControl || s.stage == measurement.StageProve):
		planned.plan = e.planControlBatch(slot)
		isUseful = len(planned.plan.Layers) > 0
		p.isOfferDeclined, p.hasControlBatch = !isUseful, p.hasControlBatch || isUseful
		for _, layer := range planned.plan.Layers { // only the result shows a staged marker, so no early hit is missing
			planned.earlyHits = append(planned.earlyHits, slices.DeleteFunc(slices.Clone(layer.Targets), func(target measurement.Probe) bool {
				return !p.gapPeers.Contains(target.Sink)
			})...)
		}
	}
	if isUseful {
		p.AddPlan(slot.Batch, use, planned.plan)
	}
	return planned, isUseful
}

// readmitPeers removes from p.unavailable the peers that another channel can use, and reports whether there were any. Their
// links request no control batch, so no later offer would show that their probers are back.
func (p *pairProofs) readmitPeers(constraints *measurement.Constraints) (hasReadmitted bool) {
	if constraints.PairUse != nil && constraints.PairUse.IsControl {
		return false
	}
	for _, peer := range slices.Collect(p.unavailable.All()) {
		if p.readmissionCounts[peer] < maxReadmissionCount && !slices.Contains(constraints.Unavailable, peer) {
			p.unavailable.Remove(peer)
			p.readmissionCounts[peer]++
			hasReadmitted = true
		}
	}
	return hasReadmitted
}

func (e *Engine) planControlBatch(slot batchSlot) measurement.Plan {
	s, p, peerCount := e.sequencer, e.pairs, e.state.GetPeerCount()
	unavailable, gapPeers := pairs.NewSet(peerCount, slot.Unavailable...), pairs.NewSet(peerCount, slot.GapPeers...)
	if p.vanished.recordOffer(e, &slot.Constraints) || !slices.Equal(unavailable, p.unavailable) || !slices.Equal(gapPeers, p.gapPeers) {
		p.unavailable, p.gapPeers, p.isOfferDeclined, s.work = unavailable, gapPeers, false, nil
		s.updateStage()
	}
	built := e.planner.buildRequest(e, slot, demand{requests: s.work.requests})
	built.Discover, built.Doubtful, built.Table = false, nil, e.state.GetTable()
	if e.densityTask.areRelaysDense() { // the relay times are unknown
		built.Timing = nil
	}
	planned := measurement.Plan{Layers: p.SeparateRetries(e.planner.PlanLayers(built), &slot.Constraints)}
	if e.densityTask.areRelaysDense() {
		planned.OriginRule = measurement.OriginsIdle
	} else if slices.ContainsFunc(s.work.requests, func(r request) bool { return r.isOptional }) { // a relay beside a link then copies another neighbor
		planned.OriginRule = measurement.OriginsVaried
	}
	return planned
}
