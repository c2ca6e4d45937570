package devp2p

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"

	"gossipmap/gossip"
)

var errOwnVersionLost = errors.New("the node no longer holds its own version")

// receiptQuery announces hashes to a node, which fetches all but those that it has rejected as
// underpriced in the last 5 minutes. It fetches them in order, so the request for the random
// control hash, which comes last, ends the answer.
type receiptQuery struct {
	own, control common.Hash
	// isFetched belongs to the dispatching goroutine until it has sent holdsOwn.
	isFetched map[common.Hash]bool
	holdsOwn  chan bool
}

// getRequestID returns an ID above those of protocol.Request.
func (q *receiptQuery) getRequestID() uint64 { return 1<<63 | binary.BigEndian.Uint64(q.control[:]) }

// QueryReceipts implements protocol.ReceiptQuerier.
func (c *connection) QueryReceipts(ctx context.Context, own gossip.Message, others []gossip.Message) ([]bool, error) {
	transactions, err := c.index.Load().listTransactions(append(slices.Clone(others), own))
	if err != nil {
		return nil, err
	}
	announcement := c.newAnnouncement(transactions)
	query := &receiptQuery{own: announcement.Hashes[len(others)], isFetched: map[common.Hash]bool{}, holdsOwn: make(chan bool, 1)}
	rand.Read(query.control[:])
	announcement.Hashes[len(others)] = query.control
	if err := c.runReceiptQuery(ctx, query, announcement); err != nil {
		return nil, fmt.Errorf("query %d receipts: %w", len(others), err)
	}
	isReceived := make([]bool, len(others))
	for index := range isReceived {
		isReceived[index] = !query.isFetched[announcement.Hashes[index]]
	}
	return isReceived, nil
}

func (c *connection) runReceiptQuery(ctx context.Context, query *receiptQuery, announcement *announcementPacket) error {
	if err := c.receiptSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.receiptSlot.Release(1)
	c.receiptQuery.Store(query)
	defer c.receiptQuery.Store(nil)
	if err := c.writePacket(codeAnnouncement, announcement); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case holdsOwn := <-query.holdsOwn:
		if !holdsOwn {
			return errOwnVersionLost
		}
		return nil
	}
}

func (c *connection) handleFetch(fetch eth.GetPooledTransactionsPacket) error {
	if err := c.answerFetch(fetch); err != nil {
		return err
	}
	query := c.receiptQuery.Load()
	if query == nil {
		return nil
	}
	for _, hash := range fetch.GetPooledTransactionsRequest {
		query.isFetched[hash] = true
	}
	if !slices.Contains(fetch.GetPooledTransactionsRequest, query.control) {
		return nil
	}
	// A node does not fetch a mined version either, but has then dropped its own.
	return c.writePacket(codeQuery, &eth.GetPooledTransactionsPacket{RequestId: query.getRequestID(), GetPooledTransactionsRequest: []common.Hash{query.own}})
}

// finishReceiptQuery ignores the answer to a query that has timed out.
func (c *connection) finishReceiptQuery(answer answerPacket) {
	if query := c.receiptQuery.Load(); query != nil && query.getRequestID() == answer.RequestID && c.receiptQuery.CompareAndSwap(query, nil) {
		query.holdsOwn <- slices.Contains(answer.Transactions.listHashes(), query.own)
	}
}
