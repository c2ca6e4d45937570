package sweep

import (
	"math"
	"slices"
	"time"
)

// This file has the stages before the instant that need no channel pair.

const (
	// instantLeadTime is the time before the first exclusive release at which the instant is
	// due. A link that closes and reopens between its proofs can be false, so it is not earlier.
	instantLeadTime = 1200 * time.Millisecond
	// resultDelay is the usual time from a plan to its result.
	resultDelay = 3500 * time.Millisecond
	// settledRiskShare is the relative change of the risk within resultDelay below which a refresh ends.
	settledRiskShare = 0.08
)

// isDiscoveryComplete reports whether nearly all links probably have a first proof, and nearly all other pairs a confirmed absence.
// If a relay is detected while no channel is exclusive, open batches prove nothing, and the survey requests no proof of them.
func isDiscoveryComplete(s *sequencer) bool {
	missingCount := s.pace.estimateMissedLinks(s.work, s.stall.isSlow()) + float64(s.work.unfinishedCount-s.work.expectedCount) - s.work.falseCandidateCount
	// A joiner voids recent open proofs, for good if it cannot be mapped.
	if s.hasJoiners() && !s.needsExclusiveProofs() || s.work.isSmallNetwork {
		missingCount = s.work.countUnfinished()
	}
	missingCount = max(missingCount, s.work.weighMissingAbsences(s.stall.isSlow()))
	isCalibrating := !s.pace.hasProbed() && s.state.GetPeerCount() > 0 // no peer is awaited yet
	return !isCalibrating && s.work.canLeaveOver(missingCount, s.stall.isBlocked())
}

func listDiscoveryDemand(s *sequencer) demand {
	needed := demand{requests: s.work.requests, isPerturbed: s.stall.needsPerturbation(), isDiscovery: true}
	needed.awaitsAbsences, needed.awaitsHorizon = true, s.work.unconfirmedPairCount > 0
	// Varied origins reveal relays, which matters at once only if no channel will exclude them.
	needed.hasFixedOrigins = s.record.Settings.ExclusiveChannels
	// So many refuted pairs are paths through relays, whose follow-ups would displace the proofs.
	if s.state.GetExclusiveBatchCount() > 0 && len(s.work.followUps) > s.work.awaited.Count() {
		needed.requests = slices.DeleteFunc(slices.Clone(needed.requests), func(r request) bool { return r.Strict })
	}
	if s.work.isInTail() {
		needed.optional = s.forecast.listRefreshes(s, false)
	} else { // the next peer to vanish with many undecided pairs would void them again
		needed.requests = slices.DeleteFunc(slices.Clone(needed.requests), func(r request) bool {
			canRefute := r.suspect != nil && s.record.Settings.ExclusiveChannels && s.channelWait == 0
			return r.isVoided && !canRefute
		})
	}
	if s.needsExclusiveProofs() && s.work.undecidedPairCount <= int64(s.work.linkCount) {
		needed.idleTime = s.channelWait // the exclusive proofs will decide the last pairs too
	}
	return needed
}

// getWaitTimeLeft returns the time until one pass of proofs would end as a channel becomes exclusive.
func getWaitTimeLeft(s *sequencer) time.Duration {
	return s.channelWait - s.estimatePassTime() - resultDelay
}

func listWaitDemand(s *sequencer) demand {
	if s.forecast.isRiskNegligible(s) {
		return demand{requests: s.work.requests, idleTime: s.channelWait}
	}
	return demand{requests: s.work.requests, idleTime: getWaitTimeLeft(s)}
}

// refreshState belongs to the stage that proves links again just before the instant, the riskiest most often,
// because one that closes and reopens between its two proofs can be false.
type refreshState struct {
	startedAt time.Duration
	// earlierBatchCount counts the batches that were planned before the stage.
	earlierBatchCount int
	// risk is the forecast at the probing time sampledAt, or 0 at first.
	risk      float64
	sampledAt time.Duration
}

func enterRefresh(s *sequencer) {
	s.refresh = refreshState{startedAt: s.pace.probingTime, earlierBatchCount: s.state.GetBatchCount() + len(s.inFlight)}
}

// isRefreshEarly reports whether the channel expiry is longer than estimated.
func isRefreshEarly(s *sequencer) bool { return s.channelWait > 2*(s.estimatePassTime()+resultDelay) }

// isRefreshOver reports whether a channel is exclusive, and the risk is low, has stopped falling, or a whole
// pass has ended. Further passes would only hold the risk where it is.
func isRefreshOver(s *sequencer) bool {
	return s.channelWait <= instantLeadTime && (!s.needsCitableProofs() || !s.forecast.isRiskHigh(s) || s.refresh.hasRiskSettled(s) ||
		s.pace.probingTime-s.refresh.startedAt > s.estimatePassTime()+resultDelay)
}

// hasRiskSettled samples the risk once in each resultDelay. Most of a pass can precede the stage.
func (r *refreshState) hasRiskSettled(s *sequencer) bool {
	if s.state.GetBatchCount() < r.earlierBatchCount || s.pace.probingTime-r.sampledAt < resultDelay {
		return false
	}
	previousRisk := r.risk
	r.risk, r.sampledAt = s.forecast.estimateRisk(s), s.pace.probingTime
	return math.Abs(previousRisk-r.risk) < settledRiskShare*r.risk
}

func listRefreshDemand(s *sequencer) demand {
	needed := demand{requests: s.work.requests}
	if s.channelWait > resultDelay || s.forecast.isRiskHigh(s) { // otherwise the result would follow the instant
		needed.requests = slices.Concat(s.forecast.listRefreshes(s, true), s.work.requests)
	}
	if s.forecast.isRiskNegligible(s) {
		needed.idleTime = s.channelWait
	}
	return needed
}
