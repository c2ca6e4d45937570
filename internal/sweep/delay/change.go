package delay

import (
	"math"
	"slices"
	"time"

	"gossipmap/internal/platform/parallel"
)

const (
	// A change must exceed minChangePerJitter times the jitter, or times 1 ms if that is more,
	// and minChangePerPercentile times the 99th percentile of the residuals.
	minChangePerJitter, minChangePerPercentile = 8, 2
	// minChangePerOffsetDeviation applies to the error of the fit, and adds to that threshold.
	minChangePerOffsetDeviation = 3
	// A change must also exceed minChangePerOutlier times the largest outlier of the sweep.
	minChangePerOutlier = 1.2
	// A change below certainChangePerThreshold times the resulting threshold is only suspect.
	certainChangePerThreshold = 2
	// At most minChangeLimit links, plus one in linksPerAllowedChange, count as changed.
	minChangeLimit, linksPerAllowedChange = 3, 50_000
)

// classifyLinks tells, for each link with samples, whether its delay differs before and after the
// instant. A false detection withholds a real link, so the threshold rises with the lag.
func classifyLinks(noise *noiseModel, instant time.Time) []Status {
	fit := noise.fit
	percentile := computeQuantile(listAbsoluteResiduals(selectEvenly(noise.pairs)), 0.99)
	threshold := max(minChangePerJitter*max(fit.jitter, 1), minChangePerPercentile*percentile)
	changes, outliers := make([]float64, len(fit.links)), make([]float64, len(fit.links)+1)
	parallel.ProcessRanges(len(fit.links), linksPerTask, func(start, end int) {
		var direct []*sample
		for index := start; index < end; index++ {
			link := &fit.links[index]
			direct = slices.DeleteFunc(fit.relay.appendDirect(direct[:0], *link), func(timing *sample) bool { return !timing.isExact() })
			slices.SortFunc(direct, func(a, b *sample) int { return int(a.batch - b.batch) })
			changes[index], outliers[index] = measureChange(noise, link, direct, instant, threshold), measureOutlier(noise, link, direct)
		}
	})
	threshold = max(threshold, minChangePerOutlier*slices.Max(outliers))
	largest := slices.DeleteFunc(slices.Clone(changes), func(change float64) bool { return change <= threshold })
	if excessCount := len(largest) - minChangeLimit - len(changes)/linksPerAllowedChange; excessCount > 0 {
		slices.Sort(largest)
		threshold = largest[excessCount-1]
	}
	statuses := make([]Status, len(changes))
	for index, change := range changes {
		switch {
		case change > certainChangePerThreshold*threshold:
			statuses[index] = StatusChanged
		case change > threshold:
			statuses[index] = StatusSuspect
		default:
			statuses[index] = StatusMeasured
		}
	}
	return statuses
}

// AddInstant records a committed instant. If a link's delay changes across it, an estimate for a later one ignores its earlier samples.
func (e *Estimator) AddInstant(instant time.Time) { e.instants = append(e.instants, instant) }

// fitCurrentSamples is fitOffsets without the samples that precede a change of their link's delay across
// an instant before the given one. Those have stalled, or have timed an earlier connection.
func (e *Estimator) fitCurrentSamples(links []linkSamples, instant time.Time) (*offsetFit, error) {
	fit, err := e.fitOffsets(links)
	for _, earlier := range e.instants {
		if err == nil && earlier.Before(instant) && !fit.relay.hasAnnouncements() && fit.removeObsoleteSamples(earlier) {
			fit, err = e.fitOffsets(links)
		}
	}
	return fit, err
}

// removeObsoleteSamples invalidates f if it returns true.
func (f *offsetFit) removeObsoleteSamples(instant time.Time) (hasRemoved bool) {
	noise := newNoiseModels(f, slices.Collect(f.iteratePairs(f.links, 1)))
	for index, status := range classifyLinks(noise[waveClass], instant) {
		if link := &f.links[index]; status != StatusMeasured {
			link.samples = slices.DeleteFunc(link.samples, func(timing sample) bool { return f.batches[timing.batch].releasedAt.Before(instant) })
			hasRemoved = true
		}
	}
	return hasRemoved
}

// measureChange returns the smallest disagreement between a sample before the instant and
// one after it, at a noise level of 1. It returns 0 without such a pair, or if one is within threshold.
func measureChange(noise *noiseModel, link *linkSamples, samples []*sample, instant time.Time, threshold float64) (change float64) {
	isEarly := func(timing *sample) bool { return noise.fit.batches[timing.batch].releasedAt.Before(instant) }
	for index, first := range samples {
		for _, second := range samples[:index] {
			if isEarly(first) == isEarly(second) {
				continue
			}
			pair := samplePair{link, first, second}
			size := math.Abs(pair.computeResidual())
			if size > threshold {
				size = (size - minChangePerOffsetDeviation*math.Sqrt(noise.fit.computePairVariance(pair))) / noise.computePairLevel(pair)
			}
			if size <= threshold {
				return 0
			}
			if change == 0 || size < change {
				change = size
			}
		}
	}
	return change
}

// measureOutlier returns the largest amount, at a noise level of 1, by which a sample lies outside
// the range of its predecessor and its successor. A change of the delay does not cause that.
func measureOutlier(noise *noiseModel, link *linkSamples, samples []*sample) (outlier float64) {
	for index := 1; index+1 < len(samples); index++ {
		previous, current, next := samples[index-1].transit, samples[index].transit, samples[index+1].transit
		if size := max(current-max(previous, next), min(previous, next)-current); size > outlier {
			outlier = max(outlier, size/noise.computeLevel(link, samples[index]))
		}
	}
	return outlier
}
