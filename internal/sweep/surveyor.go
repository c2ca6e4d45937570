package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/carrier"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

const (
	// lateJoinerShare is the growth of the roster that the sweep does not wait for.
	lateJoinerShare = 0.05
	// peersPerSurvey is the number of peers whose links one core surveys at a time.
	peersPerSurvey = 512
)

// surveyor finds the remaining work.
type surveyor struct {
	// corePeerCount is the number of peers, from index 0, that the sweep waits for.
	corePeerCount int
	// pending holds, under its lower end, each history that is not known to be finished. A
	// survey reads only these, so its cost follows the remaining work.
	pending [][]pendingLink
	// previous is dropped once the first roster is known. hints holds its links that have had no probe.
	previous *snapshot.Snapshot
	hints    []measurement.Probe
	// Stars are rechecked up to the result number lastStarBatchCount, which was released at
	// lastStarReleasedAt. A later one is a strict probe that met a second sink, and repeating it is faster.
	lastStarBatchCount int
	lastStarReleasedAt time.Time
	weighSecondProof   func(*infer.History) float32
}

type pendingLink struct {
	history *infer.History
	// needed, unless zero, is all that the link needs until its history changes.
	needed request
}

// extendCore makes the sweep wait for all peers so far and reports true, unless they are a few
// late joiners. A steady stream of those would never let the sweep end.
func (v *surveyor) extendCore(roster *measurement.Roster, hasProbed bool) bool {
	if hasProbed && float64(roster.CountListed()) <= (1+lateJoinerShare)*float64(v.corePeerCount) {
		return false
	}
	v.corePeerCount = len(roster.Peers)
	return true
}

// selectAwaitedPeers returns the peers of the core that can be measured, or are missing and may come back.
func (v *surveyor) selectAwaitedPeers(state *infer.State) pairs.Set {
	return state.SelectPeers(func(peer measurement.PeerIndex) bool { return int(peer) < v.corePeerCount && state.IsMeasurable(peer) })
}

func (v *surveyor) applyWarmStart(state *infer.State) {
	if v.previous == nil || state.GetPeerCount() == 0 {
		return
	}
	indexes := make(map[string]measurement.PeerIndex, state.GetPeerCount())
	for index, peer := range state.GetRoster().Peers {
		indexes[peer.ID] = measurement.PeerIndex(index)
	}
	for _, link := range v.previous.Links {
		a, hasA := indexes[link.A]
		if b, hasB := indexes[link.B]; hasA && hasB {
			state.AddHint(a, b)
			v.hints = append(v.hints, measurement.Probe{Source: a, Sink: b})
		}
	}
	v.previous = nil
}

// isPending reports whether the latest survey may have requested link.
func (v *surveyor) isPending(link *infer.History) bool {
	return slices.ContainsFunc(v.pending[link.A], func(other pendingLink) bool { return other.history == link })
}

// addChanged makes the histories pending that have changed, or all if isAll.
func (v *surveyor) addChanged(state *infer.State, isAll bool) {
	changed, isAllChanged := state.TakeChangedHistories()
	if isAll || isAllChanged {
		v.pending = make([][]pendingLink, state.GetPeerCount())
		for history := range state.Histories() {
			v.pending[history.A] = append(v.pending[history.A], pendingLink{history: history})
		}
		return
	}
	v.pending = append(v.pending, make([][]pendingLink, state.GetPeerCount()-len(v.pending))...)
	for _, history := range changed {
		others := slices.DeleteFunc(v.pending[history.A], func(link pendingLink) bool { return link.history == history })
		v.pending[history.A] = append(others, pendingLink{history: history})
	}
}

// surveyWork returns the remaining work. With isNewObjective it reads finished links too.
func (v *surveyor) surveyWork(s *sequencer, isNewObjective bool) *work {
	state, table := &s.state, s.getPlanningTable()
	if state.GetBatchCount() <= v.lastStarBatchCount {
		v.lastStarReleasedAt = s.pace.lastReleasedAt
	}
	if s.needsProofOrder {
		v.weighSecondProof = s.forecast.orderSecondProofs(s)
		v.lastStarReleasedAt = s.pace.lastReleasedAt // an earlier leader may have planned stars
	}
	survey := linkSurvey{
		Engine:   s.Engine,
		surveyor: v,
		missing:  state.SelectPeers(func(peer measurement.PeerIndex) bool { return state.GetCondition(peer) == carrier.Missing }),
		awaited:  v.selectAwaitedPeers(state),
		usable:   s.selectUsableMembers(),
	}
	v.addChanged(state, isNewObjective)
	survey.surveyPendingLinks()
	v.hints = slices.DeleteFunc(v.hints, survey.surveyHint)
	survey.requireFollowUps()
	missingEndCount := 0
	for peer := range survey.missing.Common(survey.awaited) {
		missingEndCount += len(table.GetNeighbors(peer))
		survey.isRequired = survey.isRequired || table.CountUndecidedAmong(peer, survey.awaited) > 0
	}
	if s.stage != measurement.StageStars && (s.pairs == nil || s.rediscovery != nil) { // otherwise more stars follow
		for _, link := range survey.recheckLinks {
			switch {
			case s.pairs != nil:
				state.RequestProofRechecks(link, survey.usable)
			case s.hasInstant():
				state.RequestRechecks(link, survey.usable)
			default:
				state.RequestFirstRechecks(link, survey.usable)
			}
		}
	}
	return &work{
		linkWork:             survey.linkWork,
		awaited:              survey.awaited,
		vanishedMembers:      listVanishedMembers(state),
		undecidedPairCount:   table.CountUndecidedWithin(survey.awaited),
		unconfirmedPairCount: state.CountUnconfirmedPairs(),
		missingEndCount:      missingEndCount,
		isSmallNetwork:       state.IsChurnRare(),
		historyCount:         state.CountHistories(),
		linkCount:            table.GetCandidateCount(),
	}
}

func listVanishedMembers(state *infer.State) []measurement.PeerIndex {
	if state.GetExclusiveBatchCount() == 0 {
		return nil
	}
	return slices.Collect(state.SelectPeers(func(peer measurement.PeerIndex) bool {
		condition := state.GetCondition(peer)
		return (condition == carrier.Departed || condition == carrier.Unreachable) && state.IsPeer(peer) && state.IsMember(peer)
	}).All())
}

// surveyPendingLinks surveys on all cores, and drops the links that are finished.
func (s *linkSurvey) surveyPendingLinks() {
	pending := s.surveyor.pending
	parts := slices.Repeat([]linkSurvey{*s}, (len(pending)+peersPerSurvey-1)/peersPerSurvey)
	parallel.ProcessRanges(len(pending), peersPerSurvey, func(start, end int) {
		part := &parts[start/peersPerSurvey]
		for peer := start; peer < end; peer++ {
			pending[peer] = part.surveyLinks(pending[peer])
		}
	})
	requestCount := 0
	for index := range parts {
		requestCount += len(parts[index].requests)
	}
	s.requests = make([]request, 0, requestCount)
	for index := range parts {
		s.addWork(&parts[index].linkWork)
	}
}
