package hidden

const (
	// Discovery ends if none of its first emptyBatchCount batches has a hit.
	emptyBatchCount = 8
	// It also ends once the latest quarter of its batches, and at least stallBatchCount of them, has
	// added at most minDiscoveryGain of the links. Stars need about minDiscoveryBatchCount batches to appear.
	stallBatchCount        = 30
	minDiscoveryGain       = 0.002
	minDiscoveryBatchCount = 100
	// Confirmation ends once lastBatchCount batches have added at most minLastGain of the links. If the unconfirmed
	// ones exceed maxRestShare of them, it waits for three times as many, because a batch can be limited to a few peers.
	lastBatchCount            = 2
	minLastGain               = 0.002
	maxRestShare              = 0.03
	maxConfirmationBatchCount = 100
)

// progress holds the number of links after each batch.
type progress struct {
	establishedCounts, confirmedCounts []int
	hitCount, unconfirmedCount         int
}

func (p *progress) addDiscoveryBatch(establishedCount, hitCount int) {
	p.establishedCounts, p.hitCount = append(p.establishedCounts, establishedCount), hitCount
}

func (p *progress) startConfirmation(unconfirmedCount int) {
	p.confirmedCounts, p.unconfirmedCount = nil, unconfirmedCount
}

func (p *progress) addConfirmationBatch(confirmedCount, unconfirmedCount int) {
	p.confirmedCounts, p.unconfirmedCount = append(p.confirmedCounts, confirmedCount), unconfirmedCount
}

func (p *progress) isDiscoveryFinished() bool {
	batchCount := len(p.establishedCounts)
	if p.hitCount == 0 {
		return batchCount >= emptyBatchCount
	}
	return batchCount >= minDiscoveryBatchCount && hasStalled(p.establishedCounts, max(stallBatchCount, batchCount/4), minDiscoveryGain)
}

func (p *progress) isConfirmationFinished() bool {
	batchCount, stalledCount := len(p.confirmedCounts), lastBatchCount
	if batchCount > 0 && float64(p.unconfirmedCount) > maxRestShare*float64(p.confirmedCounts[batchCount-1]) {
		stalledCount *= 3
	}
	return p.unconfirmedCount == 0 || batchCount >= maxConfirmationBatchCount || hasStalled(p.confirmedCounts, stalledCount, minLastGain*float64(stalledCount/lastBatchCount))
}

// hasStalled reports whether the last batchCount batches have added at most minGain of the last of counts.
func hasStalled(counts []int, batchCount int, minGain float64) bool {
	last := len(counts) - 1
	return last >= batchCount && float64(counts[last]-counts[last-batchCount]) <= minGain*float64(counts[last])
}
