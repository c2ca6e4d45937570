package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/plan"
)

// This file finds what each candidate link needs in a sweep with channel pairs.
const (
	// retestPassCount replaces infer.ScreenedPassCount for a pair that has failed before.
	retestPassCount = 12
	// maxControlAttemptCount limits the pairs that one link can use.
	maxControlAttemptCount = 6
	// After promptAttemptCount attempts, a voided pass is repeated only every voidedRetryDelay. A vanished peer stays a member for an expiry.
	promptAttemptCount, voidedRetryDelay = 2, 20 * time.Second
	// Among dense relays, denseAttemptCount replaces maxControlAttemptCount, and denseEarlyAttemptCount of them precede the instant.
	denseAttemptCount, denseEarlyAttemptCount = 12, 2
	// maxReplayCount limits the replays of a link whose transits differ. Each gives two paths another chance to agree.
	maxReplayCount = 3
	// gapProofWeight lets the links of a joiner start first, because it must be the sink of each.
	gapProofWeight = 4
)

// surveyPairedLink is surveyLink for an open pair, once the proofs must be exclusive.
func (s *linkSurvey) surveyPairedLink(link *infer.History) (isFinished bool) {
	status := s.predictStatus(link)
	if status == infer.Unproved {
		s.unprovedCount++
	}
	hasFirstProof := s.state.FindExclusiveProof(s.proofs)
	switch stage := s.sequencer.stage; {
	case s.isStray(link) && s.hasInstant() && (link.IsReturnDoubtful() || s.isUnexplainedHit(link)):
		s.notProvedTwiceCount++
		return s.surveyControlPass(link, false, true)
	case s.isStray(link):
		s.notProvedTwiceCount++
		s.requests = append(s.requests, request{Proof: plan.Proof{Probe: getProbe(link)}, probeCount: 1, isIndirect: true})
		return false
	case s.hasInstant():
		return s.surveyFilledProof(link, hasFirstProof)
	case stage == measurement.StageControl && !hasFirstProof && s.pairs.gapPeers.Contains(link.A) != s.pairs.gapPeers.Contains(link.B):
		return s.surveyScreening(link, false)
	case stage == measurement.StageControl:
		return s.surveyControlPass(link, hasFirstProof, false)
	case !link.HasExclusiveTrial():
		s.addRequest(s.newFirstProofRequest(link))
		return false
	case stage == measurement.StageScreen:
		return s.surveyScreening(link, hasFirstProof)
	default: // a vanished peer with undecided pairs voids most proofs, so they are left to the screening
		return status != infer.Unproved
	}
}

// isStray reports whether an absent pair has passed again since the screening began. Where non-expiring relays carry
// markers, each batch adds such pairs, so no stage waits for them. They are planned as undecided pairs, until a refresh.
func (s *linkSurvey) isStray(link *infer.History) bool {
	stage := s.sequencer.stage
	return link.IsReopened() && stage != measurement.StageDiscover && stage != measurement.StageRefresh && link.HasStartedAfter(s.pairs.screeningStart) &&
		s.pairs.screeningStart > 0
}

// isUnexplainedHit reports whether link is a hit of the census that a control probe can still show to be a new link, and no relay without the fills.
func (s *linkSurvey) isUnexplainedHit(link *infer.History) bool {
	return s.pairs.census.IsHit(getProbe(link)) && !link.HasFailed() && !link.HasDirectControlPass()
}

func (s *linkSurvey) surveyScreening(link *infer.History, hasFirstProof bool) (isFinished bool) {
	missingCount := infer.ScreenedPassCount - link.CountVariedPasses()
	if link.HasFailed() {
		missingCount += retestPassCount - infer.ScreenedPassCount
	}
	if s.pairs.isRefreshed && s.densityTask.areRelaysDense() && !link.HasStartedAfter(s.pairs.refreshStart) {
		missingCount = 0
	}
	if missingCount <= 0 && hasFirstProof {
		return true
	}
	missingCount = max(1, missingCount)
	needed := request{Proof: newReversedProof(link, false), probeCount: uint8(missingCount), needsExclusiveBatch: true}
	needed.Weight = float32(missingCount)
	if !hasFirstProof && int(link.B) >= s.pairs.firstPeerCount && s.isAwaited(needed.Probe) {
		needed.Weight *= firstProofWeight
		s.joinerLinkCount++
	}
	s.requests = append(s.requests, needed)
	if s.isAwaited(needed.Probe) {
		s.unfinishedCount += missingCount
	}
	return false
}

