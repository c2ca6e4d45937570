package sweep

import (
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/hidden"
	"gossipmap/snapshot"
)

// This file schedules the batches that map hidden peers. journal/hidden-peers.md has the measurements behind its constants.
const (
	// A batch needs minHiddenIdleTime, for its marker window and the backlog that it leaves.
	minHiddenIdleTime = 4 * time.Second
	// Discovery leaves the gossip of reservedPassCount passes to the refresh, the screening and further fills.
	reservedPassCount = 2
	// Where hidden peers are many, the proofs leave no idle time, and a map would lack most links. Discovery then gets majorityDiscoveryTime
	// if there are minMajorityCount, and one for every majorityInverse listed peers.
	majorityDiscoveryTime             = 5 * time.Minute
	minMajorityCount, majorityInverse = 1000, 2
	// A prolonged wait has at most maxGossipPause without a batch, within which any pair is seeded.
	maxGossipPause = 15 * time.Minute
	// After the batches on channel pairs, each batch of the confirmation delays the map by about 0.2%. It gets maxLateBatchCount, and one
	// for every timePerLateBatch of Settings.HiddenPeerTime. It then continues while a batch adds minProductiveGain of the map's links.
	maxLateBatchCount = 10
	timePerLateBatch  = 10 * time.Second
	minProductiveGain = 0.01
)

// hiddenTask maps hidden peers in the open batches that a sweep with channel pairs does not need.
// It discovers them during the wait, and confirms their links after the instant.
type hiddenTask struct {
	// worker is nil until the task has had a slot or a result.
	worker *hidden.Worker
	graph  knownGraph
	// batchCount counts the results. probingTime is their duration without pauses, up to the latest release.
	batchCount     int
	probingTime    time.Duration
	lastReleasedAt time.Time
	// relayCount is the estimated number of hidden relays at waitStartedAt.
	relayCount    float64
	waitStartedAt time.Time
	// hasOptOuts is true if the opt-out list has had an entry during the sweep.
	hasOptOuts bool
	// isSlotFree is true if the latest slot was of no use to the stage and the other tasks, and isWaitFree if
	// no slot of the wait will be.
	isSlotFree, isWaitFree bool
	// hasPlanned is true if the task could use its latest slot.
	hasPlanned, areStarsFixed bool
	// lateSlotCount counts the slots that the confirmation has had after the batches on channel pairs.
	lateSlotCount int
}

func validateHiddenPeerMode(mode measurement.HiddenPeerMode) error {
	if mode != "" && mode != measurement.HiddenPeersAuto && mode != measurement.HiddenPeersOn && mode != measurement.HiddenPeersOff {
		return fmt.Errorf("hidden_peers is %q, expected auto, on or off", mode)
	}
	return nil
}

func (t *hiddenTask) getStatus(e *Engine) snapshot.InferenceStatus {
	switch mode := e.record.Settings.HiddenPeers; {
	case mode == "" || mode == measurement.HiddenPeersOff:
		return snapshot.InferenceOff
	case e.pairs == nil || e.record.Settings.RelayModel == delay.RelayPushOrAnnounce:
		return snapshot.InferenceUnsupported
	case t.hasOptOuts && mode != measurement.HiddenPeersOn:
		return snapshot.InferenceOptOut
	case t.batchCount == 0 && t.relayCount == 0:
		return snapshot.InferenceNoRelay
	default:
		return snapshot.InferenceDone
	}
}

// enterWait takes time for every link.
func (t *hiddenTask) enterWait(e *Engine) {
	t.relayCount, t.waitStartedAt = e.state.EstimateRelayCount(e.selectMappedPeers()), getSlotTime(e)
}

func (t *hiddenTask) getWorker(e *Engine) *hidden.Worker {
	if t.worker == nil {
		t.worker = hidden.NewWorker(e.random.Uint64())
	}
	return t.worker
}

// addResult takes a valid result of one of the task's batches.
func (t *hiddenTask) addResult(e *Engine, result *measurement.Result) {
	t.probingTime += min(maxBatchPeriod, result.Batch.ReleasedAt.Sub(t.lastReleasedAt))
	t.lastReleasedAt = result.Batch.ReleasedAt
	if t.batchCount++; t.batchCount == 1 {
		t.graph.estimateDelays(e)
	}
	t.getWorker(e).AddResult(t.graph.buildView(e), result)
}

// applyEvent follows every other valid event.
func (t *hiddenTask) applyEvent(e *Engine, event measurement.Event) {
	switch {
	case event.Roster != nil && event.Roster.Summary != nil:
		t.hasOptOuts = t.hasOptOuts || event.Roster.Summary.HasOptOuts
	case event.Instant != nil && t.worker != nil:
		t.lateSlotCount, t.isSlotFree, t.isWaitFree = 0, false, false
		t.worker.SetInstant(t.graph.buildView(e), *event.Instant)
	case event.Result != nil:
		t.graph.discardNeighbors()
		if use, _ := event.Result.Batch.GetPairUse(); use.IsControl && t.worker != nil && !t.areStarsFixed {
			t.areStarsFixed = true
			t.worker.FixStars(t.graph.buildView(e)) // otherwise that would delay the first confirmation
		}
	}
}

func (t *hiddenTask) hasWork(e *Engine) bool {
	return t.getStatus(e) == snapshot.InferenceDone && (t.worker == nil || t.worker.NeedsBatches())
}

