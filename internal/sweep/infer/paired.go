package infer

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// This file has the rule of channel pairs: a second proof is on a filled channel, and the link has passed
// on the control channel of the same pair. No hidden relay can carry both.

// ScreenedPassCount is the number of passes with varied origins after which a pair counts as screened. A hidden
// relay with more than two neighbors rarely copies the same one each time.
const ScreenedPassCount = 5

// usesPairs reports whether second proofs need a channel pair.
func (s *State) usesPairs() bool { return s.tracker.UsesPairs }

// GetPairUse returns the channel of the proof's batch. Its Pair is 0 for a channel of no pair.
func (p Proof) GetPairUse() measurement.PairUse { return p.getBatch().pairUse }

// addStagedPasses records the markers that sinks with a gap in a control channel have held. Such a sink
// relays nothing, so it is no holder for any other probe. A marker that another sink has echoed may have come through that one.
func (s *State) addStagedPasses(result *measurement.Result, outcomes []*layerOutcome) {
	for _, observation := range result.Observations {
		for _, held := range observation.StagedHits {
			if int(held.Layer) >= len(outcomes) || checkPeerIndexes(len(s.peers), []measurement.PeerIndex{held.Source, held.Peer}) != nil {
				continue
			}
			outcome, link := outcomes[held.Layer], s.GetHistory(held.Source, held.Peer)
			isEchoed := slices.ContainsFunc(outcome.markers, func(echoed *marker) bool { return echoed.source == held.Source })
			if link == nil || !link.IsOpen() || isEchoed || !outcome.layer.batch.pairUse.IsControl || !outcome.sources.Contains(held.Source) || !outcome.sinks.Contains(held.Peer) {
				continue
			}
			staged := &marker{source: held.Source, holders: []measurement.PeerIndex{held.Peer}}
			s.stagedPasses[link] = append(s.stagedPasses[link], trial{layer: outcome.layer, marker: staged, source: held.Source, sink: held.Peer, isSoleHolder: true})
			s.changes.addHistory(link)
		}
	}
}

// ControlPasses iterates over the pairs on whose control channel link has passed. proofs holds its proofs.
func (s *State) ControlPasses(link *History, proofs []Proof) iter.Seq[measurement.PairID] {
	return func(yield func(measurement.PairID) bool) {
		for _, proof := range proofs {
			if use := proof.GetPairUse(); use.IsControl && !yield(use.Pair) {
				return
			}
		}
		rule := absenceRule{confirmedOnly: true}
		for index := range s.stagedPasses[link] {
			pass := &s.stagedPasses[link][index]
			isInRun := link.IsOpen() && pass.layer.batch.number >= link.current.getFirstBatch().number
			isDirect := isInRun && !s.hasCarrierPath(pass, rule) && (!link.IsReopened() || !s.hasAdjacentCarrier(pass, rule))
			if isDirect && !yield(pass.layer.batch.pairUse.Pair) {
				return
			}
		}
	}
}

// excludesRelays reports whether no single hidden relay can have carried second and the probes that it needs
// among earlier, which holds the link's earlier proofs.
func (s *State) excludesRelays(earlier []Proof, second Proof) bool {
	if !s.usesPairs() {
		return s.hasRequiredChannel(second)
	}
	use := second.GetPairUse()
	if use.Pair == 0 || use.IsControl {
		return false
	}
	for id := range s.ControlPasses(s.GetHistory(second.Source, second.Sink), earlier) {
		if id == use.Pair {
			return true
		}
	}
	return false
}

// FindExclusiveProof reports whether one of proofs is exclusive, and precedes the instant if there is one.
func (s *State) FindExclusiveProof(proofs []Proof) bool {
	return slices.ContainsFunc(proofs, func(proof Proof) bool { return proof.IsExclusive() && (!s.HasInstant() || proof.IsBefore(s.instant)) })
}