// surveyControlPass requests a probe on a control channel, unless link has passed on one whose replay is still to come.
// A probe at a sink with a gap has no echo, so such a link needs its first proof from another channel.
func (s *linkSurvey) surveyControlPass(link *infer.History, hasFirstProof, isOptional bool) (isFinished bool) {
	p, probe := s.pairs, getProbe(link)
	needsStrictProof := !s.hasInstant() && !p.gapPeers.Contains(link.A) && !p.gapPeers.Contains(link.B) && s.lacksProofSinceOutage(link)
	for id := range s.state.ControlPasses(link, s.proofs) {
		if p.AwaitsReplay(id) && !needsStrictProof {
			if s.hasInstant() {
				s.addNeededPair(id)
				s.countUnfinished(probe)
			}
			return !s.hasInstant()
		}
	}
	attemptCount, hasGapSource, hasGapSink := p.CountAttempts(probe), p.gapPeers.Contains(link.A), p.gapPeers.Contains(link.B)
	attemptLimit := maxControlAttemptCount
	if s.densityTask.areRelaysDense() { // other markers overtake a slow link in most full layers, so its retries follow the pass
		if attemptLimit = denseAttemptCount; !s.hasInstant() && hasFirstProof && !hasGapSource && !hasGapSink {
			attemptLimit = denseEarlyAttemptCount
		}
	}
	switch {
	case attemptCount >= attemptLimit, hasGapSource && hasGapSink, (hasGapSource || hasGapSink) && !hasFirstProof:
		return false
	case s.missing.Contains(link.A) || s.missing.Contains(link.B), attemptCount >= promptAttemptCount && hasFirstProof && !needsStrictProof && s.hasRecentVoidedPass(link):
		s.countUnfinished(probe)
		return false
	case !s.canTakeRole(link.A) || !s.canTakeRole(link.B) || p.unavailable.Contains(link.A) || p.unavailable.Contains(link.B):
		return false
	case p.vanished.canCarry(probe):
		if s.countUnfinished(probe); s.isAwaited(probe) && !isOptional {
			s.voidedCount++
		}
		return false
	}
	proof := s.newControlProof(link)
	proof.Strict, proof.HasFailed = proof.Strict || needsStrictProof, attemptCount > 0
	if hasGapSource || hasGapSink {
		if proof.Probe, proof.Direction, proof.Strict = probe, plan.DirectionRequired, true; hasGapSource {
			proof.Source, proof.Sink = link.B, link.A
		}
		proof.Weight *= gapProofWeight
	}
	s.addRequest(request{Proof: proof, probeCount: 1, needsExclusiveBatch: true, needsControlChannel: true, isOptional: isOptional})
	return false
}

// lacksProofSinceOutage reports whether an end of link may have been offline since the latest strict proof in s.proofs. A snapshot cannot cite that one.
func (s *linkSurvey) lacksProofSinceOutage(link *infer.History) bool {
	var provedAt time.Time
	for _, proof := range s.proofs {
		if proof.IsStrict() && proof.IsExclusive() {
			provedAt = proof.GetReleaseTime()
		}
	}
	return s.state.WasInterrupted(link.A, provedAt, s.state.GetTime()) || s.state.WasInterrupted(link.B, provedAt, s.state.GetTime())
}

// hasRecentVoidedPass reports whether the latest pass of link on a control channel had one holder, is not in s.proofs,
// and is younger than voidedRetryDelay.
func (s *linkSurvey) hasRecentVoidedPass(link *infer.History) bool {
	releasedAt, exists := link.FindSoleControlPass()
	return exists && s.state.GetTime().Sub(releasedAt) < voidedRetryDelay &&
		!slices.ContainsFunc(s.proofs, func(proof infer.Proof) bool { return proof.GetReleaseTime().Equal(releasedAt) })
}

// newControlProof leaves the direction of a star to the planner. Few links between hubs fit into a layer, so they start first.
func (s *linkSurvey) newControlProof(link *infer.History) plan.Proof {
	table, loadLimit := s.state.GetTable(), s.sequencer.starLoadLimit
	degreeA, degreeB := float64(len(table.GetNeighbors(link.A))), float64(len(table.GetNeighbors(link.B)))
	proof := newReversedProof(link, loadLimit == 0 || max(degreeA, degreeB) <= loadLimit)
	proof.Weight = s.surveyor.weighSecondProof(link)
	switch {
	case !proof.Strict:
		proof.Direction, proof.Weight = plan.DirectionAny, proof.Weight*float32(starProofWeight*max(1, min(degreeA, degreeB)/loadLimit))
	case loadLimit > 0:
		proof.Weight *= strictProofWeight
	}
	return proof
}

// surveyFilledProof leaves out a link without a first proof, which cannot be published.
func (s *linkSurvey) surveyFilledProof(link *infer.History, hasFirstProof bool) (isFinished bool) {
	probe := getProbe(link)
	if s.pairs.transits.IsMismatch(probe) && s.pairs.transits.CountReplays(probe) < maxReplayCount {
		s.notProvedTwiceCount++
		return s.surveyControlPass(link, hasFirstProof, true)
	}
	if s.state.GetProofStatus(link) == infer.ProvedTwice {
		if isFinished = s.state.IsConfirmed(link); !isFinished && s.isAwaited(probe) {
			s.unconfirmedCount++
		}
		return isFinished
	}
	s.notProvedTwiceCount++
	if !hasFirstProof {
		return false
	}
	// A strict probe that has met a second sink is repeated, because its rechecks would need another horizon.
	if second, exists := s.state.FindFilledProof(s.proofs); exists && (second.IsStrict() || s.sequencer.starLoadLimit > 0) {
		if s.state.SummarizeProofs(s.proofs) == infer.ProvedTwice || s.state.CanRecheckProofs(link, s.usable) {
			s.countUnfinished(probe)
			s.recheckLinks = append(s.recheckLinks, link)
			return false
		}
		if !s.state.HasFirstProof(s.proofs) { // no further pair can help
			return false
		}
	}
	return s.surveyControlPass(link, true, false)
}

func (w *linkWork) addNeededPair(id measurement.PairID) {
	if w.neededPairs == nil {
		w.neededPairs = map[measurement.PairID]bool{}
	}
	w.neededPairs[id] = true
}
