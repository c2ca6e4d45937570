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

// computeDeviationPerJitter returns the standard deviation of the mean transit of samples
// under exponential jitter of mean 1, which applies to the link and to both echoes.
func computeDeviationPerJitter(samples []*sample) float64 {
	getEchoVariance := func(readings *echo) float64 {
		if readings.hasTwoReadings() {
			return 0.25 // the smaller of two jitters
		}
		return 1
	}
	variance := 0.0
	for _, timing := range samples {
		variance += 1 + getEchoVariance(&timing.source) + getEchoVariance(&timing.sink)
	}
	return math.Sqrt(variance) / float64(len(samples))
}
