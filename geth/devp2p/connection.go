package devp2p

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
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

// connection implements protocol.Connection and protocol.CutConnection.
type connection struct {
	fetchRouter
	index   *atomic.Pointer[roundIndex]
	handler protocol.Handler
	// queries maps the request ID of each unanswered query, a uint64, to its pendingQuery.
	queries    sync.Map
	queryCount atomic.Uint64
	roundTrips roundTripHistory
	// lifetime ends once the connection has closed.
	lifetime context.Context
}

// poolAnswer is a node's answer to a query.
type poolAnswer struct {
	// returned holds the hashes of the transactions in the answer.
	returned   []common.Hash
	receivedAt time.Time
	roundTrip  time.Duration
}

type pendingQuery struct {
	sentAt       time.Time
	handleAnswer func(poolAnswer)
}

// arrival is a received message.
type arrival struct {
	code       uint64
	payload    []byte
	receivedAt time.Time
}

func newArrival(code uint64, payload []byte) arrival {
	return arrival{code: code, receivedAt: time.Now(), payload: bytes.Clone(payload)}
}

func startConnection(stream *transport, index *atomic.Pointer[roundIndex], handler protocol.Handler) *connection {
	lifetime, cancel := context.WithCancelCause(context.Background())
	c := &connection{fetchRouter: fetchRouter{transport: stream, sessionSlot: semaphore.NewWeighted(1)}, index: index, handler: handler, lifetime: lifetime}
	go func() {
		err := c.dispatchMessages()
		cancel(err)
		handler.HandleClose(err)
	}()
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
	hashes := listHashes(transactions[messageCount:])
	return c.sendQuery(hashes, func(answer poolAnswer) {
		held := make([]bool, len(hashes))
		for index, hash := range hashes {
			held[index] = slices.Contains(answer.returned, hash)
		}
		c.handler.HandleAnswer(request.ID, held, protocol.Timestamp{At: answer.receivedAt})
	})
}

func (c *connection) sendQuery(hashes []common.Hash, handleAnswer func(poolAnswer)) error {
	requestID := c.queryCount.Add(1)
	c.queries.Store(requestID, pendingQuery{time.Now(), handleAnswer})
	return c.writePacket(codeQuery, &eth.GetPooledTransactionsPacket{RequestId: requestID, GetPooledTransactionsRequest: hashes})
}

// startQuery returns the channel of the node's answer.
func (c *connection) startQuery(hashes ...common.Hash) (<-chan poolAnswer, error) {
	answers := make(chan poolAnswer, 1)
	return answers, c.sendQuery(hashes, func(answer poolAnswer) { answers <- answer })
}

// queryPool waits for the node's answer.
func (c *connection) queryPool(ctx context.Context, hashes ...common.Hash) (poolAnswer, error) {
	answers, err := c.startQuery(hashes...)
	if err != nil {
		return poolAnswer{}, err
	}
	return receiveBefore(ctx, answers)
}

// runFetchSession gives session the node's requests, and a context that also ends with the connection.
func (c *connection) runFetchSession(ctx context.Context, session func(context.Context, <-chan fetchRequest) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(context.Cause(c.lifetime)) })()
	requests, err := c.openFetchSession(ctx)
	if err != nil {
		return err
	}
	defer c.closeFetchSession()
	return session(ctx, requests)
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
	for _, message := range c.earlyArrivals {
		arrivals <- message
	}
	c.earlyArrivals = nil
	for {
		code, payload, err := c.readMessage()
		if err != nil {
			return err
		}
		arrivals <- newArrival(code, payload)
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
		request := fetchRequest{receivedAt: message.receivedAt}
		if err := rlp.DecodeBytes(message.payload, &request.GetPooledTransactionsPacket); err != nil {
			return err
		}
		return c.routeFetch(request)
	case codeAnswer:
		var answer answerPacket
		if err := rlp.DecodeBytes(message.payload, &answer); err != nil {
			return err
		}
		return c.reportAnswer(answer, message.receivedAt)
	}
	return nil
}

func (c *connection) reportAnswer(answer answerPacket, receivedAt time.Time) error {
	value, found := c.queries.LoadAndDelete(answer.RequestID)
	if !found {
		return fmt.Errorf("request ID %d matches no query", answer.RequestID)
	}
	query := value.(pendingQuery)
	roundTrip := receivedAt.Sub(query.sentAt)
	c.roundTrips.addSample(roundTrip)
	query.handleAnswer(poolAnswer{answer.Transactions.listHashes(), receivedAt, roundTrip})
	return nil
}

func (c *connection) reportEcho(hashes []common.Hash, receivedAt time.Time) {
	messages := c.index.Load().findMessages(hashes)
	if len(messages) > 0 {
		c.handler.HandleEcho(messages, protocol.Timestamp{At: receivedAt})
	}
}
