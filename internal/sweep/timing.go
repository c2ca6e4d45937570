package sweep

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/deferred"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/plan"
)

// journal/deferred-markers.md has the measurements behind these constants.
const (
	// A timing batch replaces an ordinary one if it serves minProofYield requests for each peer and
	// layer. It takes a free slot if it has minSampleYield probes for each.
	minProofYield, minSampleYield = 0.2, 0.1
	// A phase with fewer than maxIdleProofShare requests for each peer hardly uses a slot.
	maxIdleProofShare = 0.04
	// Noisy timing delays the map until its links have usualSampleCount deferred samples on average, and
	// passes of proofs provide up to ampleSampleCount.
	usualSampleCount, ampleSampleCount, maxSampleCount = 1.8, 2.3, 2.8
	// A further sample of each link lowers delay.Result.RelativeWidth by about widthPerSample. If that width is
	// above 1, further samples aim at targetWidth, unless it exceeds maxReachableWidth.
	widthPerSample, targetWidth, maxReachableWidth = 0.17, 0.96, 1.5
	// Passes of timing batches can be slower, which multiplies the expected number of reopened links by up to maxRiskGrowth.
	maxRiskGrowth = 3
	// A layer takes one message of the budget in its burst, one in its window, and one in the next burst.
	messagesPerDeferredLayer = 3
)

// timingTask times links outside the waves of releases, if those delay the echoes. Its probes are
// proofs, so it takes over the bulk of each pass of proofs. Only what is still missing at the end delays the map.
type timingTask struct {
	lag     deferred.LagMonitor
	samples deferred.Tally
	budget  int
	// offeredLayerCount is that of the latest slot that the task has declined.
	offeredLayerCount int
	// lastDepartureAt is when the directory last dropped a peer, which may still relay.
	lastDepartureAt time.Time
	// deadline is zero until the proofs are complete. The map then waits for requiredSampleCount samples for each link.
	deadline            time.Time
	requiredSampleCount float64
	// isDone is true once the missing samples no longer fill a batch, or an estimation has found none missing.
	isDone bool
}

// canDeferMarkers is false for small networks, whose waves cause no load, and for protocols whose
// messages cost money or must be known to probers in advance.
func canDeferMarkers(e *Engine) bool {
	settings := &e.record.Settings
	return settings.ExclusiveChannels && !settings.Receipts && settings.RelayModel != delay.RelayPushOrAnnounce &&
		e.state.GetTable().GetCandidateCount() >= delay.MinGradedLinkCount
}

func (t *timingTask) applyEvent(e *Engine, event measurement.Event) {
	switch {
	case event.Calibration != nil:
		t.budget = cmp.Or(event.Calibration.Budget, t.budget)
		if event.Calibration.Ready {
			t.lag.AddJitter(event.Calibration.Jitter)
		}
	case event.Roster != nil && len(event.Roster.Left) > 0:
		t.lastDepartureAt = e.state.GetTime()
	case event.Instant != nil: // a sweep can commit a second one
		t.deadline, t.requiredSampleCount, t.isDone = time.Time{}, 0, false
	case event.Result != nil:
		if hasLagged := t.lag.AddResult(event.Result); event.Result.Batch.IsTiming() {
			t.samples.AddResult(event.Result, hasLagged)
		}
		e.estimator.SetMaxJitter(t.lag.GetMaxJitter())
	}
}

func (t *timingTask) planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	planned, isPlanned := t.choosePlan(e, slot)
	if !isPlanned {
		t.offeredLayerCount = slot.Shape.LayerCount
	}
	return planned, isPlanned
}

func (t *timingTask) choosePlan(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	switch {
	case !canDeferMarkers(e):
	case slot.idleTime == unlimitedIdleTime:
		if t.lacksSamples(e) {
			planned, isUseful := t.planSamples(e, slot)
			t.isDone = !isUseful
			return planned, isUseful
		}
	case !t.lag.IsWaveLagging():
	case hasManyUndecidedPairs(e) && len(listTimingPlans(e.inFlight)) == len(e.inFlight): // only ordinary batches decide them
	case t.isSlotFree(e, slot):
		return t.planSamples(e, slot)
	default:
		return t.planProofs(e, slot)
	}
	return measurement.Plan{}, false
}

func hasManyUndecidedPairs(e *Engine) bool {
	return 2*absenceWeight*float64(e.work.undecidedPairCount) > leftoverShare*float64(e.work.linkCount)
}

// canSlowProofs takes time for every link.
func canSlowProofs(e *Engine) bool {
	return maxRiskGrowth*e.sequencer.forecast.estimateRefreshedRisk(e.sequencer) < e.record.Settings.MaxFalseLinks
}

// isSlotFree reports whether samples cost less now than later. The ends of discovery and of the second
// proofs mostly wait for results, so the samples that the map will need go there.
func (t *timingTask) isSlotFree(e *Engine, slot batchSlot) bool {
	switch {
	case float64(len(slot.proofs)) > maxIdleProofShare*float64(slot.usable.Count()):
		return false
	case slot.idleTime > deferred.MinWindow:
		return true
	case t.getMeanSampleCount(e) >= usualSampleCount:
		return false
	case !e.hasInstant():
		return t.isPlannerIdle(e)
	default: // requested proofs get at least every other slot, or their phase could end as stalled
		followsOrdinaryBatch := len(e.inFlight) > 0 && !e.inFlight[len(e.inFlight)-1].plan.IsTiming()
		return !hasManyUndecidedPairs(e) && (e.work.unfinishedCount == 0 || followsOrdinaryBatch && canSlowProofs(e))
	}
}

