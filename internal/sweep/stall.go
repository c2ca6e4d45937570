package sweep

import (
	"time"

	"gossipmap/internal/sweep/infer"
)

// A phase ends after stallTimeout and stallBatchCount batches without progress. The
// timeout exceeds the one after which a missing peer is unreachable.
const (
	stallTimeout    = 90 * time.Second
	stallBatchCount = 20
)

// stallDetector tracks the latest survey that improved on the one before it.
type stallDetector struct {
	undecidedPairCount int64
	unfinishedCount    int
	receiptTestCount   int
	progressAt         time.Time
	// batchCount and exclusiveBatchCount are those of the state at progressAt.
	batchCount, exclusiveBatchCount int
}

// resetStallDetector starts a new count, without the batches in flight: they were planned
// for other work.
func (e *Engine) resetStallDetector() {
	e.stall = stallDetector{batchCount: e.state.GetBatchCount() + len(e.inFlight), exclusiveBatchCount: e.state.GetExclusiveBatchCount() + len(e.inFlight)}
}

func (d *stallDetector) recordWork(current *work, receiptTestCount int, state *infer.State) {
	unfinishedCount := current.unfinishedCount - len(current.recheckLinks)
	if d.progressAt.IsZero() || current.undecidedPairCount < d.undecidedPairCount || unfinishedCount < d.unfinishedCount || receiptTestCount > d.receiptTestCount {
		d.progressAt = state.GetTime()
		d.batchCount, d.exclusiveBatchCount = max(d.batchCount, state.GetBatchCount()), max(d.exclusiveBatchCount, state.GetExclusiveBatchCount())
	}
	d.undecidedPairCount, d.unfinishedCount, d.receiptTestCount = current.undecidedPairCount, unfinishedCount, receiptTestCount
}

func (e *Engine) isStalled() bool {
	isWaitingForChannel := e.phase == phaseRefresh
	return !isWaitingForChannel && e.state.GetTime().Sub(e.stall.progressAt) >= stallTimeout && e.countBatchesWithoutProgress() >= stallBatchCount
}

// countBatchesWithoutProgress leaves out open batches if they cannot do the work.
func (e *Engine) countBatchesWithoutProgress() int {
	if e.NeedsExclusiveBatches() {
		return e.state.GetExclusiveBatchCount() - e.stall.exclusiveBatchCount
	}
	return e.state.GetBatchCount() - e.stall.batchCount
}
