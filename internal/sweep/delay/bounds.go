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
// shorten it at most to 0.
// journal/delay-bounds.md and journal/delay-episodes.md have the calibration.
const (
	lowerMarginPerBacklog = 2.5
	upperMarginPerBacklog = 1.5
)

// Where even marker windows lag more than they jitter, each star builds a queue in which its own
// echoes wait. All samples of a link share that error, so the residuals do not show it. Nor do
// they show the error of legs whose every round trip has lagged.
const sharedMarginPerLag, sharedMarginPerLegBias = 1.5, 4

// About 1% of the samples exceed their link's delay by detourGapPerMargin times the margin of two.
const detourGapPerMargin = 1.7

// boundsCalculator converts the samples of a link to a delay with bounds.
type boundsCalculator struct {
	*offsetFit
	noise      [classCount]*noiseModel
	backlog    float64
	sizeFactor float64
	hubMargin  float64
}

// computeDelay requires a link with at least one sample. Without a direct one, the
// shortest transit gives the estimate and the upper bound.
func (c boundsCalculator) computeDelay(link *linkSamples) snapshot.Delay {
	if direct := c.relay.appendDirect(make([]*sample, 0, 8), *link); len(direct) > 0 {
		return c.coverDetours(link, direct, c.combineClasses(link, direct))
	}
	shortest := slices.MinFunc(link.samples, func(a, b sample) int { return cmp.Compare(a.transit, b.transit) })
	delay := c.combineClasses(link, []*sample{&shortest})
	delay.Lower = 0
	return delay
}

// coverDetours corrects the delay of all samples if it is clearly below each exclusive one. In open
// batches, a path through hidden peers can have been faster than the link. A single exclusive sample can as well
// have stalled, so it only raises the upper bound.
func (c boundsCalculator) coverDetours(link *linkSamples, samples []*sample, combined snapshot.Delay) snapshot.Delay {
	exclusive := make([]*sample, 0, 8)
	for _, timing := range samples {
		if !c.batches[timing.batch].isExclusive {
			continue
		}
		// The sample's own noise level would include the residual of the detour.
		margin := max(c.noise[timing.class].marginPerLevel*float64(timing.episodeLevel), marginPerJitter*c.jitter)
		if timing.transit-c.jitter <= combined.Estimate+detourGapPerMargin*margin {
			return combined
		}
		exclusive = append(exclusive, timing)
	}
	if len(exclusive) == 0 {
		return combined
	}
	direct := c.combineClasses(link, exclusive)
	if combined.Upper = max(combined.Upper, direct.Upper); len(exclusive) > 1 {
		combined.Estimate = direct.Estimate
	}
	return combined
}

// interval is an estimate with its distances from the lower and the upper bound.
type interval struct{ estimate, lowerMargin, upperMargin float64 }

func (i interval) getLower() float64 { return i.estimate - i.lowerMargin }
func (i interval) getUpper() float64 { return i.estimate + i.upperMargin }

// addMargin adds an independent error.
func (i interval) addMargin(margin float64) interval {
	return interval{i.estimate, math.Hypot(i.lowerMargin, margin), math.Hypot(i.upperMargin, margin)}
}

// combineClasses weights the classes of samples by their precision. If they contradict each other, the
// bounds cover both. Deferred samples then give the estimate.
func (c boundsCalculator) combineClasses(link *linkSamples, samples []*sample) snapshot.Delay {
	split := slices.IndexFunc(samples, func(timing *sample) bool { return timing.class == deferredClass })
	if split <= 0 {
		only, offsetMargin := c.combineSamples(link, samples)
		only = only.addMargin(offsetMargin)
		return newDelay(only.getLower(), only.estimate, only.getUpper())
	}
	wave, waveOffsetMargin := c.combineSamples(link, samples[:split])
	deferred, deferredOffsetMargin := c.combineSamples(link, samples[split:])
	if wave.getLower() > deferred.getUpper() || deferred.getLower() > wave.getUpper() {
		wave, deferred = wave.addMargin(waveOffsetMargin), deferred.addMargin(deferredOffsetMargin)
		return newDelay(min(wave.getLower(), deferred.getLower()), deferred.estimate, max(wave.getUpper(), deferred.getUpper()))
	}
	widthRatio := (wave.lowerMargin + wave.upperMargin) / (deferred.lowerMargin + deferred.upperMargin)
	waveWeight := 1 / (1 + widthRatio*widthRatio)
	merged := interval{
		estimate:    waveWeight*wave.estimate + (1-waveWeight)*deferred.estimate,
		lowerMargin: math.Hypot(waveWeight*wave.lowerMargin, (1-waveWeight)*deferred.lowerMargin),
		upperMargin: math.Hypot(waveWeight*wave.upperMargin, (1-waveWeight)*deferred.upperMargin),
	}.addMargin(waveWeight*waveOffsetMargin + (1-waveWeight)*deferredOffsetMargin)
	return newDelay(merged.getLower(), merged.estimate, merged.getUpper())
}

