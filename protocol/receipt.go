package protocol

import (
	"context"

	"gossipmap/gossip"
)

// ReceiptQuerier is implemented by a Connection whose peer remembers the versions that it
// has rejected. Receipts tell a link from a path through a hidden relay without channel expiry.
type ReceiptQuerier interface {
	// QueryReceipts reports whether each of others, which conflict with own, has reached the
	// peer. It must fail unless the peer still holds own afterwards, and has denied the receipt
	// of a version that never existed. It sends no marked message, and may run concurrently
	// with itself and with Send.
	QueryReceipts(ctx context.Context, own gossip.Message, others []gossip.Message) ([]bool, error)
}
