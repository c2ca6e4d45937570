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

// surveyWork omits, after the instant, the peers and links that the rounds before it have missed.
func (e *Engine) surveyWork(peers pairs.Set) work {
	if !e.instant.IsZero() {
		selected := peers
		peers = e.selectPeers(func(peer measurement.PeerIndex) bool {
			return selected.Contains(peer) && e.before.listCompletedLayers(peer) != 0
		})
	}
	remaining := work{untestedCount: e.getCurrentSide().countUntestedPairs(peers)}
	for _, ends := range e.candidates {
		if !peers.Contains(ends[0]) || !peers.Contains(ends[1]) {
			continue
		}
		earlier := e.before.listProofs(ends)
		_, _, isProved := e.findProofs(ends)
		switch {
		case e.instant.IsZero() && len(earlier) == 0:
			remaining.demands = append(remaining.demands, demand{origin: ends[0], delayed: ends[1], isReversible: true})
		case !e.instant.IsZero() && len(earlier) > 0 && !isProved:
			delayed := earlier[0].origin
			isReversible := slices.ContainsFunc(earlier, func(other proof) bool { return other.origin != delayed })
			remaining.demands = append(remaining.demands, demand{origin: ends[0] + ends[1] - delayed, delayed: delayed, isReversible: isReversible})
		}
	}
	return remaining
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
	if e.stage == measurement.StageFinish {
		plan.TimedLinks = e.delays.listUnmeasured(e.listProvedLinks(usable))
		if !plan.IsDelayRound() {
			e.stage = measurement.StagePublish
			return measurement.Plan{}, false
		}
		return measurement.Plan{Cut: plan}, true
	}
	remaining, current := e.surveyWork(usable), e.getCurrentSide()
	if len(current.rounds) > 0 && (current.isExhausted || remaining.untestedCount == 0 && len(remaining.demands) == 0) {
		if e.stage = measurement.StageFinish; e.instant.IsZero() {
			e.stage = measurement.StageInstant
		}
		return measurement.Plan{}, false
	}
	var earlierColors [][]uint8
	for _, r := range e.before.rounds {
		earlierColors = append(earlierColors, r.Cut.Colors)
	}
	plan.Colors = chooseColors(len(e.roster.Peers), plan.LayerCount, remaining.demands, earlierColors, e.random)
	return measurement.Plan{Cut: plan}, true
}
