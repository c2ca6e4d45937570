package sweep

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairing"
)

// Among many non-expiring relays, a marker reaches nearly every sink of a discovery layer, so ordinary channels decide few pairs. Such a
// sweep spends its wait on fills, and runs its stages on those channels. journal/dense-relays.md has the measurements behind these constants.
const (
	// The relays are dense if minRelayedDegree sources reach a peer only through them, on average.
	minRelayedDegree = 6
	// For each unit of the mean degree, such a sweep fills this many unpaired channels for the stages before and after its second wait.
	earlyCountPerDegree, lateCountPerDegree = 6, 5
	// The supply of pairs grows by one part in retryPairInverse, because markers through relays overtake many control probes.
	retryPairInverse = 3
	// fillPeriod is the time between two fills, with a margin.
	fillPeriod = 1700 * time.Millisecond
)

// densityTask runs the batches of a pairing.RelaySample at the start of the discovery.
type densityTask struct {
	sample          pairing.RelaySample
	areLateFillsDue bool
}

func (t *densityTask) applyEvent(_ *Engine, event measurement.Event) {
	if event.Result != nil {
		t.sample.AddResult(event.Result)
	}
}

// needsBatch reports whether the next exclusive slot is the task's.
func (t *densityTask) needsBatch(e *Engine) bool {
	return e.pairs != nil && e.sequencer.stage == measurement.StageDiscover && !t.sample.IsComplete() && e.work.awaited.Count() >= pairing.MinSampledPeerCount &&
		!slices.ContainsFunc(e.inFlight, func(planned plannedBatch) bool { return planned.plan.RelaySampleRound > 0 })
}

func (t *densityTask) planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	if !slot.IsExclusive || !t.needsBatch(e) {
		return measurement.Plan{}, false
	}
	canBeSink := func(peer measurement.PeerIndex) bool {
		return !slices.Contains(slot.NonSinks, peer) && (slot.SinkRoleLimits == nil || int(peer) < len(slot.SinkRoleLimits) && slot.SinkRoleLimits[peer] > 0)
	}
	planned := t.sample.PlanRound(slices.Collect(slot.usable.All()), canBeSink, slot.Shape.LayerCount, e.random)
	return planned, len(planned.Layers) > 0
}

func (*densityTask) canUseIdleTime(*Engine) bool { return false }

func (*densityTask) isFinished(*Engine) bool { return true }

func (t *densityTask) areRelaysDense() bool {
	_, relayed := t.sample.EstimateDegrees()
	return relayed >= minRelayedDegree
}

// addDemand sizes the unpaired channels by the sample, because the degrees show only after the first wait. Those for the stages after
// the second wait are filled as late as the first allows. The pairs follow the discovery.
func (t *densityTask) addDemand(s *sequencer, channels *measurement.ChannelDemand) {
	channels.NeedsOpen = channels.NeedsOpen && !t.needsBatch(s.Engine) && !t.areRelaysDense()
	if !t.areRelaysDense() {
		return
	}
	degree, _ := t.sample.EstimateDegrees()
	lateCount, supply := int(lateCountPerDegree*degree), s.pairs.GetSupply()
	channels.UnpairedCount = int(earlyCountPerDegree * degree)
	if supply != nil && supply.UnpairedCount > 0 && supply.UnpairedIn < gossip.ChannelExpiry+time.Duration(lateCount)*fillPeriod {
		t.areLateFillsDue = true
	}
	if t.areLateFillsDue || s.stage != measurement.StageDiscover {
		channels.UnpairedCount += lateCount
	}
	channels.PairCount += channels.PairCount / retryPairInverse
	switch s.stage {
	case measurement.StageDiscover:
		channels.PairCount = 0
	case measurement.StageWait:
		channels.UnpairedIn = getRefreshDelay(s)
	default:
	}
}

// awaitsUnpairedChannel reports whether a batch on a channel of no pair must wait for an unpaired one.
func awaitsUnpairedChannel(e *Engine) bool {
	return e.densityTask.areRelaysDense() && e.pairs.GetSupply() != nil && e.pairs.GetSupply().UnpairedCount > 0
}

// isDenseScreeningOver ends the first screening early, because its links have passed before the fills of their pairs.
// The second leaves the unpaired channels of the later stages.
func isDenseScreeningOver(s *sequencer) bool {
	if !s.densityTask.areRelaysDense() {
		return false
	}
	supply, passCount := s.pairs.GetSupply(), estimatePassBatchCount(s)
	if s.pairs.isRefreshed {
		return supply == nil || supply.UnpairedCount < passCount || s.state.GetBatchCount()-s.pairs.screeningStart > passCount
	}
	return s.state.GetBatchCount()-s.pairs.screeningStart > passCount || supply != nil && supply.UnpairedIn > gossip.ChannelExpiry
}

// areUnpairedChannelsUsedUp reports whether only ordinary channels are left for a rediscovery. It would add candidates for hours.
func areUnpairedChannelsUsedUp(s *sequencer) bool {
	return s.densityTask.areRelaysDense() && s.rediscovery != nil && s.pairs.GetSupply() != nil && s.pairs.GetSupply().UnpairedCount == 0
}
