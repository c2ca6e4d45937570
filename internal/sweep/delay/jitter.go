package delay

import (
	"math"
	"time"
)

const (
	// medianChangePerJitter is the median of |a + b - c - d| for four exponential variables of mean 1.
	medianChangePerJitter = 1.146
	// quietGroupFraction is the quantile of the groups' medians that is assumed to have no lag.
	quietGroupFraction = 0.1
	// quietGroupBias, divided by the square root of a group's change count, is the amount by
	// which sampling error lowers the logarithm of that quantile: 1.28 standard errors.
	quietGroupBias = 1.8
	// minGapGroupCount groups of minGapChangeCount changes give the jitter with a standard error of 4%.
	minGapGroupCount, minGapChangeCount = 4, 300
)

// SetMaxJitter makes the noise beyond jitter count as the sweep's own lag.
func (e *Estimator) SetMaxJitter(jitter time.Duration) { e.maxJitter = toMilliseconds(jitter) }

// changeSummary describes a group of absolute differences between consecutive round trips
// of a connection, or between consecutive echo gaps of a peer.
type changeSummary struct {
	// tail is the quantile at targetCoverage.
	median, tail float64
	count        int
}

func summarizeChanges(changes []float64) changeSummary {
	return changeSummary{computeQuantile(changes, 0.5), computeQuantile(changes, targetCoverage), len(changes)}
}

// estimateJitter returns the mean delay that jitter adds to one frame. It uses the groups with
// the least noise, because lag lengthens round trips but not the transit of a link. In small
// groups the lowest medians are low by chance, so it corrects them, at most up to the median group.
func estimateJitter(groups []changeSummary) float64 {
	medians, corrected := make([]float64, len(groups)), make([]float64, len(groups))
	for index, changes := range groups {
		medians[index] = changes.median
		corrected[index] = changes.median * math.Exp(quietGroupBias/math.Sqrt(float64(changes.count)))
	}
	return min(computeQuantile(corrected, quietGroupFraction), computeQuantile(medians, 0.5)) / medianChangePerJitter
}

// limitJitter lowers the jitter to what the changes of the echo gaps show, if they are enough.
// Their noise is that of round trips, without a lag that is common to both readings.
func (f *offsetFit) limitJitter(changesByClock [][]float64) {
	var groups []changeSummary
	for _, changes := range changesByClock {
		if len(changes) >= minGapChangeCount {
			groups = append(groups, summarizeChanges(changes))
		}
	}
	if len(groups) >= minGapGroupCount {
		f.jitter = max(min(f.jitter, estimateJitter(groups)), minJitter)
	}
}

// minSampleVariance is the result of getJitterVariance if both echoes have two readings.
const minSampleVariance = 1.5

// getJitterVariance returns the variance of the transit under exponential jitter of mean 1,
// which applies to the link and to both echoes.
func (s *sample) getJitterVariance() float64 {
	getEndVariance := func(end sampleEnd) float64 {
		if end.hasTwoReadings && end.isExact {
			return 0.25 // the smaller of two jitters
		}
		return 1
	}
	return 1 + getEndVariance(s.source) + getEndVariance(s.sink)
}
