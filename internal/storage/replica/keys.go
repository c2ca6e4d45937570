package replica

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"gossipmap/internal/platform/codec"
)

// The Pebble key space. A state stream carries the keys in [keyClusterID, replicatedEnd).
// A state transfer replaces [keyApplied, transferEnd) atomically.
const (
	keyApplied       = "a"  // position of the last applied entry
	keyClusterID     = "b"  // the ID of the first command, which is random
	prefixCheckpoint = "bc" // index -> checkpoint
	keyRestores      = "br" // list of restoreRecord
	prefixAddress    = "c"  // member name -> address set by SetMemberAddress
	prefixData       = "d"  // the caller's key -> value
	replicatedEnd    = "e"
	prefixChain      = "j" // number -> empty: the markers of the commit chain
	prefixLogSummary = "k" // index -> entrySummary; the first is that of the last compacted entry
	prefixLogEntry   = "l" // index -> raftpb.Entry
	transferEnd      = "m"
	keyMembers       = "n" // map of name to memberRecord
	keyVote          = "s" // voteRecord
	keyTarget        = "t" // position: the restart rule's target, until the log reaches it
	keyClaim         = "u" // nameClaim: the last that a process made on this store
	keyView          = "v" // clusterView
	// The prefix "p" is reserved. Format version 2 stored fence records there, which are never read.
)

func isReplicatedKey(key []byte) bool {
	return string(key) >= keyClusterID && string(key) < replicatedEnd
}

// position identifies a log entry.
type position struct{ Term, Index uint64 }

// isBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p position) isBefore(other position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

func makeNumberKey(prefix string, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), number)
}

func parseKeyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// getPrefixEnd returns the lowest key above all keys with prefix, whose first byte is below 0xff.
func getPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func newPrefixIterator(reader pebble.Reader, prefix string) (*pebble.Iterator, error) {
	return reader.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: getPrefixEnd([]byte(prefix))})
}

// scanPrefix calls visit for each pair with prefix, in key order.
func scanPrefix(ctx context.Context, reader pebble.Reader, prefix string, visit func(key, value []byte) error) error {
	iterator, err := newPrefixIterator(reader, prefix)
	if err != nil {
		return err
	}
	return errors.Join(visitPairs(ctx, iterator, visit), iterator.Close())
}

// getValue returns a copy of key's value. The result is nil only if key is absent.
func getValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// getRecord decodes key's value. It returns the zero value if key is absent.
func getRecord[T any](reader pebble.Reader, key []byte) (T, error) {
	var record T
	value, err := getValue(reader, key)
	if value != nil && err == nil {
		err = codec.Unmarshal(value, &record)
	}
	return record, err
}

func setRecord(batch *pebble.Batch, key []byte, record any) error {
	value, err := codec.Marshal(record)
	if err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}
