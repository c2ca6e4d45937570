package execute

import (
	"slices"
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
)

// batchQueue holds the batches in execution, and the pool of their channels.
type batchQueue struct {
	// batches is ordered by ID, which is the order of their releases.
	batches         []*batch
	outcomes        []Outcome
	hasScopeChanged bool
	pool            *channel.Pool
}

func (q *batchQueue) findBatch(id measurement.BatchID) *batch {
	if index := slices.IndexFunc(q.batches, func(b *batch) bool { return b.Batch.ID == id }); index >= 0 {
		return q.batches[index]
	}
	return nil
}

func (q *batchQueue) findLatestReleased() *batch {
	for _, b := range slices.Backward(q.batches) {
		if b.release != nil {
			return b
		}
	}
	return nil
}

// findPreviousOnChannel returns the latest released batch on the channel of b, which must not be released itself, or nil.
func (q *batchQueue) findPreviousOnChannel(b *batch) *batch {
	for _, previous := range slices.Backward(q.batches) {
		if previous.release != nil && previous.Slot.Channel == b.Slot.Channel {
			return previous
		}
	}
	return nil
}

// listUnreleased returns the staging queue.
func (q *batchQueue) listUnreleased() []*batch {
	return slices.DeleteFunc(slices.Clone(q.batches), func(b *batch) bool { return b.State > source.Staging })
}

// abandonBatch ends an unreleased batch. Its release leaves a gap, which ends its channel too.
func (q *batchQueue) abandonBatch(abandoned *batch, now time.Time) {
	q.pool.RemoveChannel(abandoned.Slot.Channel, now)
	for _, b := range q.listUnreleased() {
		if b.Slot.Channel == abandoned.Slot.Channel {
			b.enterState(source.Finished, now)
			b.providesChannel, q.outcomes = false, append(q.outcomes, Outcome{Batch: b.Batch.ID})
		}
	}
}
