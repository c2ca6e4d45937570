package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

// randomlyBlockedShare is the share of the peers that get no role after a batch without progress.
const randomlyBlockedShare = 0.25

// NeedsExclusiveBatches reports whether the current phase needs exclusive proofs.
func (e *Engine) NeedsExclusiveBatches() bool {
	return e.state.RequiresExclusiveProof && (e.state.HasInstant() || e.getWork().assessment.IsDetected())
}

// PlanBatch plans the next batch, or returns false if no batch is useful now.
func (e *Engine) PlanBatch(constraints measurement.Constraints) (measurement.Plan, bool) {
	if e.GetStep() != StepProbe {
		return measurement.Plan{}, false
	}
	usable := e.state.SelectPeers(e.canTakeRole)
	for _, peer := range constraints.Unavailable {
		if usable.Contains(peer) {
			usable.Remove(peer)
		}
	}
	blocked := pairs.NewFullSet(e.state.GetPeerCount())
	blocked.Subtract(usable)
	var layers []measurement.Layer
	if !e.isPhaseComplete() && e.countBatchesWithoutProgress() > 0 {
		layers = e.planLayers(constraints, e.blockRandomPeers(blocked))
	}
	if len(layers) == 0 {
		layers = e.planLayers(constraints, blocked)
	}
	if len(layers) == 0 {
		if slices.ContainsFunc(e.inFlight, func(planned plannedBatch) bool { return planned.isExclusive == constraints.IsExclusive }) {
			return measurement.Plan{}, false
		}
		// A layer of blockers shows which peers respond, and advances the time. In an open
		// batch it also provides a channel that can become exclusive.
		layers = make([]measurement.Layer, 1)
	}
	planned := measurement.Plan{Layers: layers, Origins: e.getWork().assessment.ChooseOrigins(slices.Collect(usable.All()), e.random)}
	e.inFlight = append(e.inFlight, plannedBatch{id: constraints.Batch, plan: planned, isExclusive: constraints.IsExclusive})
	return planned, true
}

// blockRandomPeers returns blocked with further members. The planner is nearly
// deterministic, so it would repeat a layer that has changed nothing.
func (e *Engine) blockRandomPeers(blocked pairs.Set) pairs.Set {
	return e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return blocked.Contains(peer) || e.random.Float64() < randomlyBlockedShare
	})
}

// canTakeRole reports whether peer is expected to work as a source or a sink.
func (e *Engine) canTakeRole(peer measurement.PeerIndex) bool {
	return e.state.GetCondition(peer) == infer.Responsive && !e.state.IsEchoOverdue(peer)
}

func (e *Engine) planLayers(constraints measurement.Constraints, blocked pairs.Set) []measurement.Layer {
	request := plan.Request{Table: e.state.GetTable(), Shape: constraints.Shape, Blocked: blocked, Discover: true}
	for _, planned := range e.inFlight {
		request.InFlight = append(request.InFlight, planned.plan)
		request.EarlyHits = append(request.EarlyHits, planned.earlyHits)
	}
	targetCounts := e.countTargetsInFlight(constraints.IsExclusive)
	requests := e.getWork().requests
	if e.isInstantEarly() && e.isPhaseComplete() {
		requests = e.listRefreshes()
	}
	for _, outstanding := range requests {
		if (constraints.IsExclusive || !outstanding.needsExclusiveBatch) && targetCounts[normalizeProbe(outstanding.Probe)] < outstanding.probeCount &&
			!blocked.Contains(outstanding.Source) && !blocked.Contains(outstanding.Sink) {
			request.Proofs = append(request.Proofs, outstanding.Proof)
		}
	}
	return e.planner.PlanLayers(&request)
}

func (e *Engine) countTargetsInFlight(exclusiveOnly bool) map[[2]measurement.PeerIndex]int {
	counts := make(map[[2]measurement.PeerIndex]int)
	for _, planned := range e.inFlight {
		if exclusiveOnly && !planned.isExclusive {
			continue
		}
		for _, layer := range planned.plan.Layers {
			for _, target := range layer.Targets {
				counts[normalizeProbe(target)]++
			}
		}
	}
	return counts
}

func normalizeProbe(probe measurement.Probe) [2]measurement.PeerIndex {
	return [2]measurement.PeerIndex{min(probe.Source, probe.Sink), max(probe.Source, probe.Sink)}
}
