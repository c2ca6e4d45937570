package sweep

import (
	"math"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// The values of measurement.Progress.Phase, in order.
const (
	PhaseDiscover   = "discover"
	PhaseProve      = "prove"
	PhaseProveAgain = "prove-again"
	PhaseRetest     = "retest"
	PhasePublish    = "publish"
)

const (
	// instantFraction is the usual share of a sweep's duration before the instant, and
	// retestInstantFraction the share if hidden relays cause retests.
	instantFraction       = 0.72
	retestInstantFraction = 0.2
	// discoveryExponent relates time to the logarithm of the undecided share of pairs,
	// which falls about as the fourth power of time.
	discoveryExponent = 0.25
	// publishFraction is the share of the duration before publication starts.
	publishFraction = 0.98
)

// GetProgress describes the sweep. Its Fraction never decreases.
func (e *Engine) GetProgress() measurement.Progress {
	current := e.getWork()
	phase, fraction := e.estimateProgress(current)
	if e.state.RequiresExclusiveProof && e.state.GetExclusiveBatchCount() == 0 && phase != PhasePublish {
		// No second proof is possible until the first channel has expired.
		waitedShare := e.state.GetTime().Sub(e.record.StartedAt).Seconds() / gossip.ChannelExpiry.Seconds()
		fraction = min(fraction, instantFraction*waitedShare)
	}
	e.fraction = max(e.fraction, fraction)
	return measurement.Progress{
		Phase:          phase,
		Fraction:       e.fraction,
		PeerCount:      e.state.GetRoster().CountListed(),
		UndecidedPairs: current.undecidedPairCount,
		CandidateLinks: e.state.GetTable().GetCandidateCount(),
		ProvedOnce:     current.provedOnceCount,
		ProvedTwice:    current.provedTwiceCount,
	}
}

func (e *Engine) estimateProgress(current *work) (phase string, fraction float64) {
	if e.state.GetBatchCount() == 0 {
		return PhaseDiscover, 0
	}
	phase, boundary := PhaseProveAgain, instantFraction
	if current.assessment.IsRepeating() {
		phase, boundary = PhaseRetest, retestInstantFraction
	}
	finishedShare := float64(current.linkCount-current.unfinishedCount) / float64(max(current.linkCount, 1))
	if !e.state.HasInstant() {
		pairCount := float64(e.corePeerCount) * float64(e.corePeerCount-1) / 2
		leftover := float64(current.undecidedPairCount) + float64(current.unfinishedCount)
		logarithmicShare := 1 - math.Log1p(leftover)/math.Log1p(max(pairCount, leftover, 1))
		if phase = PhaseDiscover; current.undecidedPairCount < int64(current.unfinishedCount) {
			phase = PhaseProve
		}
		return phase, boundary * math.Pow(logarithmicShare, discoveryExponent)
	}
	if e.isPhaseComplete() {
		return PhasePublish, publishFraction
	}
	if current.assessment.IsRepeating() {
		finishedShare = float64(current.credit) / float64(max(current.credit+current.remainingProbeCount, 1))
	}
	return phase, boundary + (publishFraction-boundary)*finishedShare
}
