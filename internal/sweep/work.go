package sweep

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/infer/hidden"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

// request asks for probeCount probes of one pair, each in a different batch.
type request struct {
	plan.Proof
	probeCount int
	// needsExclusiveBatch is true if a probe in an open batch would add nothing.
	needsExclusiveBatch bool
}

// work is a survey of what remains to be done in the current phase.
type work struct {
	assessment *hidden.Assessment
	requests   []request
	// verified holds the links that are proved twice and have all required passes.
	verified []*infer.History
	// undecidedPairCount, linkCount and unfinishedCount cover the awaited peers: those
	// of the core that can be measured, or that are missing and may come back.
	undecidedPairCount         int64
	linkCount, unfinishedCount int
	// remainingProbeCount is the number of probes that the unfinished links need.
	remainingProbeCount               int
	provedOnceCount, provedTwiceCount int
	// credit grows with every useful probe.
	credit int
	// awaitsMissingPeer and awaitsFollowUp mark work that is never left over.
	awaitsMissingPeer, awaitsFollowUp bool
}

// surveyor fills a work.
type surveyor struct {
	work
	state *infer.State
	// usable holds the peers whose undecided pairs will probably be decided.
	awaited, missing, usable pairs.Set
	// refutedCounts holds each peer's former links that still need a follow-up.
	refutedCounts []int
	proofs        []infer.Proof
}

func (e *Engine) getWork() *work {
	if e.work == nil {
		e.work = e.surveyWork()
		e.trend.recordWork(e.work, e.state.GetBatchCount())
		e.stall.recordWork(e.work, &e.state)
	}
	return e.work
}

func (e *Engine) surveyWork() *work {
	state, table := &e.state, e.state.GetTable()
	s := surveyor{state: state, refutedCounts: make([]int, state.GetPeerCount())}
	s.assessment = hidden.Assess(state)
	if s.assessment.GetRequiredFirstStatus() == infer.ProvedExclusively && state.WithdrawOpenInstant() {
		e.stall = stallDetector{}
	}
	s.missing = state.SelectPeers(func(peer measurement.PeerIndex) bool { return state.GetCondition(peer) == infer.Missing })
	s.awaited = state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return int(peer) < e.corePeerCount && state.IsMeasurable(peer)
	})
	s.usable = state.SelectPeers(func(peer measurement.PeerIndex) bool { return e.canTakeRole(peer) && state.IsMember(peer) })
	s.undecidedPairCount = table.CountUndecidedPairs(state.SelectPeers(func(peer measurement.PeerIndex) bool { return !s.awaited.Contains(peer) }))
	for peer := range s.missing.Common(s.awaited) {
		s.awaitsMissingPeer = s.awaitsMissingPeer || table.GetUndecided(peer).CountCommon(s.awaited) > 0
	}
	s.surveyPairs()
	return &s.work
}

func (s *surveyor) surveyPairs() {
	openCount := 0
	for history := range s.state.Histories() {
		if !history.IsOpen() {
			s.surveyRefutedPair(history)
			continue
		}
		openCount++
		status := s.state.GetProofStatus(history)
		if status != infer.Unproved {
			s.provedOnceCount++
		}
		if status == infer.ProvedTwice {
			s.provedTwiceCount++
		}
		switch {
		case history.IsReopened() && !s.canPublishReopened(history):
			s.requestRetests(history, status)
		case !s.state.HasInstant():
			s.surveyFirstProof(history, status)
		case !s.assessment.IsSuspect(history):
			s.surveySecondProof(history, status)
		}
	}
	if openCount < s.state.GetTable().GetCandidateCount() {
		s.surveyHints()
	}
}

// canPublishReopened reports whether a link that opened during the sweep has a first proof.
func (s *surveyor) canPublishReopened(link *infer.History) bool {
	s.proofs = s.state.AppendProofs(s.proofs[:0], link)
	return s.hasFirstProof() && !s.assessment.IsSuspect(link)
}

func (s *surveyor) hasFirstProof() bool {
	return len(s.proofs) > 0 && s.proofs[0].IsBefore(s.state.GetInstant())
}

// predictStatus returns the status that link will probably reach without a further probe,
// and leaves the proofs behind it in s.proofs.
func (s *surveyor) predictStatus(link *infer.History) infer.ProofStatus {
	s.proofs = s.state.AppendExpectedProofs(s.proofs[:0], link, s.usable)
	return s.state.SummarizeProofs(s.proofs)
}

// requestRetests tests a reopened pair for what it reveals about hidden relays.
func (s *surveyor) requestRetests(link *infer.History, status infer.ProofStatus) {
	proof := plan.Proof{Probe: getProbe(link), Strict: true}
	if missingCount := s.countMissingPasses(link); missingCount > 0 {
		s.addRequest(request{Proof: proof, probeCount: min(missingCount, max(1, link.GetPassCount()))}) // most fail at once
	} else if s.state.RequiresExclusiveProof && status < infer.ProvedExclusively {
		s.addRequest(request{Proof: proof, probeCount: 1, needsExclusiveBatch: link.GetPassCount() > 1})
	}
}

