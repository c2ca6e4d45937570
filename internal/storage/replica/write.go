package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"gossipmap/internal/platform/codec"
)

// Write commits transaction in the given term of this member's leadership. It
// returns nil after a majority's fsync and the local apply. After ErrConflict or
// ErrTooLarge nothing has changed. After any other error the transaction may
// still commit, but only before every transaction that is written later.
func (n *Node) Write(ctx context.Context, term uint64, transaction *Transaction) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	leadership, _ := n.shared.getLeadership()
	if leadership == nil || leadership.Term != term || leadership.Context.Err() != nil {
		return fmt.Errorf("%w in term %d", ErrNotLeader, term)
	}
	id, payload, err := n.encodeCommand(transaction)
	if err != nil {
		return err
	}
	writeContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(leadership.Context, func() { cancel(fmt.Errorf("%w: term %d has ended", ErrNotLeader, term)) })()
	return n.current.Load().awaitResult(writeContext, func(l *loop, result chan<- error) {
		if err := l.proposeCommand(term, payload); err != nil {
			result <- err
			return
		}
		l.writes[id] = result
	})
}

func (n *Node) encodeCommand(transaction *Transaction) (id uint64, payload []byte, err error) {
	id = n.lastCommandID.Add(1)
	payload, err = codec.Marshal(command{ID: id, Operations: transaction.operations})
	if len(payload) > MaxTransactionBytes {
		err = fmt.Errorf("%w: a transaction has %d bytes, the limit is %d", ErrTooLarge, len(payload), MaxTransactionBytes)
	}
	return id, payload, err
}

// Submit sends transaction to the leader, from any member that has caught up, and does not wait. The transaction
// can be lost, or commit at any later time in any term, so it must Require the values from which it was derived.
func (n *Node) Submit(ctx context.Context, transaction *Transaction) error {
	_, payload, err := n.encodeCommand(transaction)
	if err != nil {
		return err
	}
	return n.current.Load().postEvent(ctx, func(l *loop) error {
		status := l.raft.BasicStatus()
		switch {
		case !l.isCaughtUp || status.Lead == raft.None:
		case status.Lead != status.ID:
			l.sendMessage(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &status.ID, To: &status.Lead, Entries: []*raftpb.Entry{{Data: payload}}})
		case l.hasLeadership():
			_ = l.raft.Propose(payload) // the caller repeats a lost transaction
		}
		return nil
	})
}

// hasLeadership reports whether this member may write in its current term.
func (l *loop) hasLeadership() bool {
	leadership, _ := l.shared.getLeadership()
	status := l.raft.BasicStatus()
	return leadership != nil && leadership.Term == status.GetTerm() && leadership.Context.Err() == nil
}

func (l *loop) proposeCommand(term uint64, payload []byte) error {
	status := l.raft.BasicStatus()
	if status.RaftState != raft.StateLeader || status.GetTerm() != term || status.LeadTransferee != raft.None {
		return fmt.Errorf("%w in term %d", ErrNotLeader, term)
	}
	if err := l.raft.Propose(payload); err != nil {
		return fmt.Errorf("%w: uncommitted writes exceed %d bytes: %w", ErrUnavailable, maxUncommittedBytes, err)
	}
	return nil
}

// applyEntries applies committed entries and then answers their writers. It
// needs no fsync: after a crash the entries are applied again from the log.
func (l *loop) applyEntries(entries []*raftpb.Entry) (err error) {
	if len(entries) == 0 {
		return nil
	}
	batch := l.db.NewIndexedBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	leadership, _ := l.shared.getLeadership()
	outcomes := make(map[uint64]error)
	applied := l.log.applied
	for _, entry := range entries {
		if err := recordRestore(batch, applied, entry.GetTerm()); err != nil {
			return err
		}
		applied = position{entry.GetTerm(), entry.GetIndex()}
		id, err := l.applyEntry(batch, entry)
		if err != nil && !errors.Is(err, ErrConflict) {
			return fmt.Errorf("apply log entry %d: %w", applied.Index, err)
		}
		if leadership != nil && leadership.Term == applied.Term {
			outcomes[id] = err
		}
		if err := setRecord(batch, makeNumberKey(prefixCheckpoint, applied.Index), checkpoint{Entry: hashEntry(entry), Contents: &l.log.digest}); err != nil {
			return err
		}
	}
	if err := setRecord(batch, []byte(keyApplied), applied); err != nil {
		return err
	}
	if err := l.db.commitBatch(batch, pebble.NoSync); err != nil {
		return err
	}
	l.log.applied = applied
	l.discardStagedFiles()
	for id, outcome := range outcomes {
		if result := l.writes[id]; result != nil {
			result <- outcome
			delete(l.writes, id)
		}
	}
	return nil
}

// applyEntry returns the ID of the entry's command, or 0 for a new leader's empty entry.
func (l *loop) applyEntry(batch *pebble.Batch, entry *raftpb.Entry) (uint64, error) {
	if len(entry.GetData()) == 0 {
		return 0, nil
	}
	var decoded command
	if err := codec.Unmarshal(entry.GetData(), &decoded); err != nil {
		return 0, err
	}
	if l.log.clusterID == 0 {
		l.log.clusterID, l.isViewStale = decoded.ID, true
		if err := setRecord(batch, []byte(keyClusterID), decoded.ID); err != nil {
			return 0, err
		}
	}
	for _, change := range decoded.Operations {
		l.isViewStale = l.isViewStale || bytes.HasPrefix(change.Key, []byte(prefixAddress))
	}
	return decoded.ID, decoded.applyTo(batch, &l.log.digest)
}
