package sweep

import (
	"math"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

const (
	// leftoverShare is the unfinished work, as a share of the candidate links, at which a
	// phase ends. Link churn always leaves some, and it is published as undecided. It
	// rounds to zero on small networks.
	leftoverShare = 0.0003
	// absenceWeight discounts a pair that is left over after the instant and is no candidate.
	// It loses no link, and each link that closes adds one until the last batch.
	absenceWeight = 0.05
	// maxLostShare bounds the leftover and the links without a first proof together.
	maxLostShare = 0.0009
	// peersPerSurvey is the number of peers whose links one core surveys at a time.
	peersPerSurvey = 512
)

// request asks for probeCount probes of one pair, each in a different batch.
type request struct {
	plan.Proof
	probeCount uint8
	// needsExclusiveBatch is true if a probe in an open batch would add nothing.
	needsExclusiveBatch bool
}

// work is what remains to be done in the current phase. The awaited peers are those of
// the core that can be measured, or that are missing and may come back.
type work struct {
	linkWork
	// undecidedPairCount covers the awaited peers.
	undecidedPairCount int64
	// unconfirmedPairCount bounds the absences that await their horizon.
	unconfirmedPairCount int64
	linkCount            int
	isSmallNetwork       bool
	// isBlocked is true after several batches without progress, as when a vanished peer voids proofs.
	// It stays true during the refresh that follows.
	isBlocked bool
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
	// unprovedCount and notProvedTwiceCount count among all surveyed links.
	unprovedCount, notProvedTwiceCount int
	// isRequired is true if some of the work must not be left over.
	isRequired bool
	// recheckLinks holds the links whose second proof awaits rechecks.
	recheckLinks []*infer.History
	// followUps holds the refuted pairs that the phase may have to wait for.
	followUps []measurement.Probe
}

func (w *linkWork) addWork(other *linkWork) {
	w.requests = append(w.requests, other.requests...)
	w.recheckLinks = append(w.recheckLinks, other.recheckLinks...)
	w.followUps = append(w.followUps, other.followUps...)
	w.unfinishedCount += other.unfinishedCount
	w.expectedCount += other.expectedCount
	w.unconfirmedCount += other.unconfirmedCount
	w.lateCount += other.lateCount
	w.unprovedCount += other.unprovedCount
	w.notProvedTwiceCount += other.notProvedTwiceCount
	w.isRequired = w.isRequired || other.isRequired
}

// canLeaveOver reports whether the phase may end with pairCount pairs unfinished.
func (w *work) canLeaveOver(pairCount float64) bool {
	linkCount := float64(w.linkCount)
	allowedCount := leftoverShare * linkCount
	if w.isBlocked {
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
func (w *work) weighUnpublishable() float64 {
	undecidedWeight := absenceWeight
	if w.isSmallNetwork {
		undecidedWeight = 1
	}
	return float64(w.unfinishedCount+w.unconfirmedCount) + undecidedWeight*float64(w.undecidedPairCount) + absenceWeight*float64(w.unconfirmedPairCount)
}

// pendingLinks holds, under its lower end, each history that is not known to be finished.
// A survey reads only these, so its cost follows the remaining work.
type pendingLinks [][]pendingLink

type pendingLink struct {
	history *infer.History
	// secondProof, unless zero, is all that the link needs until its history changes.
	secondProof plan.Proof
}

// addChanged adds the histories that have changed, or all if isAll.
func (p *pendingLinks) addChanged(state *infer.State, isAll bool) {
	changed, isAllChanged := state.TakeChangedHistories()
	if isAll || isAllChanged {
		*p = make(pendingLinks, state.GetPeerCount())
		for history := range state.Histories() {
			(*p)[history.A] = append((*p)[history.A], pendingLink{history: history})
		}
		return
	}
	*p = append(*p, make(pendingLinks, state.GetPeerCount()-len(*p))...)
	for _, history := range changed {
		others := slices.DeleteFunc((*p)[history.A], func(link pendingLink) bool { return link.history == history })
		(*p)[history.A] = append(others, pendingLink{history: history})
	}
}

// surveyWork returns the remaining work. With isNewObjective it reads finished links too.
func (e *Engine) surveyWork(isNewObjective bool) *work {
	state, table := &e.state, e.state.GetTable()
	survey := linkSurvey{
		Engine:   e,
		missing:  state.SelectPeers(func(peer measurement.PeerIndex) bool { return state.GetCondition(peer) == infer.Missing }),
		awaited:  state.SelectPeers(func(peer measurement.PeerIndex) bool { return int(peer) < e.corePeerCount && state.IsMeasurable(peer) }),
		usable:   e.selectUsableMembers(),
	}
	e.pending.addChanged(state, isNewObjective || e.record.Settings.Receipts) // receipts change no history
	parts := slices.Repeat([]linkSurvey{survey}, (len(e.pending)+peersPerSurvey-1)/peersPerSurvey)
	parallel.ProcessRanges(len(e.pending), peersPerSurvey, func(start, end int) {
		part := &parts[start/peersPerSurvey]
		for peer := start; peer < end; peer++ {
			e.pending[peer] = part.surveyLinks(e.pending[peer])
		}
	})
	requestCount := 0
	for index := range parts {
		requestCount += len(parts[index].requests)
	}
	survey.requests = make([]request, 0, requestCount)
	for index := range parts {
		survey.addWork(&parts[index].linkWork)
	}
	e.hints = slices.DeleteFunc(e.hints, survey.surveyHint)
	survey.requireFollowUps()
	for peer := range survey.missing.Common(survey.awaited) {
		survey.isRequired = survey.isRequired || table.CountUndecidedAmong(peer, survey.awaited) > 0
	}
	if e.phase >= phaseSecondProofs {
		for _, link := range survey.recheckLinks {
			state.RequestRechecks(link, survey.usable)
		}
	}
	return &work{
		linkWork:             survey.linkWork,
		undecidedPairCount:   table.CountUndecidedPairs(survey.awaited.GetComplement(state.GetPeerCount())),
		unconfirmedPairCount: state.CountUnconfirmedPairs(),
		isSmallNetwork:       state.IsChurnRare(),
		linkCount:            table.GetCandidateCount(),
	}
}

// selectUsableMembers returns the peers whose undecided pairs will probably be decided.
func (e *Engine) selectUsableMembers() pairs.Set {
	return e.state.SelectPeers(func(peer measurement.PeerIndex) bool { return e.canTakeRole(peer) && e.state.IsMember(peer) })
}
