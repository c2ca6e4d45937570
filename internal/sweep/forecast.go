package sweep

import (
	"math"

	"gossipmap/internal/sweep/infer/hidden"
)

const (
	// trendBatchCount is the number of results over which discovery's pace is measured.
	trendBatchCount = 3
	// linkDensityMargin allows for links being denser among the last undecided pairs.
	linkDensityMargin = 2
	// forecastTolerance is the factor by which the outcome may exceed leftoverShare.
	forecastTolerance = 2
)

// discoveryTrend holds the latest surveys of different batch counts, oldest first.
type discoveryTrend []trendSample

type trendSample struct {
	batchCount, linkCount int
	undecidedPairCount    int64
}

func (t *discoveryTrend) recordWork(current *work, batchCount int) {
	if count := len(*t); count > 0 && (*t)[count-1].batchCount == batchCount {
		*t = (*t)[:count-1]
	}
	*t = append((*t)[max(0, len(*t)-trendBatchCount):], trendSample{batchCount, current.linkCount, current.undecidedPairCount})
}

// forecastMissedLinks estimates the links among the pairs that will still be undecided
// after batchCount further results. meanDensity is the linked share of all pairs.
func (t *discoveryTrend) forecastMissedLinks(batchCount int, meanDensity float64) float64 {
	oldest, latest := (*t)[0], (*t)[len(*t)-1]
	undecidedCount, decidedCount := float64(latest.undecidedPairCount), float64(oldest.undecidedPairCount-latest.undecidedPairCount)
	if decidedCount <= 0 {
		return undecidedCount
	}
	decay := math.Pow(undecidedCount/(undecidedCount+decidedCount), float64(batchCount)/float64(latest.batchCount-oldest.batchCount))
	recentDensity := float64(latest.linkCount-oldest.linkCount) / decidedCount
	return undecidedCount * decay * max(meanDensity, linkDensityMargin*recentDensity)
}

// isFirstPhaseCovered reports whether the batches in flight will probably leave fewer than
// leftoverShare of the links without a first proof. Waiting to see that would cost the
// batches planned meanwhile, and the last absences can as well be shown after the instant.
func (e *Engine) isFirstPhaseCovered() bool {
	current := e.getWork()
	// A joiner voids recent proofs, for good if it cannot be mapped.
	hasJoiners := e.state.GetPeerCount() > e.corePeerCount
	if len(e.inFlight) == 0 || hasJoiners || hidden.IsChurnRare(&e.state) || current.assessment.IsDetected() {
		return false
	}
	missedCount := e.forecastMissedLinks()
	if !current.canLeaveOver(missedCount) {
		return false
	}
	targetCounts := e.countTargetsInFlight(false)
	for _, outstanding := range current.requests {
		if targetCounts[normalizeProbe(outstanding.Probe)] == 0 {
			missedCount++
		}
	}
	return current.canLeaveOver(missedCount)
}

// hasForecastFailed reports whether the batches that were in flight have ended and left
// much more than expected, as they do if one was abandoned or lost a prober.
func (e *Engine) hasForecastFailed() bool {
	current := e.getWork()
	return len(e.inFlight) == 0 && !current.canLeaveOver((e.forecastMissedLinks()+float64(current.unfinishedCount))/forecastTolerance)
}

func (e *Engine) forecastMissedLinks() float64 {
	return e.trend.forecastMissedLinks(len(e.inFlight), float64(e.getWork().linkCount)/float64(max(1, countPairs(e.corePeerCount))))
}
