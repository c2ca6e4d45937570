package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/deferred"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/plan"
)

// journal/mixed-batches.md has the measurements behind these constants.
const (
	// A map whose half-width is below acceptedWidth times its limit waits for no further sample.
	acceptedWidth = 0.98
	// sampleTolerance is the usual error of a required number of samples for each link.
	sampleTolerance = 0.1
	// A yield is the number of probes for each peer and deferred layer. These are the least for samples
	// in idle time, for samples in place of an ordinary layer, and for proofs in place of an ordinary batch.
	minIdleYield, minReplacingYield, minProofYield = 0.1, 0.35, 0.2
	// Deferred proofs are not clearly faster than ordinary ones that equal maxRequiredYield.
	maxRequiredYield = 0.3
	// A plan takes time for every link, so a rejected mixed one is tried again after mixedRetryInterval batches.
	mixedRetryInterval = 3
	// Passes of timing batches can be slower, which multiplies the expected number of reopened links by up to maxRiskGrowth.
	maxRiskGrowth = 3
	// A layer takes one message of the budget in its burst, one in its window, and one in the next burst.
	messagesPerDeferredLayer = 3
)

// timingTask times links outside the waves of releases until their bounds are predicted to be narrow. It
// uses idle time, passes of proofs and spare sink roles. Only what is still missing at the end delays the map.
type timingTask struct {
	lag     deferred.LagMonitor
	samples deferred.Tally
	// sampleCount is that of the candidate links after the latest result.
	sampleCount int
	// nextMixedBatch is the first batch that may be mixed.
	nextMixedBatch measurement.BatchID
	// lastDepartureAt is when the directory last dropped a peer, which may still relay.
	lastDepartureAt time.Time
	// deadline is zero until the proofs are complete. The map then waits for finalSampleCount samples for each link.
	deadline         time.Time
	finalSampleCount float64
	// isNarrow is true once an estimation has met the limit, and isExhausted once further samples cannot help.
	isNarrow, isExhausted bool
}

// canDeferMarkers is false for small networks, whose waves cause no load, and for protocols whose
// messages cost money or must be known to probers in advance.
func canDeferMarkers(e *Engine) bool {
	settings := &e.record.Settings
	return settings.ExclusiveChannels && settings.RelayModel != delay.RelayPushOrAnnounce &&
		e.state.GetTable().GetCandidateCount() >= delay.MinGradedLinkCount
}

func (t *timingTask) applyEvent(e *Engine, event measurement.Event) {
	switch {
	case event.Calibration != nil && event.Calibration.Ready:
		t.lag.AddJitter(event.Calibration.Jitter)
	case event.Roster != nil && len(event.Roster.Left) > 0:
		t.lastDepartureAt = e.state.GetTime()
	case event.Instant != nil: // a sweep can commit a second one
		t.deadline, t.finalSampleCount, t.isNarrow, t.isExhausted = time.Time{}, 0, false, false
	case event.Result != nil:
		if hasLagged := t.lag.AddResult(event.Result); event.Result.Batch.HasDeferredLayers() {
			t.samples.AddResult(event.Result, hasLagged)
		}
		t.sampleCount = t.samples.CountSamples(e.state.GetTable())
		e.estimator.SetMaxJitter(t.lag.GetMaxJitter())
	}
}

func (t *timingTask) planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	switch {
	case !canDeferMarkers(e):
		return measurement.Plan{}, false
	case slot.idleTime == unlimitedIdleTime:
		if t.isNarrow || t.isExhausted || t.getMeanSampleCount(e) >= t.finalSampleCount {
			return measurement.Plan{}, false
		}
		planned, isUseful := t.planSamples(e, slot, t.finalSampleCount)
		t.isExhausted = !isUseful
		return planned, isUseful
	case hasManyUndecidedPairs(e) && !slices.ContainsFunc(e.inFlight, func(planned plannedBatch) bool { return !planned.plan.IsTiming() }):
		// Only ordinary layers decide those pairs.
	case slot.idleTime > deferred.MinWindow:
		if planned, isUseful := t.planSamples(e, slot, t.lag.GetIdleSampleCount()); isUseful {
			return planned, true
		}
	default:
		if planned, isUseful := t.planProofs(e, slot); isUseful {
			return planned, true
		}
	}
	return t.extendPhasePlan(e, slot)
}

