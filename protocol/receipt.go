package protocol

import (
	"context"
	"time"

	"gossipmap/gossip"
)

// ReceiptQuerier is implemented by a Connection whose peer remembers the versions that it
// has rejected. Receipts tell a link from a path through a hidden relay without channel expiry.
type ReceiptQuerier interface {
	// QueryReceipts reports whether each of others, which conflict with own, has reached the
	// peer. It must fail unless the peer still holds own afterwards, and has denied the receipt
	// of a version that never existed. It sends no marked message, and may run concurrently
	// with itself and with Send. The test of own takes a round trip after the peer's answer has arrived.
	QueryReceipts(ctx context.Context, own gossip.Message, others []gossip.Message) ([]bool, error)
	// DelayRelease keeps the peer from getting release from its neighbors for ReleaseDelay,
	// unless they relay it within ReleaseDelaySetupTime of the call. release has the rank
	// DelayableRank. It sends no marked message, does not wait for the peer, and must not keep
	// Send from delivering release.
	DelayRelease(release gossip.Message) error
}

const (
	// DelayableRank is the rank of the release of a batch with a receipt test, and of no other release.
	DelayableRank = 1 << 20
	// SentinelRank is the rank of a version that each peer keeps staged in a sweep with receipts, and that
	// is queried every few seconds. A Connection can make it the first one that a full pool evicts.
	SentinelRank = 1
	// ReleaseDelaySetupTime is the time from ReceiptQuerier.DelayRelease to the release at the origins.
	ReleaseDelaySetupTime = 700 * time.Millisecond
	// ReleaseDelay is the time from that call to the release at all other peers.
	ReleaseDelay = 5 * time.Second
)
