package delay

import "slices"

// maxQuantileSampleCount bounds the cost of computeQuantile.
const maxQuantileSampleCount = 8192

// selectEvenly returns a copy of at most maxQuantileSampleCount evenly spaced values.
func selectEvenly[T any](values []T) []T {
	subset := make([]T, min(len(values), maxQuantileSampleCount))
	for index := range subset {
		subset[index] = values[index*len(values)/len(subset)]
	}
	return subset
}

// computeQuantile returns the quantile of values at fraction, or 0 if values is
// empty. It reads an evenly spaced subset of a long slice, and modifies nothing.
func computeQuantile(values []float64, fraction float64) float64 {
	if len(values) == 0 {
		return 0
	}
	subset := selectEvenly(values)
	slices.Sort(subset)
	return subset[min(int(fraction*float64(len(subset))), len(subset)-1)]
}

// estimateDeviation returns the standard deviation of the normal distribution
// that has the same median absolute value as the residuals.
func estimateDeviation(absoluteResiduals []float64) float64 {
	return 1.4826 * computeQuantile(absoluteResiduals, 0.5)
}

// computeRobustWeight returns the inverse variance of a residual under the Cauchy
// loss, tuned to 95% efficiency on normal noise.
func computeRobustWeight(residual, deviation float64) float64 {
	const tuning = 2.385
	return 1 / (deviation*deviation + residual*residual/(tuning*tuning))
}