// FindFilledProof returns the latest of proofs that follows the instant and excludes relays, a strict one if possible.
func (s *State) FindFilledProof(proofs []Proof) (found Proof, exists bool) {
	for index, proof := range proofs {
		if proof.IsAfter(s.instant) && s.excludesRelays(proofs[:index], proof) && (!exists || !found.IsStrict()) {
			found, exists = proof, true
		}
	}
	return found, exists
}

// CountVariedPasses returns the number of passes with varied origins since the pair's latest absence verdict.
func (h *History) CountVariedPasses() int { return countVariedPasses(h.current.trials) }

func countVariedPasses(trials []trial) (count int) {
	for index := range trials {
		if trials[index].isDirect && trials[index].layer.batch.hasVariedOrigins {
			count++
		}
	}
	return count
}

// Screening states which probes a pair has passed besides those on channel pairs.
type Screening struct {
	// IsComplete is true after ScreenedPassCount passes with varied origins.
	IsComplete bool
	// PrecedesFills is true after an exclusive pass before the fill of the first pair that has had a batch. A relay that has carried it has the fills.
	PrecedesFills bool
}

// GetScreening returns that of an open pair.
func (s *State) GetScreening(link *History) Screening { return s.classifyRun(&link.current) }

func (s *State) classifyRun(passes *run) Screening {
	precedesFills := func(pass trial) bool {
		return pass.layer.batch.isExclusive() && pass.layer.batch.releasedAt.Before(s.firstFilledAt)
	}
	return Screening{IsComplete: countVariedPasses(passes.trials) >= ScreenedPassCount, PrecedesFills: slices.ContainsFunc(passes.trials, precedesFills)}
}

// ControlFailures iterates, in a fixed order, over the pairs that have passed on a control channel and were then
// shown absent, with their Screening until then.
func (s *State) ControlFailures() iter.Seq2[measurement.Probe, Screening] {
	return func(yield func(measurement.Probe, Screening) bool) {
		for history := range s.Histories() {
			for _, failed := range history.failedRuns {
				hasPassed := slices.ContainsFunc(slices.Concat(failed.trials, s.stagedPasses[history]), func(pass trial) bool {
					return pass.layer.batch.pairUse.IsControl && failed.hasStartedBy(pass.layer.batch) && pass.layer.batch.number < failed.refutedBy.number
				})
				if hasPassed && !yield(measurement.Probe{Source: history.A, Sink: history.B}, s.classifyRun(&failed.run)) {
					return
				}
			}
		}
	}
}

// HasStartedAfter reports whether an open pair's first trial since its latest absence verdict follows batchCount results.
func (h *History) HasStartedAfter(batchCount int) bool {
	return h.current.getFirstBatch().number >= batchCount
}

// HasFailed reports whether an absence verdict has ever followed a pass of the pair.
func (h *History) HasFailed() bool { return len(h.failedRuns) > 0 }

func (b *batch) isFilled() bool { return b.pairUse.Pair != 0 && !b.pairUse.IsControl }

func (h *History) countControlRefutations() (count int) {
	for index := range h.failedRuns {
		if h.failedRuns[index].refutedBy.pairUse.IsControl {
			count++
		}
	}
	return count
}

// IsReturnDoubtful reports whether an open pair has failed on a control channel once, and has since passed only on other
// channels. A further control probe tells a link that has returned from a relay without the fills.
func (h *History) IsReturnDoubtful() bool {
	return h.countControlRefutations() == 1 && !h.current.hasControlPass()
}

func (r *run) hasControlPass() bool {
	return slices.ContainsFunc(r.trials, func(pass trial) bool { return pass.layer.batch.pairUse.IsControl })
}

// CountFreshPaths returns the number of pairs that a relay without the fills is known to carry.
func (s *State) CountFreshPaths() (count int) {
	for history := range s.failedPairs {
		if history.hasFreshPath() {
			count++
		}
	}
	return count
}

