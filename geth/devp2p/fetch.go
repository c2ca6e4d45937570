package devp2p

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"golang.org/x/sync/semaphore"
)

// fetchQueueLength exceeds the open requests of a node. go-ethereum has one on each connection.
const fetchQueueLength = 64

// fetchRequest is a node's request for transactions that the prober has announced.
type fetchRequest struct {
	eth.GetPooledTransactionsPacket
	receivedAt time.Time
}

func (r *fetchRequest) containsHash(hash common.Hash) bool {
	return slices.Contains(r.GetPooledTransactionsRequest, hash)
}

// fetchRouter gives a node's requests to one session at a time. Every request gets an answer, because a node makes
// no further one until then. No answer contains a transaction.
type fetchRouter struct {
	*transport
	sessionSlot *semaphore.Weighted
	mutex       sync.Mutex
	// requests is nil without a session.
	requests chan fetchRequest
}

func (r *fetchRouter) routeFetch(request fetchRequest) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	select {
	case r.requests <- request:
		return nil
	default:
		return r.answerFetch(request)
	}
}

func (r *fetchRouter) answerFetch(request fetchRequest) error {
	return r.writePacket(codeAnswer, &answerPacket{RequestID: request.RequestId})
}

// openFetchSession returns the node's requests until closeFetchSession. The caller answers those that it receives.
func (r *fetchRouter) openFetchSession(ctx context.Context) (<-chan fetchRequest, error) {
	err := r.sessionSlot.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = make(chan fetchRequest, fetchQueueLength)
	return r.requests, nil
}

func (r *fetchRouter) closeFetchSession() {
	defer r.sessionSlot.Release(1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	close(r.requests)
	for request := range r.requests {
		_ = r.answerFetch(request) // a failure closes the connection
	}
	r.requests = nil
}

// appendControlHash adds the hash of no transaction, which the node must request.
func (p *announcementPacket) appendControlHash() (control common.Hash) {
	rand.Read(control[:])
	p.Types, p.Sizes, p.Hashes = append(p.Types, types.DynamicFeeTxType), append(p.Sizes, smallTransactionSize), append(p.Hashes, control)
	return control
}

// receiveBefore returns the next of values, or the cause with which ctx has ended.
func receiveBefore[T any](ctx context.Context, values <-chan T) (value T, err error) {
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}
