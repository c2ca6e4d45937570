package infer

import (
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
)

// Churn does not explain more closures than closureAllowance plus maxClosureRate, 20 an
// hour, for each second between two probes of a link.
const (
	closureAllowance = 20
	maxClosureRate   = 20.0 / 3600
)

// controlRoundCount is the number of exclusive results after which control probes are requested.
const controlRoundCount = 8

// requestControlProbes makes refuted pairs undecided in the table, about one for each peer, so
// that the planner tests them in exclusive batches. Their relays must no longer carry markers.
func (s *State) requestControlProbes(applied *batch) {
	if !s.isRelayDetected || !applied.isExclusive() || s.HasInstant() || s.controlRound == controlRoundCount {
		return
	}
	s.controlRound++
	stride := 1 + len(s.failedPairs)/len(s.peers)
	for history := range s.failedPairs {
		isUsable := s.IsMember(history.A) && s.IsMember(history.B) && s.GetCondition(history.A) == carrier.Responsive && s.GetCondition(history.B) == carrier.Responsive
		if isUsable && (int(history.A)+s.controlRound)%stride == 0 {
			s.requestAbsence(history.A, history.B)
		}
	}
}

// CheckExclusion returns an error if a peer that is no member has relayed an exclusive
// batch, as its echo or the pairs around it show.
func (s *State) CheckExclusion() error { return s.exclusionError }

// CheckClosures returns an error if so many proved links have closed that the sweep may be the cause.
func (s *State) CheckClosures() error { return s.closureError }

// checkFailedPairs sets closureError and exclusionError from the confirmed refutations.
func (s *State) checkFailedPairs() {
	if s.exclusiveBatchCount == 0 || s.closureError != nil || s.exclusionError != nil {
		return
	}
	closureCount, intermittentCount, intermittentCounts := 0, 0, make([]int, len(s.peers))
	for history := range s.failedPairs {
		if s.isClosure(&history.failedRuns[0]) {
			closureCount++
		}
		if s.isIntermittentWithExclusivePass(history) {
			intermittentCount++
			intermittentCounts[history.A]++
			intermittentCounts[history.B]++
		}
	}
	if limit := closureAllowance + maxClosureRate*s.linkSeconds; float64(closureCount) > limit {
		s.closureError = fmt.Errorf("%d proved links have closed, where churn explains at most %.0f", closureCount, limit)
	}
	for peer, count := range intermittentCounts {
		if s.hasImprobableChanges(measurement.PeerIndex(peer), count, intermittentCount) {
			s.exclusionError = fmt.Errorf("%d pairs of peer %q passed only some probes in exclusive batches, so a hidden relay has kept a channel that should have expired",
				count, s.GetRoster().Peers[peer].ID)
		}
	}
}

func (s *State) isRefutationConfirmed(failed *failedRun) bool {
	return failed.refutedBy.number < len(s.batches)-len(s.pending)
}

// isClosure reports whether the first run of a pair was that of a link, and not of a relay.
func (s *State) isClosure(first *failedRun) bool {
	return s.isRefutationConfirmed(first) && !first.isReopened && first.hasExclusivePass()
}

// isIntermittentWithExclusivePass reports whether the pair has changed between passing and
// absent at least twice, and has had an exclusive pass that no unaccounted peer explains.
func (s *State) isIntermittentWithExclusivePass(history *History) bool {
	changeCount, hasPass := 0, false
	addRun := func(passes *run) {
		if passes.isReopened {
			changeCount++
		}
		hasPass = hasPass || passes.hasExclusiveTrial && slices.ContainsFunc(passes.trials, func(pass trial) bool {
			return pass.layer.batch.isExclusive() && pass.isSoleHolder && s.isProof(&pass, nil) && !s.hasAdjacentCarrier(&pass, absenceRule{})
		})
	}
	for index := range history.failedRuns {
		failed := &history.failedRuns[index]
		if addRun(&failed.run); !s.isRefutationConfirmed(failed) {
			return hasPass && changeCount >= 2
		}
		changeCount++
	}
	addRun(&history.current)
	return hasPass && changeCount >= 2
}
