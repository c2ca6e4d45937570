package sweep

import (
	"math"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

const (
	// leftoverShare is the unfinished work, as a share of the candidate links, at which a
	// phase ends. Link churn always leaves some, and it is published as undecided. It
	// rounds to zero on small networks.
	leftoverShare = 0.0003
	// Below tailPairRatio undecided pairs for each link, discovery leaves sink roles free.
	tailPairRatio = 4
	// absenceWeight discounts a pair that is left over after the instant and is no candidate.
	// It loses no link, and each link that closes adds one until the last batch.
	absenceWeight = 0.05
	// maxLostShare bounds the leftover and the links without a first proof together.
	maxLostShare = 0.0009
)

// request asks for probeCount probes of one pair, each in a different batch.
type request struct {
	plan.Proof
	probeCount uint8
	// needsExclusiveBatch is true if a probe in an open batch would add nothing.
	needsExclusiveBatch bool
	// needsControlChannel is true if only a probe on a control channel serves the request. No other request gets one.
	// isOptional is true if such a request is not worth another wait for channel pairs.
	needsControlChannel, isOptional bool
	// isVoided is true if the pair has passed, and only an unaccounted peer keeps that from being a proof.
	isVoided bool
	// isFirstProof is true if discovery waits for the request. isIndirect is then the result of State.IsProbablyIndirect.
	isFirstProof, isIndirect bool
	// suspect is the pair if only open batches, which a hidden relay can deceive, have shown it.
	suspect *infer.History
}

// work is what remains to be done in the current phase.
type work struct {
	linkWork
	awaited pairs.Set
	// vanishedMembers lists the members of the latest exclusive batch that no prober reaches.
	vanishedMembers []measurement.PeerIndex
	// undecidedPairCount covers the awaited peers.
	undecidedPairCount int64
	// unconfirmedPairCount bounds the absences that await their horizon.
	unconfirmedPairCount int64
	// falseCandidateCount estimates the unfinished candidates that are no links.
	falseCandidateCount float64
	// missingEndCount counts the ends of candidate links at awaited peers that are missing.
	missingEndCount int
	linkCount       int
	// historyCount counts the pairs that have ever been a candidate.
	historyCount   int
	isSmallNetwork bool
}

// linkWork is the part of a work that concerns candidate links.
type linkWork struct {
	requests []request
	// The first three count links between awaited peers. An unfinished link lacks the
	// proof of the phase. An expected link is unfinished, and lacks only absences. An
	// unconfirmed link lacks only a horizon.
	unfinishedCount, expectedCount, unconfirmedCount int
	// lateCount counts the awaited links without a first proof, unless they opened during the sweep.
	lateCount int
	// joinerLinkCount counts the awaited links of joiners without a first proof, which no control channel can give them.
	joinerLinkCount int
	// voidedCount counts the awaited links whose control probe waits for the expiry of vanished members.
	voidedCount int
	// unprovedCount and notProvedTwiceCount count among all surveyed links.
	unprovedCount, notProvedTwiceCount int
	// isRequired is true if some of the work must not be left over.
	isRequired bool
	// recheckLinks holds the links whose second proof awaits rechecks.
	recheckLinks []*infer.History
	// neededPairs holds the pairs whose replay some link awaits.
	neededPairs map[measurement.PairID]bool
	// followUps holds the refuted pairs that the phase may have to wait for.
	followUps []measurement.Probe
}

func (w *linkWork) addWork(other *linkWork) {
	w.requests = append(w.requests, other.requests...)
	w.recheckLinks = append(w.recheckLinks, other.recheckLinks...)
	w.followUps = append(w.followUps, other.followUps...)
	for id := range other.neededPairs {
		w.addNeededPair(id)
	}
	w.unfinishedCount += other.unfinishedCount
	w.expectedCount += other.expectedCount
	w.unconfirmedCount += other.unconfirmedCount
	w.lateCount += other.lateCount
	w.joinerLinkCount += other.joinerLinkCount
	w.voidedCount += other.voidedCount
	w.unprovedCount += other.unprovedCount
	w.notProvedTwiceCount += other.notProvedTwiceCount
	w.isRequired = w.isRequired || other.isRequired
}

// canLeaveOver reports whether the phase may end with pairCount pairs unfinished.
func (w *work) canLeaveOver(pairCount float64, isBlocked bool) bool {
	linkCount := float64(w.linkCount)
	allowedCount := leftoverShare * linkCount
	if isBlocked {
		allowedCount *= 2
	}
	if remainingCount := maxLostShare*linkCount - float64(w.lateCount); remainingCount >= 0 {
		allowedCount = min(allowedCount, max(remainingCount, allowedCount/4))
	}
	if w.isSmallNetwork { // one link can be 1% of a class of links
		allowedCount = min(allowedCount, math.Nextafter(1, 0))
	}
	return !w.isRequired && pairCount <= allowedCount
}

// countUnfinished returns the number of pairs that need a probe.
func (w *work) countUnfinished() float64 {
	return float64(w.undecidedPairCount) + float64(w.unfinishedCount)
}

// weighUnpublishable returns the weighted number of pairs that need a probe or a horizon.
func (w *work) weighUnpublishable(isSlow bool) float64 {
	return float64(w.unfinishedCount+w.unconfirmedCount) + w.weighUndecidedPairs(isSlow) + absenceWeight*float64(w.unconfirmedPairCount)
}

// weighMissingAbsences returns the weighted number of pairs that a snapshot could not call absent if the instant were now.
func (w *work) weighMissingAbsences(isSlow bool) float64 {
	if w.isSmallNetwork {
		return float64(w.undecidedPairCount + w.unconfirmedPairCount)
	}
	return w.weighUndecidedPairs(isSlow) + absenceWeight*float64(w.unconfirmedPairCount)
}

// weighUndecidedPairs returns the weighted number of undecided pairs. If isSlow, a few
// no longer count: they are probably those of a peer that can take no role.
func (w *work) weighUndecidedPairs(isSlow bool) float64 {
	undecidedWeight := absenceWeight
	if w.isSmallNetwork {
		undecidedWeight = 1
	} else if isSlow && w.undecidedPairCount < int64(w.awaited.Count()) {
		undecidedWeight = 0
	}
	return undecidedWeight * float64(w.undecidedPairCount)
}

// hasManyLateLinks reports whether too many links turned out to have no proof before the instant.
func (w *work) hasManyLateLinks() bool {
	return float64(w.lateCount) > maxLostShare*float64(w.linkCount)
}

func (w *work) isInTail() bool { return w.undecidedPairCount <= tailPairRatio*int64(w.linkCount) }