func (t *timingTask) canUseIdleTime(e *Engine) bool {
	return canDeferMarkers(e) && t.getMeanSampleCount(e) < t.lag.GetIdleSampleCount()
}

func hasManyUndecidedPairs(e *Engine) bool {
	return 2*absenceWeight*float64(e.work.undecidedPairCount) > leftoverShare*float64(e.work.linkCount)
}

// planSamples plans a timing batch of stars, unless the links have sampleCount samples on average.
func (t *timingTask) planSamples(e *Engine, slot batchSlot, sampleCount float64) (measurement.Plan, bool) {
	if t.getMeanSampleCount(e) >= sampleCount {
		return measurement.Plan{}, false
	}
	planned, _ := deferred.PlanBatch(t.buildRequest(e, slot))
	return planned, hasYield(&planned, countDeferredTargets(&planned), slot, minIdleYield)
}

// planProofs plans a timing batch in place of an ordinary one, if it serves many requests and either its samples are needed or it is faster.
func (t *timingTask) planProofs(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	sampleCount := t.lag.PredictSampleCount()
	request := t.buildRequest(e, slot)
	proofCount, peerCount := len(request.Proofs), slot.usable.Count()
	if sampleCount == 0 || 2*proofCount < max(len(slot.proofs), peerCount) {
		return measurement.Plan{}, false
	}
	requiredYield := minProofYield
	// The end of a pass depends on its busiest peers, for which an ordinary batch has more layers.
	if !t.lacksSamples(e, sampleCount) || proofCount < 2*peerCount || !canSlowProofs(e) {
		ordinary, _ := slot.planPhase()
		targetCount, layersPerBatch := countTargets(ordinary.Layers), min(2, deferred.MinWindow.Seconds()/request.LayerTime.Seconds())
		requiredYield = max(minProofYield, float64(targetCount)/layersPerBatch/float64(peerCount))
		if requiredYield > maxRequiredYield || proofCount < (len(e.inFlight)+2)*targetCount {
			return measurement.Plan{}, false
		}
	}
	planned, servedCount := deferred.PlanBatch(request)
	return planned, hasYield(&planned, servedCount, slot, requiredYield)
}

// canSlowProofs takes time for every link.
func canSlowProofs(e *Engine) bool {
	return maxRiskGrowth*e.sequencer.forecast.estimateRefreshedRisk(e.sequencer) < e.record.Settings.MaxFalseLinks
}

// extendPhasePlan adds a deferred layer to the plan of the phase, once most links are known.
func (t *timingTask) extendPhasePlan(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	sampleCount := t.lag.PredictSampleCount()
	if !t.lacksSamples(e, sampleCount) || !e.hasInstant() && !e.work.isInTail() {
		return measurement.Plan{}, false
	}
	ordinary, _ := slot.planPhase()
	if len(ordinary.Layers) == 0 || len(ordinary.Layers[0].Sinks) == 0 { // the phase waits for results or for a horizon
		return t.planSamples(e, slot, sampleCount)
	}
	if t.lag.GetLayerTime() > deferred.MinWindow || slot.Batch < t.nextMixedBatch { // the former leaves no quiet time between two waves
		return measurement.Plan{}, false
	}
	planned, minYield := deferred.ExtendPlan(t.buildRequest(e, slot), ordinary), minReplacingYield
	if len(planned.Layers) > len(ordinary.Layers) {
		minYield = minIdleYield
	}
	if !hasYield(&planned, countDeferredTargets(&planned), slot, minYield) {
		t.nextMixedBatch = slot.Batch + mixedRetryInterval
		return measurement.Plan{}, false
	}
	return planned, true
}

