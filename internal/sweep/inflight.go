package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
)

// reportedHitShare is the share of a batch's targets that must have an early hit before the others count as missed.
const reportedHitShare = 0.9

// plannedBatch is a batch without a result.
type plannedBatch struct {
	id          measurement.BatchID
	plan        measurement.Plan
	earlyHits   []measurement.Probe
	isExclusive bool
	// precedesInstant is true if the batch was released before the instant, and so gives no second proof.
	precedesInstant bool
}

// AddEarlyHits passes on to the planner hits of a batch that has no result yet. They are
// never evidence, so they may be incomplete or repeated. An unknown id is ignored.
func (e *Engine) AddEarlyHits(id measurement.BatchID, hits []measurement.Probe) {
	for index := range e.inFlight {
		if planned := &e.inFlight[index]; planned.id == id && !planned.plan.MapsHiddenPeers {
			planned.earlyHits = append(planned.earlyHits, hits...)
		}
	}
}

// AbandonBatch tells the engine that a planned batch will have no result.
func (e *Engine) AbandonBatch(id measurement.BatchID) {
	e.inFlight = slices.DeleteFunc(e.inFlight, func(planned plannedBatch) bool { return planned.id == id })
	if e.pairs != nil && e.pairs.AbandonBatch(id) {
		e.work, e.sequencer.needsFullSurvey = nil, true
	}
}

// removeBatchesUpTo takes the ID of a result. Results are in order.
func (e *Engine) removeBatchesUpTo(id measurement.BatchID) {
	e.inFlight = slices.DeleteFunc(e.inFlight, func(planned plannedBatch) bool { return planned.id <= id })
}

// markBatchesBeforeInstant assumes that all batches in flight but the latest have been released.
func (e *Engine) markBatchesBeforeInstant() {
	for index := range len(e.inFlight) - 1 {
		e.inFlight[index].precedesInstant = true
	}
}

// pendingProbes holds the targets in flight that can give the proofs of the phase, under their lower ends.
type pendingProbes [][]pendingProbe

type pendingProbe struct {
	higherEnd measurement.PeerIndex
	// hasFailed is true if the early hits show that the probe will be no proof.
	hasFailed bool
}

func (e *Engine) indexPendingProbes() pendingProbes {
	pending := make(pendingProbes, e.state.GetPeerCount())
	for index, planned := range e.inFlight {
		if (planned.isExclusive || !e.needsExclusiveProofs()) && (!planned.precedesInstant || !e.hasInstant()) {
			pending.addBatch(&planned, index+2 < len(e.inFlight), e.hasInstant())
		}
	}
	return pending
}

// addBatch leaves out deferred stars if strictOnly. hasSpread is true if the hits are probably complete.
func (p pendingProbes) addBatch(planned *plannedBatch, hasSpread, strictOnly bool) {
	isFailure, sinkCounts := planned.findFailures(len(p), hasSpread), make([]int, len(p))
	for _, layer := range planned.plan.Layers {
		clear(sinkCounts)
		for _, target := range layer.Targets {
			sinkCounts[target.Source]++
		}
		for _, target := range layer.Targets {
			if ends := target.Normalize(); !strictOnly || !layer.IsDeferred || sinkCounts[target.Source] == 1 {
				hasFailed := !layer.IsDeferred && isFailure(target, strictOnly && sinkCounts[target.Source] == 1)
				p[ends[0]] = append(p[ends[0]], pendingProbe{ends[1], hasFailed})
			}
		}
	}
}

// findFailures returns a test of whether the marker of a target has missed its sink or, if isStrict, has hit another.
func (b *plannedBatch) findFailures(peerCount int, hasSpread bool) func(target measurement.Probe, isStrict bool) bool {
	// straySinks holds, for each source, the sinks of its hits, and in the end only those without a target.
	straySinks, missed, targetCount := make([][]measurement.PeerIndex, peerCount), make(map[measurement.Probe]bool), 0
	for _, hit := range b.earlyHits {
		if hit.Source >= 0 && int(hit.Source) < peerCount {
			straySinks[hit.Source] = append(straySinks[hit.Source], hit.Sink)
		}
	}
	for _, layer := range b.plan.Layers[:min(len(b.earlyHits), 1)*b.plan.CountOrdinaryLayers()] {
		targetCount += len(layer.Targets)
		for _, target := range layer.Targets {
			if !slices.Contains(straySinks[target.Source], target.Sink) {
				missed[target] = true
			}
			straySinks[target.Source] = slices.DeleteFunc(straySinks[target.Source], func(sink measurement.PeerIndex) bool { return sink == target.Sink })
		}
	}
	hasSpread = hasSpread || float64(len(missed)) <= (1-reportedHitShare)*float64(targetCount)
	return func(target measurement.Probe, isStrict bool) bool {
		return hasSpread && missed[target] || isStrict && len(straySinks[target.Source]) > 0
	}
}

// countProbes returns the number of pending probes of link that can succeed, and whether another has failed.
func (p pendingProbes) countProbes(link measurement.Probe) (count int, hasFailed bool) {
	ends := link.Normalize()
	for _, probe := range p[ends[0]] {
		switch {
		case probe.higherEnd != ends[1]:
		case probe.hasFailed:
			hasFailed = true
		default:
			count++
		}
	}
	return count, hasFailed
}
