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
		answerQuery := func(at time.Duration) measurement.ReceiptRecord {
			isReceived := make([]bool, len(partners))
			for index, partner := range partners {
				isReceived[index] = slices.ContainsFunc(pools[r.positions[peer]].links, func(link Link) bool {
					neighbor := &pools[link.B]
					return !neighbor.isSilent && neighbor.versions != nil && neighbor.versions[plan.Layer].owner == r.positions[partner] &&
						neighbor.releasedAt+link.Delay <= at
				})
			}
			return measurement.NewReceiptRecord(peer, partners, isReceived)
		}
		observation.Receipts = append(observation.Receipts, answerQuery(Forever))
		for at := releaseDelay; at <= releaseDelay+time.Second && slices.Contains(plan.Origins, peer); at += 50 * time.Millisecond {
			observation.TimedReceipts = append(observation.TimedReceipts, measurement.TimedReceipt{Answer: answerQuery(at), At: measurement.Microseconds(at.Microseconds())})
		}
	}
}
