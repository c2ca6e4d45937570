package delay

import (
	"cmp"
	"math"
	"slices"

	"gossipmap/snapshot"
)

// offsetMarginPerDeviation is the 99th percentile of Student's t distribution with
// minErrorDrawCount degrees of freedom. It is not reduced for more draws, because links
// share the errors of the clocks, and one error beyond the margin makes many links miss.
const offsetMarginPerDeviation = 2.9

const (
	// deviationPerLagMargin converts the margin of two samples to the deviation of one.
	deviationPerLagMargin = 0.42
	// jitterErrorPerLagMargin raises the upper bound, by at most the jitter. Lag inflates
	// the measured jitter, and subtracting that jitter then makes estimates too low.
	jitterErrorPerLagMargin = 0.4
)

// minMargin, in ms, covers rounding on input without noise.
const minMargin = 0.05

// widthPerPositiveThreshold makes the threshold of mapToPositive about one standard deviation.
const widthPerPositiveThreshold = 4

// A growing queue can lengthen a transit without limit, but a draining queue can
// shorten it at most to 0. journal/delay-bounds.md has the calibration.
const (
	lowerMarginPerBacklog = 2.5
	upperMarginPerBacklog = 0.5
)

// boundsCalculator converts the samples of a link to a delay with bounds.
type boundsCalculator struct {
	*offsetFit
	noise      *noiseModel
	backlog    float64
	sizeFactor float64
}

// computeDelay requires a link with at least one sample. Without a direct one, the
// shortest transit gives the estimate and the upper bound.
func (c boundsCalculator) computeDelay(link *linkSamples) snapshot.Delay {
	if direct := c.relay.appendDirect(make([]*sample, 0, 8), *link); len(direct) > 0 {
		return c.combineSamples(link, direct)
	}
	shortest := slices.MinFunc(link.samples, func(a, b sample) int { return cmp.Compare(a.transit, b.transit) })
	delay := c.combineSamples(link, []*sample{&shortest})
	delay.Lower = 0
	return delay
}

// combineSamples widens the posterior of samples by the errors that they share.
func (c boundsCalculator) combineSamples(link *linkSamples, samples []*sample) snapshot.Delay {
	values, minLevel := make([]noisyValue, 0, 8), math.Inf(1)
	for _, timing := range samples {
		level := c.noise.computeLevel(link, timing)
		// Lag has a heavier tail than jitter, so sizeFactor applies to it twice more.
		lagDeviation := deviationPerLagMargin * c.sizeFactor * c.sizeFactor * c.noise.computeLagMargin(level)
		deviation := math.Sqrt(c.jitter*c.jitter*timing.getJitterVariance() + lagDeviation*lagDeviation)
		values, minLevel = append(values, noisyValue{timing.transit - c.jitter, deviation}), min(minLevel, level)
	}
	lower, mean, upper := summarizePosterior(values, c.jitter)
	estimate := mapToPositive(mean, (upper-lower)/widthPerPositiveThreshold)
	offsetMargin, backlog := offsetMarginPerDeviation*c.computeOffsetDeviation(samples), c.backlog*minLevel
	// No equation determines the rate error that all clocks share.
	offsetMargin = math.Hypot(offsetMargin, minMargin+clockRateDeviation*estimate)
	// In a small map, the residuals can understate the lag by chance.
	jitterError := min(jitterErrorPerLagMargin*c.noise.computeLagMargin(minLevel)+(c.sizeFactor-1)*c.jitter, c.jitter)
	lowerMargin := c.sizeFactor * math.Hypot(estimate-lower, offsetMargin)
	upperMargin := c.sizeFactor * (math.Hypot(upper-mean, offsetMargin) + jitterError)
	return newDelay(estimate-math.Hypot(lowerMargin, lowerMarginPerBacklog*backlog), estimate,
		estimate+math.Hypot(upperMargin, upperMarginPerBacklog*backlog))
}

// newDelay rounds to microseconds and enforces 0 <= lower <= estimate <= upper.
func newDelay(lower, estimate, upper float64) snapshot.Delay {
	roundValue := func(value float64) float64 { return math.Round(max(value, 0)*1000) / 1000 }
	return snapshot.Delay{Lower: roundValue(min(lower, estimate)), Estimate: roundValue(estimate), Upper: roundValue(max(upper, estimate))}
}
