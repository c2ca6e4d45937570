package cut

import (
	"math"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
)

const (
	// usualRoundsPerSide suffice with 3 layers and no fault.
	usualRoundsPerSide = 2
	// usualRoundOverhead is the duration of a round apart from its lead and horizon, and usualDelayRoundTime that of a delay round.
	usualRoundOverhead  = 30 * time.Second
	usualDelayRoundTime = time.Minute
)

var phases = map[measurement.Stage]string{
	measurement.StageDiscover: sweep.PhaseDiscover, measurement.StageInstant: sweep.PhaseProve,
	measurement.StageBracket: sweep.PhaseProveAgain, measurement.StageProve: sweep.PhaseProveAgain, measurement.StageFinish: sweep.PhaseProveAgain, measurement.StagePublish: sweep.PhasePublish,
}

// describeProgress describes the sweep at the end of its latest round, which ProbingSeconds gives.
func (e *Engine) describeProgress() *measurement.Progress {
	peers := e.selectPeers(func(peer measurement.PeerIndex) bool {
		return e.roster.Listed[peer] && (e.isMapped(peer) || len(e.before.rounds) == 0)
	})
	progress := &measurement.Progress{
		Phase: phases[e.stage], Stage: e.stage, PeerCount: e.roster.CountListed(), ProbingSeconds: math.Round(e.resultAt.Sub(e.record.StartedAt).Seconds()),
		UndecidedPairs: e.before.countUntestedPairs(peers), CandidateLinks: len(e.candidates), ProvedTwice: len(e.listProvedLinks(e.selectPeers(e.isMapped))),
	}
	for _, ends := range e.candidates {
		if len(e.before.listProofs(ends)) > 0 {
			progress.ProvedOnce++
		}
	}
	if e.stage == measurement.StageDiscover && len(e.before.rounds) > 0 {
		progress.Phase = sweep.PhaseProve
	}
	if progress.Fraction = 1; e.stage != measurement.StagePublish {
		progress.RemainingSeconds = e.estimateTimeLeft().Seconds()
		progress.Fraction = progress.ProbingSeconds / (progress.ProbingSeconds + progress.RemainingSeconds)
	}
	return progress
}

func (e *Engine) estimateTimeLeft() time.Duration {
	roundCount, delayRoundCount := 0, 1
	switch e.stage {
	case measurement.StageDiscover, measurement.StageProve:
		roundCount = max(usualRoundsPerSide-len(e.getCurrentSide().rounds), min(1, len(e.surveyWork(e.selectPeers(e.isMapped)).demands)))
		if e.stage == measurement.StageDiscover {
			roundCount += usualRoundsPerSide
		} else {
			delayRoundCount = 0
		}
	case measurement.StageInstant, measurement.StageBracket:
		roundCount = usualRoundsPerSide
	default:
	}
	return max(time.Second, time.Duration(roundCount)*(2*e.record.Settings.AbsenceHorizon+usualRoundOverhead)+time.Duration(delayRoundCount)*usualDelayRoundTime)
}
