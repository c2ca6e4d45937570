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
	// instantFraction is the usual share of a sweep's duration before the instant.
	instantFraction = 0.72
	// discoveryExponent relates time to the logarithm of the undecided share of pairs,
	// which falls about as the fourth power of time.
	discoveryExponent = 0.25
	// publishFraction is the share of the duration before publication starts.
	publishFraction = 0.98
)

// GetProgress describes the sweep. Its Fraction never decreases.
func (e *Engine) GetProgress() measurement.Progress {
	e.updatePhase()
	current := e.work
	name, fraction := e.estimateProgress()
	if e.record.Settings.ExclusiveChannels && e.state.GetExclusiveBatchCount() == 0 && e.exclusiveIn > 0 && e.phase != phasePublish {
		// No second proof is possible until the first channel has expired.
		elapsed := max(0, e.state.GetTime().Sub(e.record.StartedAt).Seconds())
		fraction = min(fraction, instantFraction*elapsed/(elapsed+e.exclusiveIn.Seconds()))
	}
	provedTwiceCount := 0
	if e.hasInstant() {
		provedTwiceCount = current.linkCount - current.notProvedTwiceCount
	}
	e.fraction = max(e.fraction, fraction)
	return measurement.Progress{
		Phase:          name,
		Fraction:       e.fraction,
		PeerCount:      e.state.GetRoster().CountListed(),
		UndecidedPairs: current.undecidedPairCount,
		CandidateLinks: current.linkCount,
		ProvedOnce:     current.linkCount - current.unprovedCount,
		ProvedTwice:    provedTwiceCount,
	}
}

func (e *Engine) estimateProgress() (phaseName string, fraction float64) {
	switch current := e.work; {
	case !e.hasProbed:
		return PhaseDiscover, 0
	case e.phase == phasePublish:
		return PhasePublish, publishFraction
	case e.hasInstant():
		finishedShare := 1 - float64(current.unfinishedCount)/float64(max(current.linkCount, 1))
		return PhaseProveAgain, instantFraction + (publishFraction-instantFraction)*finishedShare
	default:
		leftover := current.countUnfinished()
		logarithmicShare := 1 - math.Log1p(leftover)/math.Log1p(max(float64(countPairs(e.corePeerCount)), leftover, 1))
		if phaseName = PhaseDiscover; current.undecidedPairCount < int64(current.unfinishedCount) || e.phase != phaseFirstProofs {
			phaseName = PhaseProve
		}
		return phaseName, instantFraction * math.Pow(logarithmicShare, discoveryExponent)
	}
}
