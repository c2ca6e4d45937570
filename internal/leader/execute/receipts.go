package execute

import (
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// delayRelease keeps the release of a batch with a receipt test from all peers but the planned
// origins. It returns the time at which those may get it.
//
// Only witnesses delay a release. At an owner, that would block the receipt queries of the batch before.
func (r *releaser) delayRelease(b *batch, now time.Time) time.Time {
	if b.Batch.Receipts == nil {
		return b.release.StartAt
	}
	group := r.issuer.NewGroup(b.Batch.ID, b.applyWriteResult, now)
	group.NotBefore = b.release.StartAt
	for _, peer := range b.waiting {
		_, isOrigin := slices.BinarySearch(b.Batch.Receipts.Origins, peer)
		if senders := r.placement.ListSenders(peer); !isOrigin && len(senders) > 1 && b.grantWrite(group, senders[1:], control.Write{Peer: peer}) {
			b.peers[peer].pending.DelaysRelease = true
		}
	}
	return b.release.StartAt.Add(protocol.ReleaseDelaySetupTime)
}

// getReceiptSpreadTime replaces timing.MinSpreadTime in a sweep with receipt tests.
func (b *batch) getReceiptSpreadTime() time.Duration {
	if b.Batch.Receipts != nil {
		return protocol.ReleaseDelay
	}
	return timing.ReceiptSpreadTime
}

// getFetchDelay returns how long after its echo a peer can still send a message to a neighbor. In a sweep
// with receipt tests the echo is an announcement, and the message crosses a link when the neighbor fetches it.
func getFetchDelay(settings *measurement.Settings) time.Duration {
	if settings.Receipts {
		return timing.MaxFetchDelay + settings.MaxLinkStall
	}
	return 0
}

// getReceiptCheckDelay returns the time from the last echo of b to its check, in a sweep with receipt tests.
func (b *batch) getReceiptCheckDelay(settings *measurement.Settings) time.Duration {
	if b.Batch.Receipts != nil {
		return timing.ReceiptHorizon
	}
	return settings.MaxLinkDelay
}
