package sweep

import "gossipmap/internal/measurement"

// The undecided pairs have reached a plateau if flatBatchCount batches have left over flatShare of them, or relayedFlatShare
// where non-expiring relays carry many pairs. Among hubs, those batches leave up to 70% without any relay.
const flatBatchCount, flatShare, relayedFlatShare = 8, 0.85, 0.5

// discoveryTrend follows the undecided pairs over the batches that can decide them.
type discoveryTrend struct {
	// counts holds the undecided pairs after each of the latest such batches. hasNewBatch is true until the latest has its count.
	counts      []int64
	hasNewBatch bool
}

func (t *discoveryTrend) recordBatch(batch *measurement.Batch) {
	_, isPaired := batch.GetPairUse()
	t.hasNewBatch = t.hasNewBatch || !isPaired && !batch.IsTiming()
}

func (t *discoveryTrend) recordCount(undecidedPairCount int64) {
	if t.hasNewBatch {
		t.counts, t.hasNewBatch = append(t.counts[max(0, len(t.counts)-flatBatchCount):], undecidedPairCount), false
	}
}

func (t *discoveryTrend) isFlat(share float64) bool {
	return len(t.counts) > flatBatchCount && float64(t.counts[flatBatchCount]) > share*float64(t.counts[0])
}
