package delay

import "math"

const (
	// medianChangePerJitter is the median of |a + b - c - d| for four exponential variables of mean 1.
	medianChangePerJitter = 1.146
	// quietBatchFraction is the quantile of the batches' medians that is assumed to have no lag.
	quietBatchFraction = 0.1
	// quietBatchBias, divided by the square root of a batch's change count, is the amount by
	// which sampling error lowers the logarithm of that quantile: 1.28 standard errors.
	quietBatchBias = 1.8
	// minGapChangeCount changes give the jitter with a standard error of 2%.
	minGapChangeCount = 4000
)

// changeSummary describes, for one batch, the absolute differences between each
// connection's round trip and its previous one.
type changeSummary struct {
	median float64
	count  int
}

// estimateJitter returns the mean delay that jitter adds to one frame. It uses
// the batches with the least noise, because the scheduling lag of a prober
// lengthens round trips but not the transit of a link. With few connections the lowest
// medians are low by chance, so it corrects them, at most up to the median batch.
func (e *Estimator) estimateJitter() float64 {
	medians, corrected := make([]float64, len(e.roundTripChanges)), make([]float64, len(e.roundTripChanges))
	for index, changes := range e.roundTripChanges {
		medians[index] = changes.median
		corrected[index] = changes.median * math.Exp(quietBatchBias/math.Sqrt(float64(changes.count)))
	}
	return min(computeQuantile(corrected, quietBatchFraction), computeQuantile(medians, 0.5)) / medianChangePerJitter
}

// limitJitter lowers the jitter to what the changes of the echo gaps show, if they are enough.
// Their noise is that of round trips, without a lag that is common to both readings.
func (f *offsetFit) limitJitter(gapChanges []float64) {
	if len(gapChanges) >= minGapChangeCount {
		f.jitter = max(min(f.jitter, computeQuantile(gapChanges, 0.5)/medianChangePerJitter), minJitter)
	}
}

// minSampleVariance is the result of getJitterVariance if both echoes have two readings.
const minSampleVariance = 1.5

// getJitterVariance returns the variance of the transit under exponential jitter of mean 1,
// which applies to the link and to both echoes.
func (s *sample) getJitterVariance() float64 {
	getEndVariance := func(end sampleEnd) float64 {
		if end.hasTwoReadings && end.isExact {
			return 0.25 // the smaller of two jitters
		}
		return 1
	}
	return 1 + getEndVariance(s.source) + getEndVariance(s.sink)
}
