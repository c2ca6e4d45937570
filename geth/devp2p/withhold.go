package devp2p

import (
	"context"
	"time"

	"gossipmap/gossip"
)

const (
	// fetchWait is the longest time from an announcement to a node's request.
	fetchWait = 500 * time.Millisecond
	// fetchTimeout is the shortest time after which a node gives up a request, and asks another peer.
	fetchTimeout = 4900 * time.Millisecond
)

// WithholdMessages implements protocol.CutConnection. A class is too large to be pushed, so a node can only fetch it.
// After this announcement it asks the prober, which does not answer, and no neighbor until that request times out.
func (c *connection) WithholdMessages(classes []gossip.Message) error {
	transactions, err := c.index.Load().listTransactions(classes)
	if err != nil {
		return err
	}
	go func() { // only a closed connection can fail
		_ = c.runFetchSession(context.Background(), func(ctx context.Context, _ <-chan fetchRequest) error {
			return c.writeAndWait(ctx, codeAnnouncement, c.newAnnouncement(transactions), time.Now().Add(fetchWait+fetchTimeout))
		})
	}()
	return nil
}

// writeAndWait writes packet, and returns at the time until.
func (c *connection) writeAndWait(ctx context.Context, code uint64, packet any, until time.Time) error {
	err := c.writePacket(code, packet)
	if err == nil {
		_, err = receiveBefore(ctx, time.After(time.Until(until)))
	}
	return err
}
