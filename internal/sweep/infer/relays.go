package infer

import (
	"slices"
	"sort"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
)

const (
	// smallNetworkLinkCount is the size below which about ten links change in a sweep.
	smallNetworkLinkCount = 10000
	// Churn does not explain the failed pairs of a peer if they are at least
	// minFailedPairCount, and more than one for every failedPairDegreeRatio of its links.
	minFailedPairCount    = 3
	failedPairDegreeRatio = 8
	// A detection also needs a chance below falseDetectionChance that churn gives any peer as
	// many. Failures count as churn up to maxUsualClosureRate, 1 an hour.
	falseDetectionChance = 0.001
	maxUsualClosureRate  = 1.0 / 3600
)

// relaySigns counts the pairs of one peer that suggest an adjacent hidden relay.
type relaySigns struct {
	intermittentCount int
	// failedCount is the number of pairs that passed only in open batches and then failed.
	failedCount int
}

// IsRelayDetected reports whether the sweep has had evidence of a hidden relay.
// docs/hidden-relays.md states the criteria.
func (s *State) IsRelayDetected() bool { return s.isRelayDetected }

// IsChurnRare reports whether the network is so small that hardly any link opens or
// closes during a sweep. A single irregular pair is then significant.
func (s *State) IsChurnRare() bool { return s.openPairCount < smallNetworkLinkCount }

// GetRequiredFirstStatus returns the status that each link needs before the instant. If
// it is too low, a relay could supply the first proof of a link that opens later.
func (s *State) GetRequiredFirstStatus() ProofStatus {
	if s.isRelayDetected && s.settings.ExclusiveChannels {
		return ProvedExclusively
	}
	return ProvedOnce
}

// CountFollowUps returns the number of further probes of a refuted pair that would tell
// a closed link, which does not pass again, from a path through a hidden relay.
func (s *State) CountFollowUps(refuted *History) int {
	if s.isRelayDetected || len(refuted.failedRuns) == 0 || s.IsIntermittent(refuted, true) {
		return 0
	}
	return max(0, ClosedAbsenceCount-int(refuted.absenceCount))
}

// CountPassesSinceFailure returns History.GetPassCount of the pair a-b, and whether an absence has ever followed one of its passes.
func (s *State) CountPassesSinceFailure(a, b measurement.PeerIndex) (count int, hasFailed bool) {
	if history := s.GetHistory(a, b); history != nil {
		return history.GetPassCount(), len(history.failedRuns) > 0
	}
	return 0, false
}

// detectRelays sets isRelayDetected, and withdraws an instant whose first proofs no longer suffice.
// It disregards the batches whose failures a retraction or a joiner can still explain.
func (s *State) detectRelays() {
	if s.isRelayDetected {
		return
	}
	settledCount := sort.Search(len(s.batches)-len(s.pending), func(number int) bool { return s.now.Sub(s.batches[number].releasedAt) < carrier.JoinLag })
	s.isRelayDetected = s.hasRelaySigns(settledCount) || s.haveMostPairsFailed() || s.SelectPeers(s.WasUnreachable).Count() > 0
	s.isRelaySuspected = !s.isRelayDetected && s.hasRelaySigns(len(s.batches))
	if s.GetRequiredFirstStatus() == ProvedExclusively && !s.usesPairs() {
		s.setInstant(time.Time{})
	}
}

// haveMostPairsFailed covers heavy peer churn, where some joiner can explain each single open pass. Neither
// joiners nor closures explain that most pairs of a large network passed in open batches and failed in exclusive ones.
func (s *State) haveMostPairsFailed() bool {
	count := 0
	for history := range s.failedPairs {
		if first := &history.failedRuns[0]; first.refutedBy.isExclusive() && !first.hasExclusivePass() {
			count++
		}
	}
	return count > max(s.openPairCount, smallNetworkLinkCount/10)
}

func (s *State) hasRelaySigns(batchCount int) bool {
	for peer, signs := range s.countRelaySigns(batchCount) {
		// One intermittent pair alone can be a link that opened and closed within seconds.
		if signs.intermittentCount >= 2 || signs.intermittentCount == 1 && s.IsChurnRare() || s.hasImprobableFailures(peer, signs.failedCount) {
			return true
		}
	}
	return false
}

// countRelaySigns returns the signs in the first batchCount batches, for each peer that has any.
func (s *State) countRelaySigns(batchCount int) map[measurement.PeerIndex]relaySigns {
	counts := make(map[measurement.PeerIndex]relaySigns)
	for history := range s.failedPairs {
		isIntermittent := s.isIntermittent(history, passFilter{strictOnly: !s.isRelayDetected, batchCount: batchCount})
		hasFailed := slices.ContainsFunc(history.failedRuns, func(failed failedRun) bool {
			return failed.refutedBy.number < batchCount && s.hasUnexplainedPass(&failed.run, passFilter{batchCount: batchCount})
		})
		for _, peer := range [2]measurement.PeerIndex{history.A, history.B} {
			signs := counts[peer]
			if isIntermittent {
				signs.intermittentCount++
			}
			if hasFailed {
				signs.failedCount++
			}
			counts[peer] = signs
		}
	}
	return counts
}

func (s *State) exceedsChurn(peer measurement.PeerIndex, failedPairCount int) bool {
	return failedPairCount >= minFailedPairCount && failedPairCount*failedPairDegreeRatio > s.peers[peer].openPairCount
}

// hasImprobableFailures compares the failed pairs of peer with the closure rate of all other links.
func (s *State) hasImprobableFailures(peer measurement.PeerIndex, failedPairCount int) bool {
	if !s.exceedsChurn(peer, failedPairCount) {
		return false
	}
	closureRate := min(float64(1+len(s.failedPairs)-failedPairCount)/max(s.linkSeconds, 1), maxUsualClosureRate)
	meanCount := closureRate * s.now.Sub(s.batches[0].releasedAt).Seconds() * float64(s.peers[peer].openPairCount+failedPairCount)
	return s.isImprobable(failedPairCount, meanCount)
}

// hasImprobableChanges compares the pairs of peer that have opened and closed with those of all other peers.
// With channel pairs they are expected, because non-expiring relays carry the other exclusive batches.
func (s *State) hasImprobableChanges(peer measurement.PeerIndex, pairCount, totalCount int) bool {
	share := float64(s.peers[peer].openPairCount+pairCount) / float64(s.openPairCount+totalCount)
	return !s.settings.ReusedChannels && s.exceedsChurn(peer, pairCount) && s.isImprobable(pairCount, share*float64(totalCount-pairCount))
}

// isImprobable reports whether hardly any sweep has a peer with pairCount pairs of a kind of which each expects meanCount.
func (s *State) isImprobable(pairCount int, meanCount float64) bool {
	chance := float64(len(s.peers))
	for count := range pairCount { // meanCount^n/n! bounds the chance of n or more
		chance *= meanCount / float64(count+1)
	}
	return chance < falseDetectionChance
}
