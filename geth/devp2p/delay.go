package devp2p

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"

	"gossipmap/gossip"
	"gossipmap/protocol"
)

// DelayRelease implements protocol.ReceiptQuerier. The release is too large to be pushed, so a node
// can only fetch it. After this announcement it asks the prober first, and no neighbor for 5 s.
func (c *connection) DelayRelease(release gossip.Message) error {
	transaction, err := c.index.Load().getTransaction(release)
	if err != nil {
		return err
	}
	c.delayedRelease.Store(new(transaction.Hash()))
	return c.writePacket(codeAnnouncement, c.newAnnouncement(types.Transactions{transaction}))
}

// answerFetch sends no transaction. It must answer, because a node makes no further request until then.
func (c *connection) answerFetch(fetch eth.GetPooledTransactionsPacket) error {
	answer := &answerPacket{RequestID: fetch.RequestId}
	if release := c.delayedRelease.Load(); release != nil && slices.Contains(fetch.GetPooledTransactionsRequest, *release) {
		time.AfterFunc(protocol.ReleaseDelay, func() { _ = c.writePacket(codeAnswer, answer) }) // a failure closes the connection
		return nil
	}
	return c.writePacket(codeAnswer, answer)
}
