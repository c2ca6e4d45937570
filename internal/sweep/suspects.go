package sweep

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
)

const (
	// doubtfulLinkChance is the assumed chance that a doubtful candidate is a link.
	doubtfulLinkChance = 0.25
	// minLinkChance is the chance of being a link below which a suspect gets no probe of its own.
	minLinkChance = 0.3
	// priorTargetCount is the weight, in probes, of the pass rate of all peers in that of one.
	priorTargetCount = 3.0
)

// suspectTracker estimates which suspects are links. A suspect is a candidate that lacks its first proof
// and has passed only in open batches, so it may be a path through a hidden relay.
// Refuting it as a target costs a sink role. Planned as an undecided pair, it shares a role with
// many others, and no longer keeps its ends apart.
type suspectTracker struct {
	// targets holds the suspects among the targets of the result that is being applied.
	targets []suspectTarget
	total   passCount
	peers   []passCount
	// missed holds the suspects whose deferred marker has not hit its sink. No other marker can have preceded it.
	missed map[*infer.History]bool
}

type suspectTarget struct {
	*infer.History
	isDeferred bool
}

// passCount counts the exclusive probes of suspects, and those that hit.
type passCount struct{ targetCount, hitCount float64 }

func (c passCount) estimateRate(priorRate float64) float64 {
	return (c.hitCount + priorTargetCount*priorRate) / (c.targetCount + priorTargetCount)
}

// recordTargets must precede the batch's result in state, and recordOutcomes must follow it.
func (t *suspectTracker) recordTargets(state *infer.State, batch *measurement.Batch) {
	if t.targets = t.targets[:0]; batch.Members == nil || state.HasInstant() {
		return
	}
	for _, layer := range batch.Layers {
		for _, target := range layer.Targets {
			if target.Source < 0 || int(target.Source) >= state.GetPeerCount() {
				continue
			}
			if link := state.GetHistory(target.Source, target.Sink); link != nil && link.IsOpen() && !link.HasExclusiveTrial() {
				t.targets = append(t.targets, suspectTarget{link, layer.IsDeferred})
			}
		}
	}
}

func (t *suspectTracker) recordOutcomes(state *infer.State) {
	if t.peers = append(t.peers, make([]passCount, state.GetPeerCount()-len(t.peers))...); t.missed == nil {
		t.missed = make(map[*infer.History]bool)
	}
	for _, link := range t.targets {
		isHit := link.HasExclusiveTrial()
		if !isHit && link.isDeferred {
			t.missed[link.History] = true
		}
		for _, count := range [...]*passCount{&t.total, &t.peers[link.A], &t.peers[link.B]} {
			if count.targetCount++; isHit {
				count.hitCount++
			}
		}
	}
}

// hasLowPassRate reports whether most suspects at one end of suspect have failed their probes.
func (t *suspectTracker) hasLowPassRate(suspect *infer.History) bool {
	rate := t.total.estimateRate(1)
	return int(suspect.B) < len(t.peers) && min(t.peers[suspect.A].estimateRate(rate), t.peers[suspect.B].estimateRate(rate)) < minLinkChance
}

// isDoubtful reports whether the pair of a request for a first proof is probably no link.
func (e *Engine) isDoubtful(r *request) bool {
	if r.isIndirect || r.suspect == nil {
		return r.isIndirect
	}
	return e.timing.IsOverdue(r.Probe) || e.planner.suspects.missed[r.suspect] ||
		e.planner.suspects.hasLowPassRate(r.suspect) || e.state.IsRelayDetected() && r.suspect.IsReopened()
}

// estimateFalseCandidates returns the expected number of unfinished candidates that are no links.
func (e *Engine) estimateFalseCandidates() (count float64) {
	for index := range e.work.requests {
		if r := &e.work.requests[index]; r.isFirstProof && e.work.awaited.Contains(r.Source) && e.work.awaited.Contains(r.Sink) && e.isDoubtful(r) {
			count += 1 - doubtfulLinkChance
		}
	}
	return count
}
