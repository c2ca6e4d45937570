package sweep

import (
	"slices"
	"time"
)

const (
	// A phase is stalled after stallTimeout of probing in which its remaining work has fallen by at
	// most maxLostShare of the links. That is longer than a missing peer takes to become unreachable.
	stallTimeout = 75 * time.Second
	// blockedBatchCount batches without progress double the work that a phase may leave over.
	blockedBatchCount = 2
)

// stallDetector tells whether further batches would gain anything for one objective.
type stallDetector struct {
	// recent holds the surveys of the last stallTimeout/2, and at least the latest. Only work below
	// their minimum is a gain. Work that is done and retracted again and again is then none, but
	// work that was added once is.
	recent []workSample
	// gain is the gain in the last gainTime of useful batches.
	gain     float64
	gainTime time.Duration
	// batchCount is pace.batchCount at the latest survey, and progressBatchCount at the latest with
	// any progress since the one before it.
	batchCount, progressBatchCount int
}

// newStallDetector expects no progress up to a pace.batchCount of plannedBatchCount, because
// those batches were planned for other work.
func newStallDetector(plannedBatchCount int) stallDetector {
	return stallDetector{progressBatchCount: plannedBatchCount}
}

// recordWork adds a survey. receiptProgress counts the steps of receipt tests so far.
func (d *stallDetector) recordWork(measured *pace, current *work, receiptProgress int) {
	sample := measured.getLatest()
	// The return of a missing peer is a gain, because it may have to wait for a new channel.
	sample.remainingCount += float64(current.missingEndCount - len(current.recheckLinks) - receiptProgress)
	if len(d.recent) > 0 {
		previous, minimum := d.recent[len(d.recent)-1], d.recent[0].remainingCount
		if sample.undecidedPairCount < previous.undecidedPairCount ||
			sample.remainingCount-sample.undecidedPairCount < previous.remainingCount-previous.undecidedPairCount {
			d.progressBatchCount = max(d.progressBatchCount, measured.batchCount)
		}
		for _, earlier := range d.recent {
			minimum = min(minimum, earlier.remainingCount)
		}
		if measured.batchCount > d.batchCount {
			d.gainTime += sample.at - previous.at
		}
		if d.gain += max(0, minimum-sample.remainingCount); d.gain > maxLostShare*sample.linkCount {
			d.gain, d.gainTime = 0, 0
		}
	}
	d.batchCount = measured.batchCount
	d.recent = append(slices.DeleteFunc(d.recent, func(earlier workSample) bool { return sample.at-earlier.at > stallTimeout/2 }), sample)
}

func (d *stallDetector) isStalled() bool { return d.gainTime >= stallTimeout }

func (d *stallDetector) isBlocked() bool {
	return d.batchCount-d.progressBatchCount >= blockedBatchCount
}

// needsPerturbation reports whether the latest batch had no progress, or the progress is being retracted.
func (d *stallDetector) needsPerturbation() bool {
	return d.batchCount > d.progressBatchCount || d.gainTime > stallTimeout/3
}