// isPlannerIdle reports whether the latest ordinary batch in flight has left two layers unused.
func (t *timingTask) isPlannerIdle(e *Engine) bool {
	for _, planned := range slices.Backward(e.inFlight) {
		if !planned.plan.IsTiming() {
			return e.work.undecidedPairCount <= tailPairRatio*int64(e.work.linkCount) && len(planned.plan.Layers)+2 <= t.offeredLayerCount
		}
	}
	return false
}

// planSamples plans stars for the links that lack samples.
func (t *timingTask) planSamples(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	planned, _ := deferred.PlanBatch(t.buildRequest(e, slot))
	return planned, hasYield(&planned, countTargets(&planned), slot, minSampleYield)
}

// planProofs serves requests with stars before the instant. After it a star would need rechecks, so it
// serves only strict requests.
func (t *timingTask) planProofs(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	request, peerCount := t.buildRequest(e, slot), float64(slot.usable.Count())
	if request.Proofs, request.IsStrict = slot.proofs, e.hasInstant(); request.IsStrict {
		request.Proofs = slices.DeleteFunc(slices.Clone(slot.proofs), func(proof plan.Proof) bool { return !proof.Strict })
	}
	hasEnoughSamples := t.getMeanSampleCount(e) > ampleSampleCount
	if count := len(request.Proofs); hasEnoughSamples || 2*count < len(slot.proofs) || float64(count) < minProofYield*peerCount || !canSlowProofs(e) {
		return measurement.Plan{}, false
	}
	planned, servedCount := deferred.PlanBatch(request)
	return planned, hasYield(&planned, servedCount, slot, minProofYield)
}

func (t *timingTask) buildRequest(e *Engine, slot batchSlot) *deferred.Request {
	// The guard sees no hit at a peer that relays without being staged, and counts its roles for longer.
	messageCount := messagesPerDeferredLayer
	if !slot.IsExclusive || e.state.GetTime().Sub(t.lastDepartureAt) < e.record.Settings.AbsenceHorizon {
		messageCount++
	}
	return &deferred.Request{
		Constraints: slot.Constraints, Table: e.state.GetTable(), Usable: slot.usable, EstimateDelay: e.timing.EstimateDelay,
		Samples: &t.samples, InFlight: listTimingPlans(e.inFlight), LayerTime: t.lag.GetLayerTime(),
		MaxLayerCount: max(1, (cmp.Or(t.budget, e.record.Settings.Budget)-1)/messageCount),
	}
}

func (t *timingTask) isFinished(e *Engine) bool {
	now := e.state.GetTime()
	if t.deadline.IsZero() {
		t.deadline = now.Add(now.Sub(e.record.StartedAt) / 2)
		if t.lag.IsWaveLagging() { // an estimation would take seconds to confirm it
			t.requiredSampleCount = usualSampleCount
		}
	}
	if !canDeferMarkers(e) || now.After(t.deadline) {
		return true
	}
	isIdle := len(listTimingPlans(e.inFlight)) == 0
	if isIdle && !t.isDone && !t.lacksSamples(e) {
		t.reviewBounds(e)
	}
	return isIdle && t.isDone
}

// reviewBounds estimates the delays, and either requires more samples or sets isDone.
func (t *timingTask) reviewBounds(e *Engine) {
	if proved, err := e.collectProvedMap(); err == nil && proved.delays.RelativeWidth > 1 { // BuildSnapshot reports an error
		width := proved.delays.RelativeWidth
		if t.requiredSampleCount = usualSampleCount; !t.lacksSamples(e) && width < maxReachableWidth {
			t.requiredSampleCount = min(t.getMeanSampleCount(e)+(width-targetWidth)/widthPerSample, maxSampleCount)
		}
	}
	t.isDone = !t.lacksSamples(e)
}

func (t *timingTask) lacksSamples(e *Engine) bool {
	return !t.isDone && t.getMeanSampleCount(e) < t.requiredSampleCount
}

// getMeanSampleCount returns the deferred samples for each link, with those in flight.
func (t *timingTask) getMeanSampleCount(e *Engine) float64 {
	count := t.samples.SampleCount
	for _, planned := range listTimingPlans(e.inFlight) {
		count += countTargets(&planned)
	}
	return float64(count) / float64(e.state.GetTable().GetCandidateCount())
}

func listTimingPlans(batches []plannedBatch) (plans []measurement.Plan) {
	for _, planned := range batches {
		if planned.plan.IsTiming() {
			plans = append(plans, planned.plan)
		}
	}
	return plans
}

func countTargets(planned *measurement.Plan) (count int) {
	for _, layer := range planned.Layers {
		count += len(layer.Targets)
	}
	return count
}

func hasYield(planned *measurement.Plan, probeCount int, slot batchSlot, minYield float64) bool {
	return float64(probeCount) > minYield*float64(len(planned.Layers)*slot.usable.Count())
}
