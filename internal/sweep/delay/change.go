package delay

import (
	"math"
	"time"
)

// A change must exceed each of these multiples.
const (
	// minChangePerJitter is exceeded by jitter alone about once in a million pairs.
	minChangePerJitter = 15
	// minChangePerOutlier applies to the largest residual between samples on one side of the instant.
	minChangePerOutlier = 2
	// minChangePerPercentile applies to the 99th percentile of all residuals.
	minChangePerPercentile = 4
	// minChangePerOffsetDeviation applies to the error of the fit, and adds to the others.
	minChangePerOffsetDeviation = 6
)

// changeDetector finds links whose delay differs before and after the instant. A false
// detection withholds a real link, so the threshold is above all other noise of the sweep.
type changeDetector struct {
	noise   *noiseModel
	instant time.Time
	// threshold applies at a noise level of 1.
	threshold float64
}

func newChangeDetector(noise *noiseModel, pairs []samplePair, instant time.Time) changeDetector {
	percentile := computeQuantile(listAbsoluteResiduals(noise.fit.selectPairs()), 0.99)
	d := changeDetector{noise, instant, max(minChangePerJitter*max(noise.fit.jitter, 1), minChangePerPercentile*percentile)}
	for _, pair := range pairs {
		if size := minChangePerOutlier * math.Abs(pair.computeResidual()); size > d.threshold && d.isEarly(pair.first) == d.isEarly(pair.second) {
			d.threshold = max(d.threshold, size/noise.computePairLevel(pair))
		}
	}
	return d
}

func (d changeDetector) isEarly(timing *sample) bool {
	return d.noise.fit.batches[timing.batch].releasedAt.Before(d.instant)
}

// hasChanged reports whether link has direct samples on both sides of the instant, and each
// earlier one disagrees with each later one.
func (d changeDetector) hasChanged(link *linkSamples) (hasDisagreement bool) {
	fit := d.noise.fit
	direct := fit.relay.appendDirect(make([]*sample, 0, 8), *link)
	for index, first := range direct {
		for _, second := range direct[:index] {
			if d.isEarly(first) == d.isEarly(second) {
				continue
			}
			pair := samplePair{link, first, second}
			size := math.Abs(pair.computeResidual())
			if size <= d.threshold || size <= d.threshold*d.noise.computePairLevel(pair)+minChangePerOffsetDeviation*math.Sqrt(fit.computePairVariance(pair)) {
				return false
			}
			hasDisagreement = hasDisagreement || first.isExact() && second.isExact()
		}
	}
	return hasDisagreement
}