// combineSamples widens the posterior of samples, which have one class, by the errors that they
// share. It returns the margin for the error of the fit apart, because all classes share that.
func (c boundsCalculator) combineSamples(link *linkSamples, samples []*sample) (combined interval, offsetMargin float64) {
	values, minLevel, noise := make([]noisyValue, 0, 8), math.Inf(1), c.noise[samples[0].class]
	for _, timing := range samples {
		level := noise.computeLevel(link, timing) * float64(timing.episodeLevel)
		// Lag has a heavier tail than jitter, so sizeFactor applies to it twice more.
		lagDeviation := deviationPerLagMargin * c.sizeFactor * c.sizeFactor * noise.computeLagMargin(level)
		deviation := math.Sqrt(c.jitter*c.jitter*timing.getJitterVariance() + lagDeviation*lagDeviation)
		values, minLevel = append(values, noisyValue{timing.transit - c.jitter, deviation}), min(minLevel, level)
	}
	lower, mean, upper := summarizePosterior(values, c.jitter)
	estimate, backlog, hubMargin := mapToPositive(mean, (upper-lower)/widthPerPositiveThreshold), 0.0, 0.0
	if samples[0].class == waveClass {
		if backlog = c.backlog * minLevel; c.hubs.isHub[link.peers[0]] || c.hubs.isHub[link.peers[1]] {
			hubMargin = c.hubMargin
		}
	}
	// No equation determines the rate error that all clocks share.
	offsetMargin = math.Hypot(offsetMarginPerDeviation*c.computeOffsetDeviation(samples), minMargin+clockRateDeviation*estimate)
	offsetMargin = math.Hypot(offsetMargin, c.computeQueueMargin())
	if samples[0].class == deferredClass {
		excessLag := noise.computeLagMargin(minLevel) - marginPerJitter*max(c.jitter, minAccuracy)
		offsetMargin = math.Hypot(offsetMargin, sharedMarginPerLag*max(0, excessLag)+sharedMarginPerLegBias*max(0, c.model.meanLegBias-c.jitter/2))
	}
	// In a small map, the residuals can understate the lag by chance.
	jitterError := min(jitterErrorPerLagMargin*noise.computeLagMargin(minLevel)+(c.sizeFactor-1)*c.jitter, c.jitter)
	return interval{
		estimate:    estimate,
		lowerMargin: math.Hypot(c.sizeFactor*(estimate-lower), lowerMarginPerBacklog*backlog),
		upperMargin: math.Hypot(c.sizeFactor*(upper-mean+jitterError), upperMarginPerBacklog*c.excludeJitter(backlog)),
	}.addMargin(hubMargin), c.sizeFactor * offsetMargin
}

// excludeJitter returns the part of backlog that a queue has caused. Jitter alone shows as a backlog of up to its mean.
func (c boundsCalculator) excludeJitter(backlog float64) float64 {
	return math.Sqrt(max(0, backlog*backlog-c.jitter*c.jitter))
}

// computeQueueMargin covers the small errors that queues leave in all samples of a link and in its legs, even in
// quiet periods. The margins for a jitter of minAccuracy hide them.
func (c boundsCalculator) computeQueueMargin() float64 {
	lag := c.noise[waveClass].computeLagMargin(1) + c.excludeJitter(c.backlog)
	return 2 * min(lag, max(0, minAccuracy-c.jitter))
}

// newDelay rounds to microseconds and enforces 0 <= lower <= estimate <= upper.
func newDelay(lower, estimate, upper float64) snapshot.Delay {
	roundValue := func(value float64) float64 { return math.Round(max(value, 0)*1000) / 1000 }
	return snapshot.Delay{Lower: roundValue(min(lower, estimate)), Estimate: roundValue(estimate), Upper: roundValue(max(upper, estimate))}
}