// hasFreshPath reports whether the pair has failed on control channels twice, and has passed in between.
func (h *History) hasFreshPath() bool { return h.countControlRefutations() > 1 }

// ListUnstablePairs returns, in a fixed order, the pairs that have changed twice between an absence and an exclusive proof.
// A non-expiring relay that copies different neighbors causes that, and a link seldom does.
func (s *State) ListUnstablePairs() (unstable []measurement.Probe) {
	hasExclusiveProof := func(passes *run) bool {
		return slices.ContainsFunc(passes.trials, func(tested trial) bool { return tested.layer.batch.isExclusive() && s.isProof(&tested, nil) })
	}
	for history := range s.failedPairs {
		if slices.ContainsFunc(history.failedRuns, func(failed failedRun) bool {
			return hasExclusiveProof(&failed.run) && (failed.isReopened || hasExclusiveProof(&history.current))
		}) {
			unstable = append(unstable, measurement.Probe{Source: history.A, Sink: history.B})
		}
	}
	slices.SortFunc(unstable, func(a, b measurement.Probe) int { return int(cmp.Or(a.Source-b.Source, a.Sink-b.Sink)) })
	return unstable
}

// countTrustedPasses returns the passes with varied origins after which a pair is observed as a link. That is
// ScreenedPassCount, or 0 unless most candidates have had time for the screening.
func (s *State) countTrustedPasses() int {
	if !s.usesPairs() {
		return 0
	}
	screenedCount := 0
	for history := range s.Histories() {
		if history.CountVariedPasses() >= ScreenedPassCount {
			screenedCount++
		}
	}
	if 2*screenedCount < s.openPairCount {
		return 0
	}
	return ScreenedPassCount
}

// FindSoleControlPass returns the release time of the pair's latest trial on a control channel, if its sink was the marker's only holder.
func (h *History) FindSoleControlPass() (releasedAt time.Time, exists bool) {
	for _, pass := range slices.Backward(h.current.trials) {
		if pass.layer.batch.pairUse.IsControl {
			return pass.layer.batch.releasedAt, pass.isSoleHolder
		}
	}
	return time.Time{}, false
}

// HasDirectControlPass reports whether the pair has passed on a control channel since its latest absence verdict.
func (h *History) HasDirectControlPass() bool {
	return slices.ContainsFunc(h.current.trials, func(pass trial) bool { return pass.isDirect && pass.layer.batch.pairUse.IsControl })
}

// SumControlSeconds returns the time for which all open pairs together have been observed since their first trials on a control channel.
func (s *State) SumControlSeconds() (seconds float64) {
	for history := range s.Histories() {
		trials := history.current.trials
		if index := slices.IndexFunc(trials, func(pass trial) bool { return pass.layer.batch.pairUse.IsControl }); index >= 0 {
			seconds += history.GetLatestTrialTime().Sub(trials[index].layer.batch.releasedAt).Seconds()
		}
	}
	return seconds
}

// FilledOnlyPasses iterates, in a fixed order, over the candidates that a control probe has refuted and that
// have since passed on a filled channel, with their Screening until then. A relay without the fills carries them.
func (s *State) FilledOnlyPasses() iter.Seq2[measurement.Probe, Screening] {
	isFilled := func(pass trial) bool { return pass.layer.batch.isFilled() }
	return func(yield func(measurement.Probe, Screening) bool) {
		for history := range s.Histories() {
			for index, failed := range history.failedRuns {
				later := slices.Clone(history.current.trials)
				for _, other := range history.failedRuns[index+1:] {
					later = append(later, other.trials...)
				}
				if history.excess != nil {
					later = append(later, history.excess.trials...)
				}
				isFresh := failed.refutedBy.pairUse.IsControl && slices.ContainsFunc(later, isFilled)
				if isFresh && !yield(measurement.Probe{Source: history.A, Sink: history.B}, s.classifyRun(&failed.run)) {
					return
				}
			}
		}
	}
}
