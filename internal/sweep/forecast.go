package sweep

const (
	// trendBatchCount is the number of results over which discovery's pace is measured.
	trendBatchCount = 3
	// linkDensityMargin allows for links being denser among the last undecided pairs.
	linkDensityMargin = 2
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

// estimateMissedLinks estimates the links among the undecided pairs. meanDensity is the
// linked share of all pairs.
func (t *discoveryTrend) estimateMissedLinks(meanDensity float64) float64 {
	oldest, latest := (*t)[0], (*t)[len(*t)-1]
	undecidedCount, decidedCount := float64(latest.undecidedPairCount), float64(oldest.undecidedPairCount-latest.undecidedPairCount)
	if decidedCount <= 0 {
		return undecidedCount
	}
	recentDensity := float64(latest.linkCount-oldest.linkCount) / decidedCount
	return undecidedCount * min(1, max(meanDensity, linkDensityMargin*recentDensity))
}

// hasFirstProofs reports whether fewer than leftoverShare of the links probably lack a first
// proof. The last absences can as well be shown after the instant.
func (e *Engine) hasFirstProofs() bool {
	if !e.hasProbed && e.state.GetPeerCount() > 0 {
		return false // no peer is awaited before its calibration
	}
	// A joiner voids recent open proofs, for good if it cannot be mapped.
	hasJoiners := e.state.GetPeerCount() > e.corePeerCount && !e.NeedsExclusiveBatches()
	if hasJoiners || e.work.isSmallNetwork {
		return e.work.canLeaveOver(e.work.countUnfinished())
	}
	meanDensity := float64(e.work.linkCount) / float64(max(1, countPairs(e.state.SelectPeers(e.state.IsMeasurable).Count())))
	return e.work.canLeaveOver(e.trend.estimateMissedLinks(meanDensity) + float64(e.work.unfinishedCount-e.work.expectedCount))
}
