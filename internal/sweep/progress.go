package sweep

import (
	"math"

	"gossipmap/internal/measurement"
)

// The values of measurement.Progress.Phase, in order.
const (
	PhaseDiscover   = "discover"
	PhaseProve      = "prove"
	PhaseProveAgain = "prove-again"
	PhasePublish    = "publish"
)

const (
	// publishFraction is the share of the duration before publication starts.
	publishFraction = 0.98
	// fractionTolerance is the most by which a reported fraction exceeds the current estimate.
	fractionTolerance = 0.15
)

// describeProgress describes the sweep. Its Fraction is the elapsed time over the sum of that and the
// estimated time left. It decreases only if much work is added, as when the instant is withdrawn.
func (e *Engine) describeProgress() measurement.Progress {
	s := e.sequencer
	progress := measurement.Progress{
		Phase:          PhaseProve,
		Stage:          s.stage,
		ProbingSeconds: math.Round(s.pace.probingTime.Seconds()),
		PeerCount:      e.state.GetRoster().CountListed(),
		UndecidedPairs: s.work.undecidedPairCount,
		CandidateLinks: s.work.linkCount,
		ProvedOnce:     s.work.linkCount - s.work.unprovedCount,
	}
	if s.stage == measurement.StageDiscover && s.work.undecidedPairCount >= int64(s.work.unfinishedCount) || !s.pace.hasProbed() {
		progress.Phase, progress.Stage = PhaseDiscover, measurement.StageDiscover
	} else if e.hasInstant() {
		progress.Phase, progress.ProvedTwice = PhaseProveAgain, s.work.linkCount-s.work.notProvedTwiceCount
	}
	if elapsed := e.state.GetTime().Sub(e.record.StartedAt).Seconds(); s.pace.hasProbed() && elapsed > 0 {
		secondsLeft := s.estimateSecondsLeft() + s.estimateRediscoverySeconds()
		if s.stage == measurement.StageWait {
			secondsLeft += max(0, e.hiddenTask.getTimeLeft(e).Seconds())
		}
		if !math.IsInf(secondsLeft, 1) {
			progress.RemainingSeconds = math.Ceil(secondsLeft)
		}
		estimate := publishFraction * elapsed / (elapsed + secondsLeft)
		s.fraction = min(max(s.fraction, estimate), estimate+fractionTolerance*(1-estimate))
	}
	if s.stage == measurement.StagePublish {
		progress.Phase, progress.RemainingSeconds, s.fraction = PhasePublish, 0, publishFraction
	}
	progress.Fraction = s.fraction
	e.hiddenTask.describeProgress(&progress)
	return progress
}

func (s *sequencer) estimateSecondsLeft() float64 {
	passSeconds, stallSeconds := s.estimatePassTime().Seconds(), 0.0
	switch s.stage {
	case measurement.StageWait, measurement.StageRefresh, measurement.StageInstant, measurement.StageRediscover:
	default: // a wait without gain is expected to last as long again, up to its timeout
		stallSeconds = max(0, min(s.stall.gainTime, stallTimeout-s.stall.gainTime).Seconds())
	}
	if !s.hasInstant() {
		discoverySeconds := 0.0
		if s.stage == measurement.StageDiscover {
			discoverySeconds = s.pace.estimateDiscoverySeconds(s.work)
		}
		waitSeconds := s.channelWait.Seconds()
		if s.channelWait > 0 && s.needsExclusiveProofs() {
			waitSeconds += passSeconds
		}
		if !s.needsCitableProofs() {
			passSeconds *= 2
		} else if s.areOpenProofsOver {
			discoverySeconds = min(discoverySeconds, passSeconds)
		}
		return max(discoverySeconds, waitSeconds, stallSeconds) + passSeconds + resultDelay.Seconds()
	}
	// A star that awaits its rechecks is half done. The usual duration counts less as the pass goes on.
	leftShare := (float64(s.work.unfinishedCount) - float64(len(s.work.recheckLinks))/2) / float64(max(1, s.work.linkCount))
	seconds := leftShare * (leftShare*passSeconds + (1+leftShare)*(s.pace.probingTime-s.pace.first.at).Seconds())
	if len(s.work.recheckLinks)+s.work.unconfirmedCount > 0 {
		seconds += s.record.Settings.AbsenceHorizon.Seconds() / 2
	}
	// Tasks are likewise expected to take as long again.
	return max(seconds+s.channelWait.Seconds(), stallSeconds, s.stall.otherTime.Seconds()) + resultDelay.Seconds()
}
