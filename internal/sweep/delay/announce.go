package delay

import (
	"cmp"
	"math"
	"slices"

	"gossipmap/snapshot"
)

const (
	// tailFraction is the quantile that bounds processing times and request waits.
	tailFraction = 0.99
	// commonProcessingTime bounds the signature verification that lengthens all
	// transits equally, and that residuals therefore do not show.
	commonProcessingTime = 5
)

// announceCalculator computes delays under RelayPushOrAnnounce, in which
//
//	pushed transit    = delay + processing time
//	announced transit = 3*delay + request wait
//
// Both terms only add and grow with the peers' load, so it measures their range
// in the sweep and bounds each link by its shortest transit.
// journal/go-ethereum.md has the calibration.
type announceCalculator struct {
	*offsetFit
	medianProcessing, maxProcessing float64
	medianWait, maxWait             float64
}

func newAnnounceCalculator(fit *offsetFit) announceCalculator {
	// The absolute difference of two exponential variables has their distribution.
	residuals := listAbsoluteResiduals(fit.selectPairs())
	c := announceCalculator{offsetFit: fit, medianProcessing: computeQuantile(residuals, 0.5), maxProcessing: math.Inf(1)}
	if count := float64(len(residuals)); count > 0 {
		c.maxProcessing = commonProcessingTime + c.medianProcessing + computeQuantile(residuals, tailFraction)*(1+smallSampleCount/count)
	}
	waits := c.measureRequestWaits()
	c.medianWait = max(computeQuantile(waits, 0.5), fit.relay.minRequestWait)
	c.maxWait = max(computeQuantile(waits, tailFraction), fit.relay.maxRequestWait+c.maxProcessing)
	return c
}

// measureRequestWaits uses the announced samples of links that also have a pushed one.
func (c announceCalculator) measureRequestWaits() []float64 {
	var waits []float64
	var pushed []*sample
	for _, link := range c.links {
		if pushed = c.relay.appendDirect(pushed[:0], link); len(pushed) == 0 {
			continue
		}
		for _, timing := range link.samples {
			if !timing.isUpperBound && timing.transit >= c.relay.minRequestWait {
				waits = append(waits, timing.transit-announcedCrossingCount*(pushed[0].transit-c.medianProcessing))
			}
		}
	}
	return waits
}

// computeDelay requires a link with at least one sample.
func (c announceCalculator) computeDelay(link linkSamples) snapshot.Delay {
	compareTransits := func(a, b sample) int { return cmp.Compare(a.transit, b.transit) }
	shortest, longest := slices.MinFunc(link.samples, compareTransits), slices.MaxFunc(link.samples, compareTransits)
	margin := offsetMarginPerDeviation * c.computeOffsetDeviation([]*sample{&shortest})
	// A late echo of the source shortens a transit.
	minTransit, maxTransit := shortest.transit-margin, shortest.transit+margin+c.medianProcessing
	if shortest.isUpperBound {
		return newDelay(0, shortest.transit, maxTransit)
	}
	pushed := newDelay(minTransit-c.maxProcessing, shortest.transit-c.medianProcessing, maxTransit)
	minWait := c.relay.minRequestWait
	if shortest.transit < minWait {
		return pushed
	}
	announced := newDelay((minTransit-c.maxWait)/announcedCrossingCount,
		(shortest.transit-c.medianWait)/announcedCrossingCount, (maxTransit-minWait)/announcedCrossingCount)
	// The transit may be a push with a long processing time, or one over a slow
	// link whose longest transit was announced.
	if pushed.Lower < minWait || longest.transit >= announcedCrossingCount*pushed.Lower+minWait {
		return newDelay(min(announced.Lower, pushed.Lower), announced.Estimate, pushed.Upper)
	}
	return announced
}
