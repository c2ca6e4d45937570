package cut

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// work is what the current side of the instant lacks among some peers.
type work struct {
	untestedCount int64
	demands       []demand
}

func (e *Engine) surveyWork(peers pairs.Set) (remaining work) {
	if !e.instant.IsZero() {
		return e.surveySecondProofs(peers)
	}
	remaining.untestedCount = e.before.countUntestedPairs(peers)
	for _, ends := range e.candidates {
		if peers.Contains(ends[0]) && peers.Contains(ends[1]) && len(e.before.listProofs(ends)) == 0 {
			remaining.demands = append(remaining.demands, demand{origin: ends[0], delayed: ends[1], isReversible: true})
		}
	}
	return remaining
}

// surveySecondProofs omits the peers and links that the rounds before the instant have missed.
func (e *Engine) surveySecondProofs(peers pairs.Set) (remaining work) {
	remaining.untestedCount = e.after.countUntestedPairs(e.selectPeers(func(peer measurement.PeerIndex) bool {
		return peers.Contains(peer) && e.before.listCompletedLayers(peer) != 0
	}))
	for _, ends := range e.listProvableLinks(peers) {
		if _, _, isProved := e.findProofs(ends); !isProved {
			earlier := e.before.listProofs(ends)
			delayed := earlier[0].origin
			isReversible := slices.ContainsFunc(earlier, func(other proof) bool { return other.origin != delayed })
			remaining.demands = append(remaining.demands, demand{origin: ends[0] + ends[1] - delayed, delayed: delayed, isReversible: isReversible})
		}
	}
	return remaining
}

// needsRound reports whether the current side needs another round of cut layers for the work that remains among usable.
func (e *Engine) needsRound(usable pairs.Set, remaining work) bool {
	current := e.getCurrentSide()
	switch {
	case len(current.rounds) == 0:
		return true
	case len(current.rounds) >= maxRoundsPerSide || current.idleRoundCount >= maxIdleRoundCount:
		return false
	case current.idleRoundCount == 0 && (remaining.untestedCount > 0 || len(remaining.demands) > 0):
		return true
	}
	return e.instant.IsZero() && e.hasMissedPeers(usable, current.rounds[0])
}

// hasMissedPeers reports whether an instant after last would cost the links of too many peers that have completed another round.
func (e *Engine) hasMissedPeers(usable pairs.Set, last *round) bool {
	missed := e.selectPeers(func(peer measurement.PeerIndex) bool {
		return usable.Contains(peer) && e.before.listCompletedLayers(peer) != 0 && last.listCompletedLayers(peer) == 0
	})
	return missedPeerInverse*missed.Count() > usable.Count()
}

// PlanBatch returns the next round, in Plan.Cut. If the stage needs none, it enters the next stage and returns false.
func (e *Engine) PlanBatch(constraints measurement.Constraints) (measurement.Plan, bool) {
	e.progress = nil
	unavailable := pairs.NewSet(len(e.roster.Peers), constraints.Unavailable...)
	usable := e.selectPeers(func(peer measurement.PeerIndex) bool { return !unavailable.Contains(peer) && !e.isExcluded(peer) })
	// During an outage, the work of the unusable peers is not given up. A round without them is void, or counts toward the limit of rounds.
	if listed := e.selectListedPeers(); 2*usable.Count() < listed.Count() {
		usable = listed
	}
	plan := &measurement.CutPlan{LayerCount: constraints.Shape.LayerCount, Colors: make([]uint8, len(e.roster.Peers))}
	var remaining work
	switch e.stage {
	case measurement.StageBracket:
		plan.TimedLinks = e.listProvableLinks(usable)
		return e.planDelayRound(plan, measurement.StageProve)
	case measurement.StageFinish:
		plan.TimedLinks = e.delays.listUnmeasured(e.listProvedLinks(usable))
		return e.planDelayRound(plan, measurement.StagePublish)
	default:
		remaining = e.surveyWork(usable)
	}
	switch {
	case e.needsLaterInstant() && !e.hasMissedPeers(usable, e.after.rounds[0]), e.instant.IsZero() && !e.needsRound(usable, remaining):
		e.stage = measurement.StageInstant
		return measurement.Plan{}, false
	case !e.needsRound(usable, remaining):
		e.stage = measurement.StageFinish
		return measurement.Plan{}, false
	}
	var earlierColors [][]uint8
	for _, r := range e.before.rounds {
		earlierColors = append(earlierColors, r.Cut.Colors)
	}
	plan.Colors = chooseColors(len(e.roster.Peers), plan.LayerCount, remaining.demands, earlierColors, e.random)
	return measurement.Plan{Cut: plan}, true
}

// planDelayRound enters the stage next if plan has no link.
func (e *Engine) planDelayRound(plan *measurement.CutPlan, next measurement.Stage) (measurement.Plan, bool) {
	if !plan.IsDelayRound() {
		e.stage = next
		return measurement.Plan{}, false
	}
	return measurement.Plan{Cut: plan}, true
}
