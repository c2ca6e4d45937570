package sweep

import (
	"math"
	"slices"

	"gossipmap/internal/sweep/receipt"
	"gossipmap/internal/timing"
)

// maxIdleReceiptBatchCount results without a gain end the stage. Up to 4 of them were planned before the latest gain.
const maxIdleReceiptBatchCount = 10

// earlyReceiptState belongs to the stage that runs receipt layers before the instant, until each end of each candidate has led one.
type earlyReceiptState struct {
	// leastCount is the fewest pairs that have lacked a lead, and gainBatchCount the number of results at that time.
	leastCount, gainBatchCount int
}

func enterReceipts(s *sequencer) { s.earlyReceipts = earlyReceiptState{leastCount: math.MaxInt} }

func areEarlyReceiptsOver(s *sequencer) bool {
	p, pairCount := &s.earlyReceipts, 0
	for _, link := range listCandidates(&s.state) {
		if s.work.awaited.Contains(link.A) && s.work.awaited.Contains(link.B) && s.receipts.NeedsLeads(receipt.Pair{link.A, link.B}) {
			pairCount++
		}
	}
	if pairCount < p.leastCount {
		p.leastCount, p.gainBatchCount = pairCount, s.state.GetBatchCount()
	}
	return pairCount == 0 || s.state.GetBatchCount()-p.gainBatchCount >= maxIdleReceiptBatchCount
}

// listReceiptDemand fills the other layers with probes that refresh the first proofs and sample the delays.
func listReceiptDemand(s *sequencer) demand {
	var needed demand
	needed.requests = append(needed.requests, s.work.requests...)
	for _, link := range listCandidates(&s.state) {
		if !s.receipts.IsRejected(link.A, link.B) {
			needed.requests = append(needed.requests, request{Proof: newReversedProof(link, false), probeCount: math.MaxUint8})
		}
	}
	return needed
}

// addReceiptTime converts probingSeconds, the estimate for the proofs, to the remaining time of the sweep. With
// receipts, the spacing for fetches exceeds maxBatchPeriod, and each batch has only one receipt layer.
func (s *sequencer) addReceiptTime(probingSeconds float64) float64 {
	if !s.record.Settings.Receipts {
		return probingSeconds
	}
	period := timing.MaxFetchDelay + s.record.Settings.MaxLinkStall
	if count := len(s.pace.periods); count > 0 {
		period = slices.Sorted(slices.Values(s.pace.periods))[(count-1)/2] // the median omits outages
	}
	scale, layerCount := max(1, period.Seconds()/maxBatchPeriod.Seconds()), 0
	for _, link := range listCandidates(&s.state) {
		if s.work.awaited.Contains(link.A) && s.work.awaited.Contains(link.B) && !s.receipts.IsRejected(link.A, link.B) {
			layerCount = max(layerCount, s.receipts.CountMissingLayers(link.A, link.B))
		}
	}
	layerSeconds := float64(layerCount) * period.Seconds()
	if !s.hasInstant() || layerCount == 0 {
		return scale*probingSeconds + layerSeconds
	}
	// The second proofs share those batches. probingSeconds counts no link as finished before its last layer.
	passTime := s.estimatePassTime() - (s.pace.probingTime - s.pace.first.at)
	return max(layerSeconds, scale*passTime.Seconds()) + scale*(s.estimateRediscoverySeconds()+resultDelay.Seconds())
}
