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
	// Noisy timing delays the map until these shares of the links have one and two deferred samples.
	onceSampledShare, twiceSampledShare = 0.97, 0.8
	// Passes of timing batches can take twice as long on each side of the instant. That multiplies
	// the expected number of reopened links by less than maxRiskGrowth.
	maxRiskGrowth = 6
	// A layer takes one message of the budget in its burst, one in its window, and one in the next burst.
	messagesPerDeferredLayer = 3
)

// timingTask times links outside the waves of releases, if those delay the echoes. Its probes are
// proofs, so it takes over the bulk of each pass of proofs. Only what is still missing at the end delays the map.
type timingTask struct {
	lag     deferred.LagMonitor
	samples deferred.Tally
	budget  int
	// deadline is zero until the proofs are complete. isOverdue is true while the map then waits for more samples.
	deadline  time.Time
	isOverdue bool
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
		if jitter := event.Calibration.Jitter; event.Calibration.Ready {
			t.lag.Jitter = jitter
			e.estimator.SetQuietJitter(jitter)
		}
	case event.Result != nil:
		if hasLagged := t.lag.AddResult(event.Result); event.Result.Batch.IsTiming() {
			t.samples.AddResult(event.Result, hasLagged)
		}
	}
}

func (t *timingTask) planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	isFree := slot.idleTime > deferred.MinWindow && len(slot.proofs) < slot.usable.Count()/10
	switch {
	case !canDeferMarkers(e):
	case slot.idleTime == unlimitedIdleTime:
		if t.isOverdue && !t.hasEnoughSamples(e) {
			planned, isUseful := t.planSamples(e, slot)
			t.isOverdue = isUseful
			return planned, isUseful
		}
	case !t.lag.IsWaveLagging():
	case isFree:
		return t.planSamples(e, slot)
	case maxRiskGrowth*e.sequencer.forecast.estimateRefreshedRisk(e.sequencer) < e.record.Settings.MaxFalseLinks:
		return t.planProofs(e, slot)
	}
	return measurement.Plan{}, false
}

// planSamples plans stars for the links that lack samples.
func (t *timingTask) planSamples(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	planned, _ := deferred.PlanBatch(t.buildRequest(e, slot))
	return planned, hasYield(&planned, countTargets(&planned), slot, minSampleYield)
}

// planProofs serves requests with stars before the instant. After it a star would need rechecks, so it serves only strict ones.
func (t *timingTask) planProofs(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	request := t.buildRequest(e, slot)
	if request.Proofs, request.IsStrict = slot.proofs, e.hasInstant(); request.IsStrict {
		request.Proofs = slices.DeleteFunc(slices.Clone(slot.proofs), func(proof plan.Proof) bool { return !proof.Strict })
	}
	if count := len(request.Proofs); 2*count < len(slot.proofs) || float64(count) < minProofYield*float64(slot.usable.Count()) {
		return measurement.Plan{}, false
	}
	planned, servedCount := deferred.PlanBatch(request)
	return planned, hasYield(&planned, servedCount, slot, minProofYield)
}

func (t *timingTask) buildRequest(e *Engine, slot batchSlot) *deferred.Request {
	messageCount := messagesPerDeferredLayer
	if !slot.IsExclusive { // the guard sees no hit at hidden peers, and counts their roles in one more burst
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
		t.isOverdue = canDeferMarkers(e) && !t.hasEnoughSamples(e) && t.isTimingNoisy(e)
	}
	return now.After(t.deadline) || (!t.isOverdue || t.hasEnoughSamples(e)) && len(listTimingPlans(e.inFlight)) == 0
}

// isTimingNoisy relies on the lag if most samples exist. The rest then takes about as long as an estimation.
func (t *timingTask) isTimingNoisy(e *Engine) bool {
	if t.lag.IsWaveLagging() && 2*t.samples.OnceCount > e.state.GetTable().GetCandidateCount() {
		return true
	}
	proved, err := e.collectProvedMap() // BuildSnapshot reports an error
	return err == nil && proved.delays.IsNoisy
}

// hasEnoughSamples counts the probes in flight as samples. First samples are planned before second ones.
func (t *timingTask) hasEnoughSamples(e *Engine) bool {
	count := t.samples.OnceCount + t.samples.TwiceCount
	for _, planned := range listTimingPlans(e.inFlight) {
		count += countTargets(&planned)
	}
	return float64(count) >= (onceSampledShare+twiceSampledShare)*float64(e.state.GetTable().GetCandidateCount())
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
