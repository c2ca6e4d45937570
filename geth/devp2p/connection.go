package devp2p

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/sync/semaphore"

	"gossipmap/protocol"
)

// arrivalQueueLength is the number of messages that get a timestamp while the
// handler or the index blocks.
const arrivalQueueLength = 16

type connection struct {
	*transport
	index    *atomic.Pointer[versionIndex]
	handler  protocol.Handler
	address  string
	openedAt time.Time
	// queries maps the ID of an unanswered request, a uint64, to its *pendingQuery.
	queries  sync.Map
	overflow overflowDetector
	decoys   decoyGuard
	// delayedRelease is the hash of the latest call of DelayRelease, or nil.
	delayedRelease atomic.Pointer[common.Hash]
	// receiptSlot admits one receipt query at a time, and receiptQuery is that query or nil.
	receiptSlot  *semaphore.Weighted
	receiptQuery atomic.Pointer[receiptQuery]
}

// arrival is a received message.
type arrival struct {
	code       uint64
	payload    []byte
	receivedAt time.Time
}

func startConnection(stream *transport, address string, index *atomic.Pointer[versionIndex], handler protocol.Handler) *connection {
	c := &connection{transport: stream, address: address, index: index, handler: handler, openedAt: time.Now(), receiptSlot: semaphore.NewWeighted(1)}
	go func() { handler.HandleClose(c.dispatchMessages()) }()
	return c
}

// Send implements protocol.Connection. A node adds transactions to its pool
// before it reads the next message, so the answer reflects request.Messages.
func (c *connection) Send(request protocol.Request) error {
	transactions, err := c.index.Load().listTransactions(slices.Concat(request.Messages, request.Query))
	if err != nil {
		return err
	}
	messageCount := len(request.Messages)
	if messageCount > 0 {
		if err := c.writePacket(codeTransactions, transactions[:messageCount]); err != nil {
			return err
		}
	}
	requestID, query := uint64(request.ID), c.overflow.newQuery(request, listHashes(transactions[messageCount:]))
	c.decoys.extendQuery(query)
	c.queries.Store(requestID, query)
	return c.writePacket(codeQuery, &eth.GetPooledTransactionsPacket{RequestId: requestID, GetPooledTransactionsRequest: query.hashes})
}

// dispatchMessages calls the handler until the connection fails, and closes it.
func (c *connection) dispatchMessages() error {
	arrivals := make(chan arrival, arrivalQueueLength)
	var readErr, dispatchErr error
	go func() {
		defer close(arrivals)
		readErr = c.readArrivals(arrivals)
	}()
	for message := range arrivals {
		if dispatchErr != nil {
			continue // the reader must not block
		}
		if err := c.dispatchMessage(message); err != nil {
			dispatchErr = fmt.Errorf("handle the message with code %#x: %w", message.code, err)
			_ = c.Close()
		}
	}
	_ = c.Close()
	return cmp.Or(dispatchErr, readErr)
}

func (c *connection) readArrivals(arrivals chan<- arrival) error {
	for {
		code, payload, err := c.readMessage()
		if err != nil {
			return err
		}
		arrivals <- arrival{code: code, receivedAt: time.Now(), payload: bytes.Clone(payload)}
	}
}

// dispatchMessage ignores the peer's messages about blocks.
func (c *connection) dispatchMessage(message arrival) error {
	switch message.code {
	case codeTransactions:
		var transactions receivedTransactions
		if err := rlp.DecodeBytes(message.payload, &transactions); err != nil {
			return err
		}
		c.reportEcho(transactions.listHashes(), message.receivedAt)
	case codeAnnouncement:
		var announcement announcementPacket
		if err := rlp.DecodeBytes(message.payload, &announcement); err != nil {
			return err
		}
		c.reportEcho(announcement.Hashes, message.receivedAt)
	case codeQuery:
		var fetch eth.GetPooledTransactionsPacket
		if err := rlp.DecodeBytes(message.payload, &fetch); err != nil {
			return err
		}
		return c.handleFetch(fetch)
	case codeAnswer:
		var answer answerPacket
		if err := rlp.DecodeBytes(message.payload, &answer); err != nil {
			return err
		}
		if answer.RequestID > math.MaxUint32 {
			c.finishReceiptQuery(answer)
			return nil
		}
		return c.reportAnswer(answer, message.receivedAt)
	}
	return nil
}

// reportEcho omits batches that are older than the connection. A node announces
// its whole pending pool to a new connection, and those are not relay times.
func (c *connection) reportEcho(hashes []common.Hash, receivedAt time.Time) {
	if versions := c.index.Load().findVersions(hashes, c.openedAt); len(versions) > 0 {
		c.handler.HandleEcho(versions, protocol.Timestamp{At: receivedAt})
	}
}

func (c *connection) reportAnswer(answer answerPacket, receivedAt time.Time) error {
	query, found := c.queries.LoadAndDelete(answer.RequestID)
	if !found {
		return fmt.Errorf("request ID %d matches no query", answer.RequestID)
	}
	returned := answer.Transactions.listHashes()
	held, err := c.overflow.listHeld(query.(*pendingQuery), returned)
	if err != nil {
		c.index.Load().fullPools.Store(c.address, true)
		return err
	}
	c.decoys.filterHeld(query.(*pendingQuery), returned, held)
	c.handler.HandleAnswer(uint32(answer.RequestID), held, protocol.Timestamp{At: receivedAt})
	return nil
}
