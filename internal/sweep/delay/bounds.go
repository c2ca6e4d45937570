package delay

import (
	"cmp"
	"math"
	"slices"

	"gossipmap/internal/platform/parallel"
	"gossipmap/snapshot"
)

// offsetMarginPerDeviation is the 99th percentile of Student's t distribution with
// minErrorDrawCount degrees of freedom. It is not reduced for more draws, because links
// share the errors of the clocks, and one error beyond the margin makes many links miss.
const offsetMarginPerDeviation = 2.9

// Jitter is skewed: it can lengthen a transit by much more than its mean. These factors
// apply to its standard deviation.
const (
	lowerMarginPerDeviation = 2.6
	upperMarginPerDeviation = 2.1
)

const (
	// lagMarginFactor allows for the tail of the lag beyond maxMarginPerQuartile.
	lagMarginFactor = 1.1
	// jitterErrorPerLagMargin raises the upper bound, by at most the jitter. Lag inflates
	// the measured jitter, and subtracting that jitter then makes estimates too low.
	jitterErrorPerLagMargin = 0.4
)

// A growing queue can lengthen a transit without limit, but a draining queue can
// shorten it at most to 0. journal/delay-bounds.md has the calibration.
const (
	lowerMarginPerBacklog = 2.5
	upperMarginPerBacklog = 0.5
)

// biasPerJitter is the share of the mean jitter that is subtracted. Jitter is skewed:
// 1 gives a mean error of 0, and 0.9 a median error of 0.
const biasPerJitter = 0.95

// boundsCalculator converts the samples of a link to a delay with bounds.
type boundsCalculator struct {
	*offsetFit
	noise      *noiseModel
	backlog    float64
	sizeFactor float64
}

// computeDelays returns the delay of each link of fit. A link without samples
// gets the median estimate of the other links, and the bounds 0 and maxLinkDelay.
func computeDelays(fit *offsetFit, maxLinkDelay float64) []snapshot.Delay {
	computeDelay := selectCalculator(fit)
	delays := make([]snapshot.Delay, len(fit.links))
	parallel.ProcessRanges(len(fit.links), linksPerTask, func(start, end int) {
		for index := start; index < end; index++ {
			if link := fit.links[index]; len(link.samples) > 0 {
				delays[index] = computeDelay(link)
			}
		}
	})
	estimates := make([]float64, 0, len(fit.links))
	for index, link := range fit.links {
		if len(link.samples) > 0 {
			estimates = append(estimates, delays[index].Estimate)
		}
	}
	unmeasured := newDelay(0, computeQuantile(estimates, 0.5), maxLinkDelay)
	for index, link := range fit.links {
		if len(link.samples) == 0 {
			delays[index] = unmeasured
		}
	}
	return delays
}

// selectCalculator returns the function that computes the delay of a link with samples.
// That function is safe for concurrent use.
func selectCalculator(fit *offsetFit) func(linkSamples) snapshot.Delay {
	if fit.relay.hasAnnouncements() {
		return newAnnounceCalculator(fit).computeDelay
	}
	pairs, absoluteResiduals := fit.pairSamples()
	noise := newNoiseModel(fit, pairs, absoluteResiduals)
	calculator := boundsCalculator{fit, noise, estimateBacklog(fit, pairs, noise), computeSizeFactor(len(fit.links))}
	return func(link linkSamples) snapshot.Delay {
		if direct := fit.relay.appendDirect(make([]*sample, 0, len(link.samples)), link); len(direct) > 0 {
			return calculator.computeDirectDelay(link, direct)
		}
		return calculator.computeIndirectDelay(link)
	}
}

// computeDirectDelay estimates the delay as the winsorized mean of the direct samples.
func (c boundsCalculator) computeDirectDelay(link linkSamples, direct []*sample) snapshot.Delay {
	slices.SortStableFunc(direct, func(a, b *sample) int { return cmp.Compare(a.transit, b.transit) })
	lowMedian, highMedian := direct[(len(direct)-1)/2].transit, direct[len(direct)/2].transit
	lowerMargin, upperMargin := c.computeMargins(link, direct)
	width := lowerMargin + upperMargin
	mean := 0.0
	for _, timing := range direct {
		mean += min(max(timing.transit, lowMedian-width), highMedian+width) / float64(len(direct))
	}
	// If two samples disagree, either one can be the outlier.
	lowerMargin = max(lowerMargin, mean-lowMedian+lowerMargin/2)
	upperMargin = max(upperMargin, highMedian-mean+upperMargin/2)
	backlog := c.backlog * c.noise.computeLevel(link, direct[0], direct[len(direct)-1])
	// Jitter on the link adds to every sample, so residuals do not show it. A late echo
	// of the source can make the mean negative, and the upper margin then starts at 0.
	estimate := max(0, mean-biasPerJitter*c.jitter)
	return newDelay(estimate-math.Hypot(lowerMargin, lowerMarginPerBacklog*backlog), estimate,
		estimate+math.Hypot(upperMargin, upperMarginPerBacklog*backlog))
}

// computeIndirectDelay bounds the delay of a link without direct samples from
// its shortest transit.
func (c boundsCalculator) computeIndirectDelay(link linkSamples) snapshot.Delay {
	shortest := slices.MinFunc(link.samples, func(a, b sample) int { return cmp.Compare(a.transit, b.transit) })
	_, upperMargin := c.computeMargins(link, []*sample{&shortest})
	return newDelay(0, shortest.transit, max(0, shortest.transit)+upperMargin)
}

// computeMargins combines the jitter, the lag and the offset error of the mean of samples.
func (c boundsCalculator) computeMargins(link linkSamples, samples []*sample) (lower, upper float64) {
	// Lag has a heavier tail than jitter, so sizeFactor applies to it a second time.
	lagMargin := lagMarginFactor * c.sizeFactor * c.noise.computeLagMargin(link, samples)
	if len(samples) == 1 {
		lagMargin *= 2 // no second sample halves an outlier
	}
	symmetric := math.Hypot(lagMargin, offsetMarginPerDeviation*c.computeOffsetDeviation(samples))
	jitterDeviation := c.jitter * computeDeviationPerJitter(samples)
	lower = c.sizeFactor * math.Hypot(symmetric, lowerMarginPerDeviation*jitterDeviation)
	upper = c.sizeFactor * math.Hypot(symmetric, upperMarginPerDeviation*jitterDeviation)
	return lower, upper + min(jitterErrorPerLagMargin*lagMargin, c.jitter)
}

// newDelay rounds to microseconds and enforces 0 <= lower <= estimate <= upper.
func newDelay(lower, estimate, upper float64) snapshot.Delay {
	roundValue := func(value float64) float64 { return math.Round(max(value, 0)*1000) / 1000 }
	return snapshot.Delay{Lower: roundValue(min(lower, estimate)), Estimate: roundValue(estimate), Upper: roundValue(max(upper, estimate))}
}
