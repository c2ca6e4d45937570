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
	progressAt         time.Time
	// batchCount and exclusiveBatchCount are those of the state at progressAt.
	batchCount, exclusiveBatchCount int
}

// resetStallDetector starts a new count, without the batches in flight: they were planned
// for other work.
func (e *Engine) resetStallDetector() {
	e.stall = stallDetector{batchCount: e.state.GetBatchCount() + len(e.inFlight), exclusiveBatchCount: e.state.GetExclusiveBatchCount() + len(e.inFlight)}
}

func (d *stallDetector) recordWork(current *work, state *infer.State) {
	if d.progressAt.IsZero() || current.undecidedPairCount < d.undecidedPairCount || current.unfinishedCount-len(current.recheckLinks) < d.unfinishedCount {
		d.progressAt = state.GetTime()
		d.batchCount, d.exclusiveBatchCount = max(d.batchCount, state.GetBatchCount()), max(d.exclusiveBatchCount, state.GetExclusiveBatchCount())
	}
	d.undecidedPairCount, d.unfinishedCount = current.undecidedPairCount, current.unfinishedCount-len(current.recheckLinks)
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
