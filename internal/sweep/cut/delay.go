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
	// boundMarginMs covers the jitter and the processing times within a sample.
	boundMarginMs = 5
)

// delayRange is a sample, in milliseconds.
type delayRange struct{ lower, upper float64 }

// delaySamples holds the results of the delay rounds.
type delaySamples struct {
	ranges     map[pair][]delayRange
	roundCount int
	// hasLastRoundFailed is true if the latest round had answers and no sample, as when its links have closed.
	hasLastRoundFailed bool
}

func (d *delaySamples) addResult(result *measurement.Result) {
	d.roundCount, d.hasLastRoundFailed = d.roundCount+1, len(result.Observations) > 0
	for _, observation := range result.Observations {
		for _, sample := range observation.DelaySamples {
			ends := newPair(sample.Peer, sample.Neighbor)
			d.ranges[ends], d.hasLastRoundFailed = append(d.ranges[ends], delayRange{float64(sample.Lower) / 1000, float64(sample.Upper) / 1000}), false
		}
	}
}

// listUnmeasured returns those of links that need another round. It modifies links.
func (d *delaySamples) listUnmeasured(links []pair) []pair {
	if d.hasLastRoundFailed || d.roundCount == maxDelayRoundCount {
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
