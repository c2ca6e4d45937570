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
	// minSampleCount samples outvote one outlier. A link with fewer gets another delay round.
	minSampleCount = 3
	// maxFinalRoundCount limits the delay rounds after the last proofs.
	maxFinalRoundCount = 2
	// boundMarginMs covers the jitter and the processing times within a sample.
	boundMarginMs = 5
)

// delayRange is a sample, in milliseconds.
type delayRange struct{ lower, upper float64 }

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

// estimateDelay returns the median of the samples' midpoints. The bounds are the hull of the samples without the outer
// quarters. A single sample can be an outlier in either direction, so its bounds reach from 0 to maxDelay.
func estimateDelay(samples []delayRange, maxDelay time.Duration) snapshot.Delay {
	sorted := slices.SortedFunc(slices.Values(samples), func(a, b delayRange) int { return cmp.Compare(a.lower+a.upper, b.lower+b.upper) })
	median, trimmedCount := sorted[(len(sorted)-1)/2], (len(sorted)-1)/4
	lower, upper := median.lower, median.upper
	for _, sample := range sorted[trimmedCount : len(sorted)-trimmedCount] {
		lower, upper = min(lower, sample.lower), max(upper, sample.upper)
	}
	if len(sorted) == 1 {
		lower, upper = 0, max(upper, maxDelay.Seconds()*1000)
	}
	roundDelay := func(ms float64) float64 { return math.Round(max(0, ms)*100) / 100 }
	return snapshot.Delay{Estimate: roundDelay((median.lower + median.upper) / 2), Lower: roundDelay(lower - boundMarginMs), Upper: roundDelay(upper + boundMarginMs)}
}