// buildRequest serves only strict requests for exclusive proofs, where a star would need rechecks.
func (t *timingTask) buildRequest(e *Engine, slot batchSlot) *deferred.Request {
	// The guard sees no hit at a peer that relays without being staged, and counts its roles for longer.
	messageCount, proofs := messagesPerDeferredLayer, slot.proofs
	if !slot.IsExclusive || e.state.GetTime().Sub(t.lastDepartureAt) < e.record.Settings.AbsenceHorizon {
		messageCount++
	}
	if e.needsExclusiveProofs() {
		proofs = slices.DeleteFunc(slices.Clone(proofs), func(proof plan.Proof) bool { return !proof.Strict })
	}
	var isSuspect func(a, b measurement.PeerIndex) bool
	if slot.IsExclusive && e.state.IsRelayDetected() {
		isSuspect = func(a, b measurement.PeerIndex) bool {
			link := e.state.GetHistory(a, b)
			return link == nil || !link.HasExclusiveTrial()
		}
	}
	return &deferred.Request{
		Constraints: slot.Constraints, Table: e.state.GetTable(), Usable: slot.usable, EstimateDelay: e.timing.EstimateDelay,
		Proofs: proofs, IsStrict: e.needsExclusiveProofs(), IsSuspect: isSuspect,
		Samples: &t.samples, InFlight: listDeferredPlans(e.inFlight), LayerTime: t.lag.GetLayerTime(),
		MaxLayerCount: max(1, (e.planner.budget-1)/messageCount),
	}
}

func (t *timingTask) isFinished(e *Engine) bool {
	now := e.state.GetTime()
	isFirstCall := t.deadline.IsZero()
	if isFirstCall {
		t.deadline = now.Add(now.Sub(e.record.StartedAt) / 2)
	}
	if !canDeferMarkers(e) || now.After(t.deadline) {
		return true
	}
	isIdle := len(listDeferredPlans(e.inFlight)) == 0
	if isFirstCall || isIdle && !t.isNarrow && !t.isExhausted && t.getMeanSampleCount(e) >= t.finalSampleCount {
		t.reviewBounds(e)
	}
	return t.isNarrow || isIdle && t.isExhausted
}

// reviewBounds estimates the delays, and sets finalSampleCount unless they are narrow.
func (t *timingTask) reviewBounds(e *Engine) {
	proved, err := e.collectProvedMap()
	if t.isNarrow = err != nil || proved.delays.HalfWidth <= acceptedWidth*proved.delays.HalfWidthLimit; t.isNarrow { // BuildSnapshot reports an error
		return
	}
	sampleCount := float64(t.sampleCount) / float64(e.state.GetTable().GetCandidateCount())
	requiredCount := max(t.lag.ExtrapolateSampleCount(sampleCount, proved.delays.HalfWidth, proved.delays.HalfWidthLimit), t.lag.PredictSampleCount())
	// A second round would cost more than a further batch in this one.
	t.finalSampleCount, t.isExhausted = requiredCount+sampleTolerance, sampleCount >= requiredCount
}

// lacksSamples ignores a small deficit once sampling has stopped, because each change between kinds of batch costs layers.
func (t *timingTask) lacksSamples(e *Engine, sampleCount float64) bool {
	if count := len(e.inFlight); count == 0 || !e.inFlight[count-1].plan.HasDeferredLayers() {
		sampleCount -= sampleTolerance
	}
	return t.getMeanSampleCount(e) < sampleCount
}

// getMeanSampleCount returns the deferred samples for each link, with those in flight.
func (t *timingTask) getMeanSampleCount(e *Engine) float64 {
	count := t.sampleCount
	for _, planned := range e.inFlight {
		count += countDeferredTargets(&planned.plan)
	}
	return float64(count) / float64(e.state.GetTable().GetCandidateCount())
}

func listDeferredPlans(batches []plannedBatch) (plans []measurement.Plan) {
	for _, planned := range batches {
		if planned.plan.HasDeferredLayers() {
			plans = append(plans, planned.plan)
		}
	}
	return plans
}

func countTargets(layers []measurement.Layer) (count int) {
	for _, layer := range layers {
		count += len(layer.Targets)
	}
	return count
}

func countDeferredTargets(planned *measurement.Plan) int {
	return countTargets(planned.Layers[planned.CountOrdinaryLayers():])
}

func hasYield(planned *measurement.Plan, probeCount int, slot batchSlot, yield float64) bool {
	return float64(probeCount) > yield*float64((len(planned.Layers)-planned.CountOrdinaryLayers())*slot.usable.Count())
}
