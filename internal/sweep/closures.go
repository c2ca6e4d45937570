package sweep

import (
	"math"

	"gonum.org/v1/gonum/mathext"

	"gossipmap/internal/sweep/infer"
)

// This file bounds the closure rate from above. A small map sees few closures even at a high rate.

const (
	// closureConfidence is the one-sided confidence level of the bound from each sample.
	closureConfidence = 0.95
	// maxSaturation is the share of its steady-state value above which the closed share of a sample no longer shows the rate.
	maxSaturation = 0.5
)

// closureSample states that closureCount of linkCount links closed in linkSeconds of all of them together.
type closureSample struct {
	linkCount, closureCount int
	linkSeconds             float64
}

func newClosureSample(churn infer.Churn) closureSample {
	return closureSample{len(churn.Links), churn.ClosureCount, churn.LinkSeconds}
}

// computeRateBound returns the upper confidence bound of a Poisson rate. It allows for links that
// have closed and returned between two probes, at odds times the closure rate.
func (s closureSample) computeRateBound(odds float64) float64 {
	bound := mathext.GammaIncRegInv(float64(s.closureCount+1), closureConfidence) / max(s.linkSeconds, 1)
	switch saturation := odds * float64(s.closureCount) / float64(max(1, s.linkCount)); {
	case saturation > maxSaturation:
		return math.Inf(1)
	case saturation > 0:
		return bound * -math.Log1p(-saturation) / saturation
	default:
		return bound
	}
}

// computeClosureRateBound returns the lowest bound of two samples, and at least rates.closureRate. The longer sample
// counts the pairs that relays have carried as closures, which only raises its bound.
func (e *Engine) computeClosureRateBound(rates churnRates) float64 {
	odds, allPasses := rates.odds.getMeanOdds(), newClosureSample(e.state.MeasureChurn(false))
	return max(rates.closureRate, min(rates.sample.computeRateBound(0), allPasses.computeRateBound(odds)))
}
