package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

const (
	// randomlyBlockedShare is the share of the peers that get no role after a batch without progress.
	randomlyBlockedShare = 0.25
	// originShare is the share of a region's peers at which a release is injected.
	originShare = 0.3
)

// NeedsExclusiveBatches reports whether the current phase needs exclusive proofs.
func (e *Engine) NeedsExclusiveBatches() bool {
	return e.state.RequiresExclusiveProof && (e.state.HasInstant() || e.state.IsRelayDetected())
}

// PlanBatch plans the next batch, or returns false if no batch is useful now.
func (e *Engine) PlanBatch(constraints measurement.Constraints) (measurement.Plan, bool) {
	e.updatePhase()
	if e.exclusiveIn = constraints.ExclusiveIn; !e.state.HasInstant() {
		e.phase = e.chooseNextPhase()
	}
	// An open batch would delay the first exclusive one.
	isExclusiveImminent := e.NeedsExclusiveBatches() && e.exclusiveIn > 0 && e.exclusiveIn <= instantLeadTime
	if e.GetStep() != StepProbe || isExclusiveImminent {
		return measurement.Plan{}, false
	}
	usable := e.state.SelectPeers(e.canTakeRole)
	for _, peer := range constraints.Unavailable {
		if usable.Contains(peer) {
			usable.Remove(peer)
		}
	}
	blocked := usable.GetComplement(e.state.GetPeerCount())
	var layers []measurement.Layer
	if e.phase != phaseRefresh && e.phase != phaseRemeasure && e.countBatchesWithoutProgress() > 0 {
		layers = e.planLayers(constraints, e.blockRandomPeers(blocked))
	}
	if len(layers) == 0 {
		layers = e.planLayers(constraints, blocked)
	}
	if len(layers) == 0 {
		awaitsHorizon := e.phase == phaseSecondProofs && e.work.countUnconfirmed() > 0
		if !awaitsHorizon && slices.ContainsFunc(e.inFlight, func(planned plannedBatch) bool { return planned.isExclusive == constraints.IsExclusive }) {
			return measurement.Plan{}, false
		}
		// A layer of blockers shows which peers respond, advances the time, and carries the
		// queries of horizons. In an open batch it also provides a channel that can become exclusive.
		layers = make([]measurement.Layer, 1)
	}
	planned := measurement.Plan{Layers: layers, Origins: e.chooseOrigins(slices.Collect(usable.All()))}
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
	request := plan.Request{
		Table: e.state.GetTable(), Timing: &e.timing, Blocked: blocked, Discover: true,
		Shape: constraints.Shape, SinkRoleLimits: constraints.SinkRoleLimits, NonSinks: constraints.NonSinks,
	}
	for _, planned := range e.inFlight {
		request.InFlight = append(request.InFlight, planned.plan)
		request.EarlyHits = append(request.EarlyHits, planned.earlyHits)
	}
	targetCounts := e.countTargetsInFlight(constraints.IsExclusive)
	requests := e.work.requests
	if e.phase == phaseRefresh {
		requests = slices.Concat(requests, e.listRefreshes())
	} else if e.phase == phaseRemeasure {
		requests = e.remeasurement.listRequests(e.state.RequiresExclusiveProof)
	}
	for _, outstanding := range requests {
		if (constraints.IsExclusive || !outstanding.needsExclusiveBatch) && targetCounts[normalizeProbe(outstanding.Probe)] < int(outstanding.probeCount) &&
			!blocked.Contains(outstanding.Source) && !blocked.Contains(outstanding.Sink) {
			request.Proofs = append(request.Proofs, outstanding.Proof)
		}
	}
	if e.stars.allowStars(request.Proofs, e.state.GetPeerCount()) > 0 {
		e.stars.lastBatch = constraints.Batch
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

// chooseOrigins returns the peers of usable, which it reorders, at which to inject a
// release. A hidden relay copies the neighbor that the release reaches it through, and
// releases from a single region vary that neighbor the most.
func (e *Engine) chooseOrigins(usable []measurement.PeerIndex) []measurement.PeerIndex {
	if len(usable) == 0 {
		return nil
	}
	entries, regions := e.state.GetRoster().Peers, make([]string, len(usable))
	for index, peer := range usable {
		regions[index] = entries[peer].Region
	}
	if e.random.IntN(2) == 0 { // a small region then has the same chance as a large one
		slices.Sort(regions)
		regions = slices.Compact(regions)
	}
	region := regions[e.random.IntN(len(regions))]
	regional := slices.DeleteFunc(usable, func(peer measurement.PeerIndex) bool { return entries[peer].Region != region })
	e.random.Shuffle(len(regional), func(i, j int) { regional[i], regional[j] = regional[j], regional[i] })
	return slices.Sorted(slices.Values(regional[:max(1, int(originShare*float64(len(regional))))]))
}