// surveyHints requests a probe of each link of the previous map that has had none.
func (s *surveyor) surveyHints() {
	for hint := range s.state.Hints() {
		s.addRequest(request{Proof: plan.Proof{Probe: hint}, probeCount: 1})
		if !s.state.HasInstant() {
			s.countLink(hint)
			s.countUnfinished(hint, 1)
		}
	}
}

func (s *surveyor) surveyFirstProof(link *infer.History, status infer.ProofStatus) {
	probe := getProbe(link)
	s.countLink(probe)
	requiredStatus, missingCount := s.assessment.GetRequiredFirstStatus(), s.assessment.CountMissingFirstPasses(link)
	if status >= requiredStatus && missingCount == 0 {
		if s.isAwaited(probe) {
			s.credit++
		}
		return
	}
	s.countUnfinished(probe, max(1, missingCount))
	if missingCount > 0 {
		s.addRequest(request{Proof: plan.Proof{Probe: probe}, probeCount: missingCount})
	} else if status = s.predictStatus(link); status < requiredStatus {
		s.addRequest(request{Proof: plan.Proof{Probe: probe}, probeCount: 1, needsExclusiveBatch: status != infer.Unproved})
	}
}

func (s *surveyor) surveySecondProof(link *infer.History, status infer.ProofStatus) {
	s.countLink(getProbe(link))
	missingCount := s.countMissingPasses(link)
	s.credit += s.assessment.GetRequiredPassCount(link) - missingCount
	if status == infer.ProvedTwice {
		s.surveyProvedLink(link, missingCount)
		return
	}
	if status = s.predictStatus(link); !s.hasFirstProof() {
		return
	}
	s.countUnfinished(getProbe(link), max(1, missingCount))
	if status != infer.ProvedTwice {
		missingCount = max(1, missingCount)
	}
	// A probe that met a new link would meet it again in the same direction.
	reference, latest := s.proofs[0], s.proofs[len(s.proofs)-1]
	if latest.IsAfter(s.state.GetInstant()) && !latest.IsStrict() {
		reference = latest
	}
	s.addRequest(request{
		Proof: plan.Proof{
			Probe: measurement.Probe{Source: reference.Sink, Sink: reference.Source}, Strict: true, Direction: plan.DirectionPreferred,
		},
		probeCount: missingCount, needsExclusiveBatch: s.state.RequiresExclusiveProof,
	})
}

func (s *surveyor) surveyProvedLink(link *infer.History, missingPassCount int) {
	if missingPassCount == 0 {
		s.verified = append(s.verified, link)
		s.credit++
		return
	}
	s.countUnfinished(getProbe(link), missingPassCount)
	s.addRequest(request{Proof: plan.Proof{Probe: link.GetReversedProbe(), Direction: plan.DirectionPreferred}, probeCount: missingPassCount})
}

func (s *surveyor) surveyRefutedPair(refuted *infer.History) {
	probe, followUpCount := getProbe(refuted), s.assessment.CountFollowUps(refuted)
	if followUpCount == 0 || !s.isAwaited(probe) {
		return
	}
	s.addRequest(request{Proof: plan.Proof{Probe: probe, Strict: true}, probeCount: followUpCount})
	if s.state.RequiresExclusiveProof || s.assessment.IsDetected() || !s.state.HasInstant() {
		return
	}
	for _, peer := range [2]measurement.PeerIndex{refuted.A, refuted.B} {
		s.refutedCounts[peer]++
		isCluster := s.refutedCounts[peer] >= 2 && s.refutedCounts[peer]*clusterDegreeRatio > len(s.state.GetTable().GetNeighbors(peer))
		s.awaitsFollowUp = s.awaitsFollowUp || isCluster || hidden.IsChurnRare(s.state)
	}
}

func (s *surveyor) countMissingPasses(link *infer.History) int {
	return max(0, s.assessment.GetRequiredPassCount(link)-link.GetPassCount())
}

func (s *surveyor) addRequest(added request) {
	if added.probeCount > 0 {
		s.requests = append(s.requests, added)
	}
}

func (s *surveyor) isAwaited(probe measurement.Probe) bool {
	return s.awaited.Contains(probe.Source) && s.awaited.Contains(probe.Sink)
}

func (s *surveyor) countLink(probe measurement.Probe) {
	if s.isAwaited(probe) {
		s.linkCount++
	}
}

func (s *surveyor) countUnfinished(probe measurement.Probe, probeCount int) {
	if s.isAwaited(probe) {
		s.unfinishedCount++
		s.remainingProbeCount += probeCount
		s.awaitsMissingPeer = s.awaitsMissingPeer || s.missing.Contains(probe.Source) || s.missing.Contains(probe.Sink)
	}
}

func getProbe(link *infer.History) measurement.Probe {
	return measurement.Probe{Source: link.A, Sink: link.B}
}
