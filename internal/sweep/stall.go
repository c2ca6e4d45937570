package sweep

import (
	"slices"
	"time"
)

const (
	// A phase ends after stallTimeout and stallBatchCount batches without a new minimum of the
	// remaining work. The timeout exceeds the one after which a missing peer is unreachable.
	stallTimeout    = 90 * time.Second
	stallBatchCount = 20
	// blockedBatchCount batches without progress double the work that a phase may leave over.
	blockedBatchCount = 2
	// minimumWindow is the time over which that minimum is taken. Work that is done and
	// retracted again and again is then no progress, but work that was added once is.
	minimumWindow = 60 * time.Second
)

// stallDetector tracks the remaining work of one phase.
type stallDetector struct {
	// recent holds the surveys of the last minimumWindow, and at least the latest.
	recent []workSample
	// decrease is the latest survey with progress since the one before it, and minimum the
	// latest with less than all recent ones.
	decrease, minimum workSample
	// ignoredBatchCount is the number of results to come that were planned for other work.
	ignoredBatchCount int
}

type workSample struct {
	at time.Time
	// remainingCount includes undecidedPairCount.
	remainingCount, undecidedPairCount float64
	// batchCount leaves out open batches if they cannot do the work.
	batchCount int
}

// hasProgressSince reports whether the undecided pairs or the other work have decreased.
func (s workSample) hasProgressSince(earlier workSample) bool {
	return s.undecidedPairCount < earlier.undecidedPairCount || s.remainingCount-s.undecidedPairCount < earlier.remainingCount-earlier.undecidedPairCount
}

func (e *Engine) resetStallDetector() { e.stall = stallDetector{ignoredBatchCount: len(e.inFlight)} }

func (e *Engine) sampleWork() workSample {
	sample := workSample{
		at:                 e.state.GetTime(),
		remainingCount:     e.work.countUnfinished() - float64(len(e.work.recheckLinks)+e.receipts.GetProgress()),
		undecidedPairCount: float64(e.work.undecidedPairCount),
		batchCount:         e.state.GetBatchCount(),
	}
	if e.NeedsExclusiveBatches() {
		sample.batchCount = e.state.GetExclusiveBatchCount()
	}
	return sample
}

func (d *stallDetector) addSample(sample workSample) {
	if len(d.recent) == 0 {
		d.decrease = sample
		d.decrease.batchCount += d.ignoredBatchCount
	} else if sample.hasProgressSince(d.recent[len(d.recent)-1]) && sample.batchCount > d.decrease.batchCount {
		d.decrease = sample
	}
	if !slices.ContainsFunc(d.recent, func(earlier workSample) bool { return earlier.remainingCount <= sample.remainingCount }) {
		d.minimum = sample
	}
	d.recent = append(slices.DeleteFunc(d.recent, func(earlier workSample) bool { return sample.at.Sub(earlier.at) > minimumWindow }), sample)
}

func (e *Engine) isStalled() bool {
	current := e.sampleWork()
	return e.phase != phaseRefresh && current.at.Sub(e.stall.minimum.at) >= stallTimeout && current.batchCount-e.stall.minimum.batchCount >= stallBatchCount
}

func (e *Engine) countBatchesWithoutProgress() int {
	return e.sampleWork().batchCount - e.stall.decrease.batchCount
}
