package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/storage/membership"

	"go.etcd.io/raft/v3"
)

const (
	// readTimeout exceeds the duration of an election, so a failover only delays a read.
	readTimeout    = 3 * time.Second
	readRetryTicks = 4
)

// AwaitReadIndex returns once the local state includes every write that was
// committed before the call. It fails with ErrUnavailable after 3 s.
func (n *Node) AwaitReadIndex(ctx context.Context) error {
	if n.fs.isFull() {
		return errDiskFull
	}
	if err := n.current.Load().checkDivergence(); err != nil {
		return err
	}
	deadline := time.Now().Add(readTimeout)
	readContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := n.current.Load().awaitResult(readContext, func(l *loop, result chan<- error) {
		l.reads.waiting = append(l.reads.waiting, reader{result, deadline})
	})
	if err == nil || ctx.Err() != nil || readContext.Err() == nil {
		return err
	}
	switch status := n.GetStatus(); {
	case len(status.WaitingFor) > 0:
		return fmt.Errorf("%w: no quorum: member %q is waiting for members %q: %s", ErrUnavailable, status.Name, status.WaitingFor, membership.WaitRemedy)
	case slices.ContainsFunc(status.Members, func(other Member) bool { return other.DataDiffers }):
		return fmt.Errorf("%w: no quorum: member %q and another have different data: %s", ErrUnavailable, status.Name, membership.DivergenceRemedy)
	case status.Leader != "" && !status.CaughtUp:
		return fmt.Errorf("%w: member %q is catching up", ErrUnavailable, status.Name)
	default:
		return fmt.Errorf("%w: no quorum confirmed the read on member %q within %s", ErrUnavailable, status.Name, readTimeout)
	}
}

type reader struct {
	result   chan<- error
	deadline time.Time
}

func (r reader) isExpired() bool { return time.Now().After(r.deadline) }

// readBatch is a set of readers that all arrived before its request was first sent.
type readBatch struct {
	requestID []byte
	readers   []reader
	// index is the leader's confirmed commit index, or 0 until it has answered.
	index uint64
}

type readQueue struct {
	waiting    []reader
	batches    []*readBatch
	batchCount uint64
}

// requestReadIndex sends one request for all waiting readers.
func (l *loop) requestReadIndex() {
	if len(l.reads.waiting) == 0 || !l.isCaughtUp {
		return
	}
	l.reads.batchCount++
	requestID := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.id), l.reads.batchCount)
	l.reads.batches = append(l.reads.batches, &readBatch{requestID: requestID, readers: l.reads.waiting})
	l.reads.waiting = nil
	l.raft.ReadIndex(requestID)
}

// retryReads discards expired readers and repeats unanswered requests, which
// Raft drops silently when there is no leader.
func (l *loop) retryReads() {
	if l.tickCount%readRetryTicks != 0 {
		return
	}
	l.reads.waiting = slices.DeleteFunc(l.reads.waiting, reader.isExpired)
	l.reads.batches = slices.DeleteFunc(l.reads.batches, func(batch *readBatch) bool {
		batch.readers = slices.DeleteFunc(batch.readers, reader.isExpired)
		return len(batch.readers) == 0
	})
	for _, batch := range l.reads.batches {
		if batch.index == 0 {
			l.raft.ReadIndex(batch.requestID)
		}
	}
}

// completeBatches records the leader's answers and releases the readers whose index is applied.
func (q *readQueue) completeBatches(answers []raft.ReadState, appliedIndex uint64) {
	q.batches = slices.DeleteFunc(q.batches, func(batch *readBatch) bool {
		for _, answer := range answers {
			if batch.index == 0 && bytes.Equal(answer.RequestCtx, batch.requestID) {
				batch.index = answer.Index
			}
		}
		if batch.index == 0 || batch.index > appliedIndex {
			return false
		}
		for _, completed := range batch.readers {
			completed.result <- nil
		}
		return true
	})
}
