package sweep

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// A phase is stalled after stallTimeout of probing in which its remaining work has fallen by at
	// most maxLostShare of the links. That is longer than a missing peer takes to become unreachable.
	stallTimeout = 75 * time.Second
	// exclusionTimeout replaces it while one vanished peer stays a member of the exclusive batches. It voids
	// the proofs near it until a channel has expired there, which can take several expiries.
	exclusionTimeout = 6 * time.Minute
	// Added work offsets the gain, by up to maxLossShare of the links. The ups and downs that churn
	// causes are then no gain, but work on a large addition is.
	maxLossShare = 0.02
	// blockedBatchCount batches without progress double the work that a phase may leave over.
	blockedBatchCount = 2
)

// stallDetector tells whether further batches would gain anything for one objective.
type stallDetector struct {
	// recent holds the surveys of the last stallTimeout/2, and at least the latest. The gain is the decrease
	// of their minimum, so work that is done and retracted again and again is none.
	recent []workSample
	latest *work
	// gain is the gain in the last gainTime of useful batches, and otherTime of others.
	gain                float64
	gainTime, otherTime time.Duration
	// vanishedMembers holds the peers that have been in work.vanishedMembers ever since gainTime was
	// stallTimeout/3. exclusionWait is the time for which it has not been empty since then.
	vanishedMembers []measurement.PeerIndex
	exclusionWait   time.Duration
	// batchCount is pace.batchCount at the latest survey, and progressBatchCount at the latest with
	// any progress since the one before it.
	batchCount, progressBatchCount int
}

// newStallDetector expects no progress up to a pace.batchCount of plannedBatchCount, because
// those batches were planned for other work.
func newStallDetector(plannedBatchCount int) stallDetector {
	return stallDetector{progressBatchCount: plannedBatchCount}
}

// recordWork adds a survey.
func (d *stallDetector) recordWork(measured *pace, current *work) {
	sample := measured.getLatest()
	// The return of a missing peer is a gain, because it may have to wait for a new channel.
	sample.remainingCount += float64(current.missingEndCount - len(current.recheckLinks))
	previous, previousMinimum := sample, sample.remainingCount
	d.discountDepartures(current)
	if len(d.recent) > 0 {
		previous, previousMinimum = d.recent[len(d.recent)-1], d.getMinimum()
	}
	d.recent = append(slices.DeleteFunc(d.recent, func(earlier workSample) bool { return sample.at-earlier.at > stallTimeout/2 }), sample)
	if sample.undecidedPairCount < previous.undecidedPairCount ||
		sample.remainingCount-sample.undecidedPairCount < previous.remainingCount-previous.undecidedPairCount {
		d.progressBatchCount = max(d.progressBatchCount, measured.batchCount)
	}
	if measured.batchCount > d.batchCount {
		d.batchCount, d.gainTime = measured.batchCount, d.gainTime+sample.at-previous.at
	} else {
		d.otherTime += sample.at - previous.at
	}
	if d.gain = max(-maxLossShare*sample.linkCount, d.gain+previousMinimum-d.getMinimum()); d.gain > maxLostShare*sample.linkCount {
		d.gain, d.gainTime, d.otherTime = 0, 0, 0
	}
	d.updateExclusionWait(current.vanishedMembers)
}

func (d *stallDetector) updateExclusionWait(vanishedMembers []measurement.PeerIndex) {
	if !d.isStagnant() {
		d.vanishedMembers, d.exclusionWait = slices.Clone(vanishedMembers), 0
		return
	}
	d.vanishedMembers = slices.DeleteFunc(d.vanishedMembers, func(peer measurement.PeerIndex) bool { return !slices.Contains(vanishedMembers, peer) })
	if len(d.vanishedMembers) > 0 {
		d.exclusionWait = d.gainTime - stallTimeout/3
	}
}

// discountDepartures takes the work of peers that have left out of the earlier surveys, so that it is no gain.
func (d *stallDetector) discountDepartures(current *work) {
	if d.latest != nil && current.awaited.Count() < d.latest.awaited.Count() {
		for index := range d.recent {
			d.recent[index].remainingCount += current.countUnfinished() - d.latest.countUnfinished()
		}
	}
	d.latest = current
}

func (d *stallDetector) getMinimum() float64 {
	return slices.MinFunc(d.recent, func(a, b workSample) int { return cmp.Compare(a.remainingCount, b.remainingCount) }).remainingCount
}

func (d *stallDetector) isStalled() bool {
	return d.gainTime >= min(stallTimeout+d.exclusionWait, exclusionTimeout)
}

// isSlow reports whether even the batches that were planned after the latest gain have had none.
func (d *stallDetector) isSlow() bool { return d.gainTime > 2*resultDelay }

// isStagnant reports whether there has been no gain for longer than a vanished member usually voids proofs.
func (d *stallDetector) isStagnant() bool { return d.gainTime > stallTimeout/3 }

func (d *stallDetector) isBlocked() bool {
	return d.batchCount-d.progressBatchCount >= blockedBatchCount
}

// needsPerturbation reports whether the latest batch had no progress, or the progress is being retracted.
func (d *stallDetector) needsPerturbation() bool {
	return d.batchCount > d.progressBatchCount || d.isStagnant()
}
