package sweep

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/plan"
)

// This file has the stages after the instant.

// A layer holds at most one strict proof of each peer, and a star has no such limit. But
// stars need a pass of rechecks and then a horizon. journal/timed-planning.md has
// the measurements behind these constants.
const (
	// layersPerDegree is the length of a strict pass without hubs, for each unit of mean degree.
	layersPerDegree = 3.5
	// starOverheadLayerCount is the number of layers that stars must save to pay.
	starOverheadLayerCount = 100.0
	// strictLoadLimit is the number of a peer's links that are left to strict proofs. They
	// run beside the rechecks and during the horizon.
	strictLoadLimit = 35.0
	// recheckStartShare is the share of the stars that may be missing when rechecks start.
	recheckStartShare = 0.05
	// lateLoadFactor scales the load limit from then on, because a late star delays the horizon.
	lateLoadFactor = 2.0
	// These scale plan.Proof.Weight. Strict proofs can run during the horizon of the
	// rechecks, so the stars and the rechecks go first.
	starProofWeight   = 3.0
	strictProofWeight = 0.3
)

// chooseStarLoadLimit returns the number of outstanding requests above which a peer gets stars, or 0 for none.
func chooseStarLoadLimit(s *sequencer) float64 {
	table, maxDegree, passLayerCount := s.state.GetTable(), 0, layersPerDegree*s.getMeanDegree()
	for peer := range measurement.PeerIndex(table.GetPeerCount()) {
		maxDegree = max(maxDegree, len(table.GetNeighbors(peer)))
	}
	if s.record.Settings.StrictProofs || float64(maxDegree) <= passLayerCount+starOverheadLayerCount {
		return 0
	}
	return max(strictLoadLimit, passLayerCount/2)
}

// enterStars starts to prove the links of hubs with stars, and defers their rechecks. One pass of rechecks
// after all stars takes far fewer layers than a recheck after each.
func enterStars(s *sequencer) { s.starLoadLimit = chooseStarLoadLimit(s) }

// areStarsOver outlasts a few batches without gain, which one vanished member can cause. Rechecks
// beside most of the stars would take several times as long.
func areStarsOver(s *sequencer) bool {
	if s.starLoadLimit == 0 || s.stall.isStagnant() || s.work.hasManyLateLinks() {
		return true
	}
	_, starCount := allowStars(s, s.starLoadLimit)
	return float64(starCount) <= recheckStartShare*float64(len(s.work.recheckLinks))
}

func listStarDemand(s *sequencer) demand { return demand{requests: requestStars(s, s.starLoadLimit)} }

// requestStars returns the requests of allowStars, and makes the survey await their rechecks.
func requestStars(s *sequencer, loadLimit float64) []request {
	requests, starCount := allowStars(s, loadLimit)
	if starCount > 0 {
		s.surveyor.lastStarBatchCount = s.state.GetBatchCount() + len(s.inFlight) + 1
	}
	return requests
}

// allowStars returns the outstanding requests, of which the starCount with an end above
// loadLimit may be part of a star.
func allowStars(s *sequencer, loadLimit float64) (requests []request, starCount int) {
	if loadLimit == 0 {
		return s.work.requests, 0
	}
	usable, loads := s.selectUsableMembers(), make([]float64, s.state.GetPeerCount())
	requests = slices.DeleteFunc(slices.Clone(s.work.requests), func(r request) bool { return !usable.Contains(r.Source) || !usable.Contains(r.Sink) })
	for _, r := range requests {
		loads[r.Source]++
		loads[r.Sink]++
	}
	for index, r := range requests {
		weight := cmp.Or(r.Weight, 1)
		if requests[index].Weight = weight * float32(strictProofWeight); max(loads[r.Source], loads[r.Sink]) > loadLimit {
			requests[index].Proof = plan.Proof{Probe: r.Probe, Weight: weight * float32(starProofWeight)}
			starCount++
		}
	}
	return requests, starCount
}

// needsLaterInstant reports whether the second proofs so far are of more use as first proofs.
func needsLaterInstant(s *sequencer) bool {
	if s.pairs != nil {
		return needsAnotherWait(s)
	}
	return s.canRejectInstant() && (s.rejectionCount == 0 && s.work.hasManyLateLinks() || s.forecast.isOutageTooLong(s))
}

func areSecondProofsOver(s *sequencer) bool {
	if s.pairs != nil {
		return arePairProofsOver(s)
	}
	return s.stall.isStalled() || s.rediscovery != nil && s.rediscovery.hasStalled ||
		s.work.canLeaveOver(s.work.weighUnpublishable(s.stall.isSlow()), s.stall.isBlocked())
}

// isLaterInstantSafer reports whether the map would withhold links for their risk of having
// reopened, and one with a later instant may not: the forecast is uncertain by a factor of 2.
// Much churn shows only in the second proofs.
func isLaterInstantSafer(s *sequencer) bool {
	proved, err := s.collectProvedMap() // BuildSnapshot reports an error
	if err != nil || proved.likelyRisk <= negligibleRisk {
		return false
	}
	// An undetected relay inflates the closure rate of all passes, and that of few exclusive ones is noisy.
	isSafer := func(exclusiveOnly bool) bool {
		later := riskForecast{exclusiveOnly: exclusiveOnly}
		return later.estimateRefreshedRisk(s) < min(2*s.record.Settings.MaxFalseLinks, proved.likelyRisk)
	}
	return s.estimateLikelyFalseLinks(proved) > s.record.Settings.MaxFalseLinks && (isSafer(false) || isSafer(s.record.Settings.ExclusiveChannels))
}

func listSecondProofDemand(s *sequencer) demand {
	return demand{
		requests: requestStars(s, lateLoadFactor*s.starLoadLimit), isPerturbed: s.stall.needsPerturbation(),
		awaitsHorizon: s.work.unconfirmedPairCount > 0 || s.work.unconfirmedCount > 0,
	}
}

// enterFinish ends the stars of a sweep without channel pairs. Any later second proof is strict.
func enterFinish(s *sequencer) {
	if s.pairs == nil {
		s.starLoadLimit = 0
	}
}

func listFinishDemand(s *sequencer) demand {
	return demand{requests: s.remeasurement.listRequests(s.record.Settings.ExclusiveChannels), idleTime: unlimitedIdleTime}
}

// repetition is a pass that probes proved links once more.
type repetition struct {
	links []*infer.History
	// startedAt is the state's time at the start. A link leaves the pass with a later trial.
	startedAt time.Time
	// earlierBatchCount is the number of results at that time.
	earlierBatchCount int
}

func (r *repetition) listRequests(needsExclusiveBatch bool) []request {
	r.links = slices.DeleteFunc(r.links, func(link *infer.History) bool { return !link.IsOpen() || link.GetLatestTrialTime().After(r.startedAt) })
	requests := make([]request, len(r.links))
	for index, link := range r.links {
		requests[index] = request{Proof: newReversedProof(link, false), probeCount: 1, needsExclusiveBatch: needsExclusiveBatch}
	}
	return requests
}
