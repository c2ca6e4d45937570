package cut

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

const (
	// minSampleCount samples usually include one without lag. A link with fewer gets another delay round.
	minSampleCount = 3
	// maxFinalRoundCount limits the delay rounds after the last proofs.
	maxFinalRoundCount = 2
	// minMarginMs covers the jitter and the processing times within a sample.
	minMarginMs = 10
)

// delayRange is a sample, in milliseconds.
type delayRange struct{ lower, upper float64 }

func (r delayRange) getMidpoint() float64 { return (r.lower + r.upper) / 2 }

// delaySamples holds the results of the delay rounds.
type delaySamples struct {
	ranges map[pair][]delayRange
	// firstSampledAt holds the time of each link's first sample since the instant. The link was open then.
	firstSampledAt  map[pair]time.Time
	finalRoundCount int
	// hasLastRoundFailed is true if the latest round had answers and no sample, as when its links have closed.
	hasLastRoundFailed bool
}

func (d *delaySamples) addResult(result *measurement.Result) {
	d.hasLastRoundFailed = len(result.Observations) > 0
	for _, observation := range result.Observations {
		for _, sample := range observation.DelaySamples {
			ends, sampledAt := newPair(sample.Peer, sample.Neighbor), observation.EpochTime.Add(sample.At.Duration())
			d.ranges[ends], d.hasLastRoundFailed = append(d.ranges[ends], delayRange{float64(sample.Lower) / 1000, float64(sample.Upper) / 1000}), false
			if earlier, found := d.firstSampledAt[ends]; !found || sampledAt.Before(earlier) {
				d.firstSampledAt[ends] = sampledAt
			}
		}
	}
}

// getFirstSampleDelay returns the mean time from instant to the first sample of a link, or the longest duration without one.
func (d *delaySamples) getFirstSampleDelay(instant time.Time) time.Duration {
	if len(d.firstSampledAt) == 0 {
		return math.MaxInt64
	}
	var sum time.Duration
	for _, sampledAt := range d.firstSampledAt {
		sum += sampledAt.Sub(instant)
	}
	return sum / time.Duration(len(d.firstSampledAt))
}

// listUnmeasured returns those of links that need another round. It modifies links.
func (d *delaySamples) listUnmeasured(links []pair) []pair {
	if d.hasLastRoundFailed || d.finalRoundCount == maxFinalRoundCount {
		return nil
	}
	return slices.DeleteFunc(links, func(ends pair) bool { return len(d.ranges[ends]) >= minSampleCount })
}

func computeMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// delayEstimator rests on the lowest samples of a link, because lag only lengthens them. Its values are in milliseconds.
type delayEstimator struct {
	// ranges holds the samples of each link in the order of their midpoints.
	ranges map[pair][]delayRange
	// lowerMargin is the usual spread of a link's samples, by which even the lowest one can be too high.
	lowerMargin float64
	// usualDelay and maxDelay describe a link without a sample.
	usualDelay, maxDelay float64
}

func (d *delaySamples) newEstimator(maxDelay time.Duration) *delayEstimator {
	var spreads, delays []float64
	for _, samples := range d.ranges {
		slices.SortStableFunc(samples, func(a, b delayRange) int { return cmp.Compare(a.getMidpoint(), b.getMidpoint()) })
		if delays = append(delays, samples[0].getMidpoint()); len(samples) >= minSampleCount {
			spreads = append(spreads, samples[len(samples)-2].getMidpoint()-samples[0].getMidpoint())
		}
	}
	return &delayEstimator{d.ranges, max(minMarginMs, computeMedian(spreads)), computeMedian(delays), maxDelay.Seconds() * 1000}
}

// estimateDelay lets one sample be too low. A single sample can be an outlier in either direction, so it gives no bounds.
func (e *delayEstimator) estimateDelay(ends pair) snapshot.Delay {
	samples, estimate, lower, upper := e.ranges[ends], e.usualDelay, 0.0, e.maxDelay
	if len(samples) > 0 {
		estimate = samples[min(1, len(samples)/(minSampleCount+1))].getMidpoint()
	}
	if len(samples) > 1 {
		lowest := slices.MinFunc(samples, func(a, b delayRange) int { return cmp.Compare(a.lower, b.lower) })
		lower, upper = lowest.lower-e.lowerMargin, max(samples[0].upper, samples[1].upper)+minMarginMs
	}
	roundDelay := func(ms float64) float64 { return math.Round(max(0, ms)*100) / 100 }
	return snapshot.Delay{Estimate: roundDelay(estimate), Lower: roundDelay(lower), Upper: roundDelay(max(estimate, upper))}
}
