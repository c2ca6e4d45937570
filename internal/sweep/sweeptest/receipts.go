package sweeptest

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const releaseDelay = measurement.MinReceiptLead + 100*time.Millisecond

// delayReleases keeps the release from the staged peers that are no origins.
func delayReleases(pools []pool, staged, origins []int) {
	for _, position := range staged {
		if !slices.Contains(origins, position) {
			pools[position].delayedUntil = releaseDelay
		}
	}
}

// queryReceipts adds to result the versions of the receipt layer that each peer's neighbors have relayed.
func (r *Run) queryReceipts(result *measurement.Result, pools []pool) {
	plan, observation := result.Batch.Receipts, result.Observations[0]
	for peer, partners := range plan.GroupPartners() {
		isReceived := make([]bool, len(partners))
		for index, partner := range partners {
			isReceived[index] = slices.ContainsFunc(pools[r.positions[peer]].links, func(link Link) bool {
				neighbor := &pools[link.B]
				return !neighbor.isSilent && neighbor.versions != nil && neighbor.versions[plan.Layer].owner == r.positions[partner]
			})
		}
		observation.Receipts = append(observation.Receipts, measurement.NewReceiptRecord(peer, partners, isReceived))
	}
}
