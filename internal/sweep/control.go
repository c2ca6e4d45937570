package sweep

import (
	"cmp"
	"math"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

// A keeper relays on a reused channel only if it has lost or never had the fill, and on a control channel only if it has
// kept its pool since before the fills. None that has joined or restarted does both, however often, so each proved link must
// also pass a probe on a control channel. Other keepers do relay those probes, which are therefore no input of inference.

const (
	// A pair is refuted by maxMissCount probes whose sink kept its decoy, and is given up after maxAttemptCount probes.
	maxMissCount    = 3
	maxAttemptCount = 12
	// The probes of a pair are strict after starAttemptCount attempts.
	starAttemptCount = 2
	// The test ends after maxIdleResultCount consecutive results in which no target was probed.
	maxIdleResultCount = 12
	// maxRefutedSampleCount limits the samples among the pairs that the engine has refuted.
	maxRefutedSampleCount = 8192
	// priorPassCount allows for a sample that is too small to show a keeper.
	priorPassCount = 0.25
)

// controlOutcome holds what the control batches have shown of one pair.
type controlOutcome struct {
	attemptCount, missCount int
	hasPassed               bool
}

func (o controlOutcome) isRefuted() bool { return !o.hasPassed && o.missCount >= maxMissCount }

// controlTest probes pairs on control channels, after the last batch of the engine.
type controlTest struct {
	// links holds the links with two proofs that the baselines permit. samples holds pairs without a link that the baselines
	// allow or that a relay has probably carried. Only those with a keeper between them pass. Both are nil until the test has started.
	links, samples []measurement.Probe
	outcomes       map[[2]measurement.PeerIndex]controlOutcome
	// members is that of the latest result.
	members         *measurement.Membership
	idleResultCount int
	// isSkipped is true once the driver has no control channel.
	isSkipped bool
	inFlight  []plannedBatch
	planner   plan.Planner
}

func (t *controlTest) getOutcome(pair measurement.Probe) controlOutcome {
	return t.outcomes[normalizeProbe(pair)]
}

// selectPairs starts the test, unless it has started.
func (t *controlTest) selectPairs(e *Engine, b *baseline) {
	if t.links != nil {
		return
	}
	t.links, b = []measurement.Probe{}, cmp.Or(b.omitFirstBaseline(), b)
	for _, link := range listCandidates(&e.state) {
		if e.state.GetProofStatus(link) == infer.ProvedTwice && b.allowsPair(link.A, link.B) {
			t.links = append(t.links, getProbe(link))
		}
	}
	sampled, _ := b.sampleAllowedPairs(e)
	refuted := e.state.ListRefutedPairs()
	for index := 0; index < len(refuted); index += 1 + len(refuted)/maxRefutedSampleCount {
		sampled = append(sampled, refuted[index])
	}
	isSampled := map[[2]measurement.PeerIndex]bool{}
	for _, pair := range sampled {
		if key := normalizeProbe(pair); !isSampled[key] {
			isSampled[key], t.samples = true, append(t.samples, pair)
		}
	}
	t.planner, _ = plan.New(e.record.Settings.Planner, e.random.Uint64()) // New has validated the settings
}

// listPendingPairs returns the pairs that need a further probe, and whose ends are listed members.
func (t *controlTest) listPendingPairs(e *Engine) []measurement.Probe {
	if t.isSkipped || t.idleResultCount >= maxIdleResultCount {
		return nil
	}
	canRelay := func(peer measurement.PeerIndex) bool { return e.isListedPeer(peer) && t.members.Contains(peer) }
	return slices.DeleteFunc(slices.Concat(t.links, t.samples), func(pair measurement.Probe) bool {
		outcome := t.getOutcome(pair)
		return outcome.hasPassed || outcome.isRefuted() || outcome.attemptCount >= maxAttemptCount || !canRelay(pair.Source) || !canRelay(pair.Sink)
	})
}

// estimateKeeperShare returns the share of the hidden relays that keep channels, which is 1 without a tested sample.
func (t *controlTest) estimateKeeperShare() float64 {
	passCount, expectedCount := priorPassCount, priorPassCount
	for _, pair := range t.samples {
		if outcome := t.getOutcome(pair); outcome.hasPassed {
			passCount, expectedCount = passCount+1, expectedCount+falseLinkShare
		} else if outcome.isRefuted() {
			expectedCount += falseLinkShare
		}
	}
	return min(1, passCount/expectedCount)
}

// countUnconfirmedLinks counts the links between listed peers that have neither passed nor been refuted.
func (t *controlTest) countUnconfirmedLinks(e *Engine) (count int) {
	for _, link := range t.links {
		if t.isUnconfirmed(e, link) {
			count++
		}
	}
	return count
}

func (t *controlTest) isMostlyUnconfirmed(e *Engine) bool {
	return 2*t.countUnconfirmedLinks(e) > len(t.links)
}

func (t *controlTest) isUnconfirmed(e *Engine, link measurement.Probe) bool {
	outcome := t.getOutcome(link)
	return !outcome.hasPassed && !outcome.isRefuted() && e.isListedPeer(link.Source) && e.isListedPeer(link.Sink)
}

func (t *controlTest) planBatch(e *Engine, constraints measurement.Constraints) (measurement.Plan, bool) {
	usable := e.state.SelectPeers(func(peer measurement.PeerIndex) bool { return e.isListedPeer(peer) && e.state.HasEchoed(peer) })
	usable.Subtract(pairs.NewSet(e.state.GetPeerCount(), constraints.Unavailable...))
	request := &plan.Request{
		Table: e.state.GetTable(), Constraints: constraints, Budget: e.planner.budget, Timing: &e.timing, Blocked: usable.GetComplement(e.state.GetPeerCount()),
	}
	inFlightCounts := map[[2]measurement.PeerIndex]int{}
	for _, planned := range t.inFlight {
		for _, layer := range planned.plan.Layers {
			for _, target := range layer.Targets {
				inFlightCounts[normalizeProbe(target)]++
			}
		}
	}
	for _, pair := range t.listPendingPairs(e) {
		outcome, inFlightCount, maxInFlightCount := t.getOutcome(pair), inFlightCounts[normalizeProbe(pair)], 1
		if outcome.missCount > 0 || e.state.GetPairState(pair.Source, pair.Sink) != pairs.Candidate { // it will probably need all probes that refute it
			maxInFlightCount = maxMissCount - outcome.missCount
		}
		if count := outcome.attemptCount + inFlightCount; inFlightCount < maxInFlightCount && usable.Contains(pair.Source) && usable.Contains(pair.Sink) {
			proof := plan.Proof{Probe: pair, Strict: count >= starAttemptCount, HasFailed: count > 0}
			if count > 0 { // a keeper's marker can arrive first at one end
				proof.Direction = plan.DirectionPreferred
			}
			if count%2 == 1 {
				proof.Source, proof.Sink = pair.Sink, pair.Source
			}
			request.Proofs = append(request.Proofs, proof)
		}
	}
	planned := measurement.Plan{Layers: t.planner.PlanLayers(request), Origins: e.chooseOrigins(slices.Collect(usable.All())), IsControl: true}
	if len(planned.Layers) == 0 {
		if len(t.inFlight) > 0 {
			return measurement.Plan{}, false
		}
		planned.Layers = make([]measurement.Layer, 1) // its result shows the members, and counts toward maxIdleResultCount
	}
	t.inFlight = append(t.inFlight, plannedBatch{id: constraints.Batch, plan: planned})
	return planned, true
}

// applyResult requires a valid result.
func (t *controlTest) applyResult(table *pairs.Table, result *measurement.Result) {
	t.inFlight = slices.DeleteFunc(t.inFlight, func(planned plannedBatch) bool { return planned.id <= result.Batch.ID })
	if t.outcomes == nil {
		t.outcomes = map[[2]measurement.PeerIndex]controlOutcome{}
	}
	t.members, t.idleResultCount = result.Batch.Members, t.idleResultCount+1
	held, echoed := make([]measurement.LayerMask, result.Batch.PeerCount), make([]measurement.LayerMask, result.Batch.PeerCount)
	for _, observation := range result.Observations {
		for _, record := range observation.Peers {
			held[record.Peer] |= record.Held
			echoed[record.Peer] |= record.Echoed
		}
	}
	for index, layer := range result.Batch.Layers {
		holders := listHolders(result, index)
		for _, target := range layer.Targets {
			outcome := t.getOutcome(target)
			hasArrived := slices.Contains(holders[target.Source], target.Sink)
			if _, isUnconfirmed := slices.BinarySearch(result.Batch.Unconfirmed, target.Source); !hasArrived && !isUnconfirmed &&
				echoed[target.Source].Contains(index) && held[target.Sink].Contains(index) {
				outcome.missCount++
			}
			outcome.hasPassed = outcome.hasPassed || hasArrived && !slices.ContainsFunc(holders[target.Source], func(holder measurement.PeerIndex) bool {
				return holder != target.Sink && table.GetState(holder, target.Sink) == pairs.Candidate
			})
			outcome.attemptCount++
			t.outcomes[normalizeProbe(target)], t.idleResultCount = outcome, 0
		}
	}
}

// listHolders returns, by source, the peers that have echoed its marker in one layer of result. They can be repeated.
func listHolders(result *measurement.Result, layerIndex int) map[measurement.PeerIndex][]measurement.PeerIndex {
	holders := map[measurement.PeerIndex][]measurement.PeerIndex{}
	for _, observation := range result.Observations {
		for _, hit := range observation.Hits {
			if int(hit.Layer) == layerIndex && hit.Peer != hit.Source {
				holders[hit.Source] = append(holders[hit.Source], hit.Peer)
			}
		}
	}
	return holders
}

// NeedsControlBatches reports whether the proofs are complete, and the next batches must use control channels.
func (s *Supervisor) NeedsControlBatches() bool {
	if s.baseline == nil || s.Engine.GetStep() != StepPublish || s.checkAssumptions() != nil {
		return false
	}
	if s.needsControl == nil {
		s.control.selectPairs(s.Engine, s.baseline)
		s.needsControl = new(len(s.control.listPendingPairs(s.Engine)) > 0)
	}
	return *s.needsControl
}

// SkipControlBatches tells s that no control channel is left.
func (s *Supervisor) SkipControlBatches() { s.control.isSkipped, s.needsControl = true, nil }

// GetStep is Engine.GetStep, but delays the publication until the control batches are complete.
func (s *Supervisor) GetStep() Step {
	if s.NeedsControlBatches() {
		return StepProbe
	}
	return s.Engine.GetStep()
}

// GetProgress is Engine.GetProgress, in which the control batches count as second proofs.
func (s *Supervisor) GetProgress() measurement.Progress {
	progress := s.Engine.GetProgress()
	if progress.Phase == PhasePublish && s.NeedsControlBatches() {
		progress.Phase, progress.RemainingSeconds = PhaseProveAgain, math.Ceil(resultDelay.Seconds())
	}
	return progress
}

// PlanBatch is Engine.PlanBatch, and also plans the control batches.
func (s *Supervisor) PlanBatch(constraints measurement.Constraints) (measurement.Plan, bool) {
	switch {
	case !constraints.IsControl:
		return s.Engine.PlanBatch(constraints)
	case s.NeedsControlBatches():
		return s.control.planBatch(s.Engine, constraints)
	}
	return measurement.Plan{}, false
}

// AbandonBatch is Engine.AbandonBatch, and also takes a control batch.
func (s *Supervisor) AbandonBatch(id measurement.BatchID) {
	s.Engine.AbandonBatch(id)
	s.control.inFlight = slices.DeleteFunc(s.control.inFlight, func(planned plannedBatch) bool { return planned.id == id })
}
