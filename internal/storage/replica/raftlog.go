package replica

import (
	"errors"
	"fmt"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// entryOverheadBytes approximates the size of an entry's keys and summary.
const entryOverheadBytes = 64

// entrySummary lets Term and compaction avoid reading an entry's payload.
type entrySummary struct {
	_    struct{} `cbor:",toarray"`
	Term uint64
	// Offset is the cumulative size of the log up to and including the entry.
	Offset uint64
}

// voteRecord is Raft's hard state. The commit index restarts at the applied index.
type voteRecord struct{ Term, Vote uint64 }

// raftLog implements raft.Storage in constant memory. Only the loop uses it.
type raftLog struct {
	db     *store
	voters []uint64
	// clusterID is 0 until a command is applied.
	clusterID uint64
	// digest is that of the contents at applied.
	digest contentDigest

	// Invariant: compactedIndex <= applied.Index <= last.Index.
	compactedIndex, compactedOffset uint64
	applied, last                   position
	lastOffset                      uint64
}

func openRaftLog(db *store, names memberNames) (*raftLog, error) {
	log := &raftLog{db: db}
	for _, name := range names {
		log.voters = append(log.voters, names.getID(name))
	}
	return log, log.loadState()
}

func (l *raftLog) loadState() error {
	iterator, err := newPrefixIterator(l.db, prefixLogSummary)
	if err != nil {
		return err
	}
	if iterator.First() {
		l.compactedIndex = parseKeyNumber(iterator.Key())
	} else if iterator.Error() == nil {
		err = l.db.saveRecord(makeNumberKey(prefixLogSummary, 0), entrySummary{})
	}
	if iterator.Error() == nil && iterator.Last() {
		l.last.Index = parseKeyNumber(iterator.Key())
	}
	first, firstErr := l.getSummary(l.compactedIndex)
	last, lastErr := l.getSummary(l.last.Index)
	applied, appliedErr := getRecord[position](l.db, []byte(keyApplied))
	l.compactedOffset, l.lastOffset, l.last.Term, l.applied = first.Offset, last.Offset, last.Term, applied
	var clusterErr error
	l.clusterID, clusterErr = getRecord[uint64](l.db, []byte(keyClusterID))
	if err := errors.Join(err, iterator.Close(), firstErr, lastErr, appliedErr, clusterErr); err != nil {
		return err
	}
	return l.loadDigest()
}

func (l *raftLog) getSummary(index uint64) (entrySummary, error) {
	return getRecord[entrySummary](l.db, makeNumberKey(prefixLogSummary, index))
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	vote, err := getRecord[voteRecord](l.db, []byte(keyVote))
	return &raftpb.HardState{Term: &vote.Term, Vote: &vote.Vote, Commit: new(l.applied.Index)}, l.newConfState(), err
}

func (l *raftLog) newConfState() *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{Voters: l.voters})
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.compactedIndex + 1, nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.last.Index, nil }

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index == l.last.Index:
		return l.last.Term, nil
	case index < l.compactedIndex:
		return 0, raft.ErrCompacted
	case index > l.last.Index:
		return 0, raft.ErrUnavailable
	}
	summary, err := l.getSummary(index)
	return summary.Term, err
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.compactedIndex {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var byteCount uint64
	for index := low; index < high; index++ {
		value, err := getValue(l.db, makeNumberKey(prefixLogEntry, index))
		if err != nil {
			return nil, err
		}
		if byteCount += uint64(len(value)); byteCount > maxBytes && index > low {
			break
		}
		entry := new(raftpb.Entry)
		if proto.Unmarshal(value, entry) != nil || entry.GetIndex() != index {
			return nil, fmt.Errorf("%w: log entry %d is missing or malformed", errCorrupt, index)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Snapshot implements raft.Storage. It returns only metadata: transfer.go streams the data.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: l.newConfState(), Index: new(l.applied.Index), Term: new(l.applied.Term),
	}}, nil
}

// saveEntries writes hardState, if it is not empty, and entries with one fsync.
// The entries replace any suffix that starts at their first index.
func (l *raftLog) saveEntries(hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	return l.db.commitChanges(pebble.Sync, func(batch *pebble.Batch) error {
		if !raft.IsEmptyHardState(hardState) {
			if err := setRecord(batch, []byte(keyVote), voteRecord{hardState.GetTerm(), hardState.GetVote()}); err != nil {
				return err
			}
		}
		for _, entry := range entries {
			if err := l.appendEntry(batch, entry); err != nil {
				return err
			}
		}
		return nil
	})
}

func (l *raftLog) appendEntry(batch *pebble.Batch, entry *raftpb.Entry) error {
	index := entry.GetIndex()
	if index <= l.last.Index {
		previous, err := l.getSummary(index - 1)
		if err := errors.Join(err, deleteEntries(batch, index, l.last.Index+1)); err != nil {
			return err
		}
		l.lastOffset = previous.Offset
	}
	value, err := proto.Marshal(entry)
	if err != nil {
		return err
	}
	l.last = position{entry.GetTerm(), index}
	l.lastOffset += uint64(len(value)) + entryOverheadBytes
	return errors.Join(
		batch.Set(makeNumberKey(prefixLogEntry, index), value, nil),
		setRecord(batch, makeNumberKey(prefixLogSummary, index), entrySummary{Term: l.last.Term, Offset: l.lastOffset}))
}

// compactEntries deletes the oldest applied entries once the log exceeds
// retentionBytes by a quarter.
func (l *raftLog) compactEntries(retentionBytes uint64) error {
	if l.lastOffset-l.compactedOffset <= retentionBytes+retentionBytes/4 || l.applied.Index == l.compactedIndex {
		return nil
	}
	var searchErr error
	index := l.compactedIndex + uint64(sort.Search(int(l.applied.Index-l.compactedIndex), func(count int) bool {
		summary, err := l.getSummary(l.compactedIndex + uint64(count))
		searchErr = errors.Join(searchErr, err)
		return l.lastOffset-summary.Offset <= retentionBytes
	}))
	if searchErr != nil {
		return searchErr
	}
	err := l.db.commitChanges(pebble.NoSync, func(batch *pebble.Batch) error { return deleteEntries(batch, l.compactedIndex, index) })
	return errors.Join(err, l.loadState())
}

// deleteEntries deletes the entries and summaries in [low, high).
func deleteEntries(batch *pebble.Batch, low, high uint64) error {
	return errors.Join(
		batch.DeleteRange(makeNumberKey(prefixLogSummary, low), makeNumberKey(prefixLogSummary, high), nil),
		batch.DeleteRange(makeNumberKey(prefixLogEntry, low), makeNumberKey(prefixLogEntry, high), nil))
}
