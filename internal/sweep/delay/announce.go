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
	// typicalProcessingFactor times the median exceeds 94% of exponential processing times.
	typicalProcessingFactor = 4
	// maxPushRunLength is the largest number of samples that may all be pushes. A node pushes to about a third of its neighbors.
	maxPushRunLength = 4
	// A link has a hidden path beside it if at least minExcessCount of its transits, and minExcessShare
	// of them, are too long for an announcement. Stalls cause fewer.
	minExcessCount, minExcessShare = 2, 0.1
	// maxLinkDelay is that of the slowest link on which go-ethereum's handshake succeeds.
	maxLinkDelay = 2500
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

// computeDelay requires a link with at least one sample. It uses upper bounds only if there is no other sample.
func (c announceCalculator) computeDelay(link linkSamples) snapshot.Delay {
	if exact := slices.DeleteFunc(slices.Clone(link.samples), func(timing sample) bool { return timing.isUpperBound }); len(exact) > 0 {
		link.samples = exact
	}
	shortest := slices.MinFunc(link.samples, func(a, b sample) int { return cmp.Compare(a.transit, b.transit) })
	margin := offsetMarginPerDeviation * c.computeOffsetDeviation([]*sample{&shortest})
	if pushed := c.interpretAsPush(shortest.transit, margin); shortest.isUpperBound {
		return newDelay(0, pushed.Estimate, pushed.Upper)
	}
	transits := make([]float64, len(link.samples))
	for index := range transits {
		transits[index] = link.samples[index].transit
	}
	slices.Sort(transits)
	return c.interpretTransits(transits, margin)
}

// interpretTransits takes the transits of one link in ascending order.
// The shortest may have taken a path through a hidden relay, so the bounds also contain each
// other delay that explains as many transits.
func (c announceCalculator) interpretTransits(transits []float64, margin float64) snapshot.Delay {
	for len(transits) > 1 && transits[0] < 0 { // the source's echo was stalled
		transits = transits[1:]
	}
	first := c.interpretShortest(transits, margin)
	best := first
	for index, transit := range transits {
		if index == 0 || c.countExplained(first, []float64{transit}) > 0 {
			continue
		}
		best = c.mergeAlternative(best, c.interpretAsAnnouncement(transit, margin), transits)
		// Slow links are rare, so a slow push must explain more transits.
		if pushed := c.interpretAsPush(transit, margin); transit < c.relay.minRequestWait || c.countExplained(pushed, transits) > c.countExplained(best, transits) {
			best = c.mergeAlternative(best, pushed, transits)
		}
	}
	return c.coverHiddenPath(best, transits)
}

// coverHiddenPath raises the upper bound to maxLinkDelay unless delay explains the longest transits. No transit
// exceeds an announcement over the link, so the link is then slower than delay, and a faster path can
// have carried every marker.
func (c announceCalculator) coverHiddenPath(delay snapshot.Delay, transits []float64) snapshot.Delay {
	countExplainable := func(linkDelay float64) int {
		count, _ := slices.BinarySearch(transits, announcedCrossingCount*linkDelay+c.relay.maxRequestWait+c.maxProcessing)
		return count
	}
	// A transit that is too long for any link has stalled.
	if count := countExplainable(maxLinkDelay) - countExplainable(delay.Upper); count < minExcessCount || float64(count) < minExcessShare*float64(len(transits)) {
		return delay
	}
	return newDelay(delay.Lower, delay.Estimate, max(delay.Upper, maxLinkDelay))
}

func (c announceCalculator) mergeAlternative(best, alternative snapshot.Delay, transits []float64) snapshot.Delay {
	if gain := c.countExplained(alternative, transits) - c.countExplained(best, transits); gain > 0 {
		return extendBounds(alternative, best)
	} else if gain == 0 {
		return extendBounds(best, alternative)
	}
	return best
}

// countExplained counts the transits that idle peers would show on a link with the estimate of delay.
func (c announceCalculator) countExplained(delay snapshot.Delay, transits []float64) (count int) {
	tolerance := commonProcessingTime + typicalProcessingFactor*c.medianProcessing
	for _, transit := range transits {
		wait := transit - announcedCrossingCount*delay.Estimate
		if math.Abs(transit-delay.Estimate) <= tolerance || wait >= c.relay.minRequestWait-tolerance && wait <= max(c.medianWait, c.relay.maxRequestWait)+tolerance {
			count++
		}
	}
	return count
}

// interpretShortest assumes that the shortest of the sorted transits crossed the link.
func (c announceCalculator) interpretShortest(transits []float64, margin float64) snapshot.Delay {
	shortest := transits[0]
	pushed, announced := c.interpretAsPush(shortest, margin), c.interpretAsAnnouncement(shortest, margin)
	// laterIndex is that of the first transit that a push of this length does not explain.
	laterIndex := slices.IndexFunc(transits, func(transit float64) bool { return transit > max(c.relay.minRequestWait, shortest+c.maxProcessing) })
	switch {
	case shortest < c.relay.minRequestWait && laterIndex < 0:
		return pushed
	case shortest < c.relay.minRequestWait:
		// The two disagree if the push was stalled, or took a shortcut through a hidden relay.
		if later := c.interpretAsAnnouncement(transits[laterIndex], margin); later.Upper < pushed.Lower || later.Lower > pushed.Upper {
			return extendBounds(pushed, later)
		}
		return pushed
	case transits[len(transits)-1] >= announcedCrossingCount*pushed.Estimate+c.relay.minRequestWait:
		isAnnouncement := func(transit float64) bool { // c.maxWait can include stalls
			return transit >= announcedCrossingCount*pushed.Lower+c.relay.minRequestWait &&
				transit <= announcedCrossingCount*pushed.Upper+c.relay.maxRequestWait+c.maxProcessing
		}
		if !slices.ContainsFunc(transits, isAnnouncement) { // the longest transit may have stalled
			return extendBounds(announced, pushed)
		}
		return pushed // over a slow link
	case len(transits) > maxPushRunLength && pushed.Lower >= c.relay.minRequestWait:
		return announced
	default:
		return extendBounds(announced, pushed)
	}
}

// interpretAsPush allows for a late echo of the source, which shortens a transit.
func (c announceCalculator) interpretAsPush(transit, margin float64) snapshot.Delay {
	return newDelay(transit-margin-c.maxProcessing, mapToPositive(transit-c.medianProcessing, minAccuracy),
		transit+margin+c.medianProcessing+commonProcessingTime)
}

func (c announceCalculator) interpretAsAnnouncement(transit, margin float64) snapshot.Delay {
	return newDelay((transit-margin-c.maxWait)/announcedCrossingCount, mapToPositive((transit-c.medianWait)/announcedCrossingCount, minAccuracy),
		(transit+margin+c.medianProcessing-c.relay.minRequestWait)/announcedCrossingCount)
}

// extendBounds returns the estimate of likely, with bounds that also contain those of possible.
func extendBounds(likely, possible snapshot.Delay) snapshot.Delay {
	return newDelay(min(likely.Lower, possible.Lower), likely.Estimate, max(likely.Upper, possible.Upper))
}