// needsBatch reports whether the task would use a free slot now. It is fast.
func (t *hiddenTask) needsBatch(e *Engine) bool {
	if !t.hasWork(e) {
		return false
	}
	switch s := e.sequencer; s.stage {
	case measurement.StageWait:
		return !e.state.HasInstant() && canDiscoveryGossip(s) && (getRefreshDelay(s) > minHiddenIdleTime || t.getTimeLeft(e) > 0)
	case measurement.StageProve, measurement.StageFinish:
		return t.batchCount > 0 && (t.lateSlotCount < maxLateBatchCount+int(e.record.Settings.HiddenPeerTime/timePerLateBatch) || t.isConfirmationProductive(e))
	default:
		return false
	}
}

// canDiscoveryGossip is true whenever all pairs are seeded. A relay that then evicts a fill lacks its seed too.
func canDiscoveryGossip(s *sequencer) bool {
	supply := s.pairs.GetSupply()
	isUnseeded := func(status measurement.PairStatus) bool { return status.ControlIn > 0 }
	return supply != nil && (hasSpareGossip(s, reservedPassCount) || !slices.ContainsFunc(supply.Pairs, isUnseeded))
}

// isConfirmationProductive holds for long where most peers are hidden, because a batch confirms one link of each sink.
func (t *hiddenTask) isConfirmationProductive(e *Engine) bool {
	return t.hasPlanned && t.worker.GetRecentGain() > minProductiveGain*float64(t.worker.CountLinks()+e.state.GetTable().GetCandidateCount())
}

// needsOpenSlot reports whether the next batch on a channel of no pair is the task's. Once the proofs are complete, all are.
func (t *hiddenTask) needsOpenSlot(e *Engine) bool {
	return (t.isSlotFree || e.sequencer.stage == measurement.StageFinish) && t.needsBatch(e)
}

// recordFreeSlot asks for an open slot. The other tasks use only the exclusive slots of a wait.
func (t *hiddenTask) recordFreeSlot(e *Engine, slot batchSlot) {
	t.isSlotFree, t.isWaitFree = true, !e.hasInstant() && (slot.IsExclusive || e.tasks.isIdle(e))
}

// getSlotTime returns the release time of the latest slot that was offered, or the time of a later event.
func getSlotTime(e *Engine) time.Time {
	if supply := e.pairs.GetSupply(); supply != nil {
		return clock.GetLater(e.state.GetTime(), supply.At)
	}
	return e.state.GetTime()
}

// planBatch is offered the slots that needsOpenSlot has asked for. After the instant, the proofs get the next offer.
func (t *hiddenTask) planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	constraints := limitLayers(slot.Constraints, max(1, e.planner.budget/2))
	planned, isUseful := t.getWorker(e).PlanBatch(t.graph.buildView(e), constraints, e.selectDecidedPeers(slot.usable), e.state.GetPeerCount())
	if e.sequencer.stage == measurement.StageFinish || e.hasInstant() && !hasPairWork(e.sequencer) {
		t.lateSlotCount++
	}
	planned.MapsHiddenPeers, t.hasPlanned, t.isSlotFree = isUseful, isUseful, t.isWaitFree
	return planned, isUseful
}

// limitLayers keeps a batch within one flood window: a source also needs credits for the release, its marker and renewals.
// Each omitted layer allows one more sink role.
func limitLayers(constraints measurement.Constraints, layerCount int) measurement.Constraints {
	omittedCount := max(0, constraints.Shape.LayerCount-layerCount)
	constraints.Shape.LayerCount -= omittedCount
	constraints.SinkRoleLimits = slices.Clone(constraints.SinkRoleLimits)
	for peer := range constraints.SinkRoleLimits {
		constraints.SinkRoleLimits[peer] += uint8(omittedCount)
	}
	return constraints
}

// getTimeLeft returns the time for which discovery keeps the sweep in its wait, whatever the pairs need.
func (t *hiddenTask) getTimeLeft(e *Engine) time.Duration {
	if e.state.HasInstant() || !t.hasWork(e) {
		return 0
	}
	minTime := e.record.Settings.HiddenPeerTime
	if t.relayCount >= max(minMajorityCount, float64(e.state.GetRoster().CountListed())/majorityInverse) {
		minTime = max(minTime, majorityDiscoveryTime)
	}
	return min(minTime-t.probingTime, t.waitStartedAt.Add(minTime+maxGossipPause).Sub(getSlotTime(e)))
}

// isFinished precedes the estimation of the delays, because that takes seconds, and most events void it.
func (t *hiddenTask) isFinished(e *Engine) bool {
	return !t.needsBatch(e) && !slices.ContainsFunc(e.inFlight, func(planned plannedBatch) bool { return planned.plan.MapsHiddenPeers })
}

// addHiddenPeers requires that result has its peers and its estimate of hidden relays.
func (t *hiddenTask) addHiddenPeers(e *Engine, result *snapshot.Snapshot) {
	t.relayCount = result.Coverage.EstimatedHiddenRelays
	inference := &snapshot.Inference{Status: t.getStatus(e), BatchCount: t.batchCount}
	if inference.Status == snapshot.InferenceDone && t.batchCount == 0 {
		inference.Status = snapshot.InferenceNoTime
	}
	if result.Coverage.HiddenPeerInference = inference; inference.Status != snapshot.InferenceDone {
		return
	}
	ids := make([]string, len(result.Peers))
	for index, peer := range result.Peers {
		ids[index] = peer.ID
	}
	built := t.worker.BuildMap(t.graph.buildView(e), ids)
	inference.EstimatedPrecision, inference.WithheldLinkCount = built.Precision, built.WithheldLinkCount
	result.SetHiddenPeers(built.Peers)
}

func (t *hiddenTask) describeProgress(progress *measurement.Progress) {
	if t.worker != nil {
		progress.HiddenPeerBatches, progress.InferredLinks = t.batchCount, t.worker.CountLinks()
	}
}
