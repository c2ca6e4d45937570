package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
)

// The commit chain shows that a store contains every batch up to its last one. Pebble's
// checksums do not: it reads a damaged manifest record as the end of the manifest, and
// then opens with later batches but without the tables of earlier ones.
//
// A chain is the marker 0, which is never deleted, and one last marker. Each batch deletes
// the last marker and adds the next. So a lost batch leaves an additional marker, and the
// loss of the chain's start leaves no marker 0.

var errNoChain = errors.New("the store has no commit chain")

func (s *store) extendChain(batch *pebble.Batch) error {
	s.commitNumber++
	return errors.Join(
		batch.Delete(makeNumberKey(prefixChain, s.commitNumber-1), nil),
		batch.Set(makeNumberKey(prefixChain, s.commitNumber), nil, nil))
}

// addChain starts a chain. Its random number differs from that of the chain that it replaces.
func (s *stagedTables) addChain() error {
	return errors.Join(s.addPair(makeNumberKey(prefixChain, 0), nil), s.addPair(makeNumberKey(prefixChain, 1+rand.Uint64()>>1), nil))
}

// verifyChain sets commitNumber.
func (s *store) verifyChain() error {
	markers, err := s.listKeyNumbers(prefixChain)
	switch {
	case err != nil:
		return err
	case len(markers) == 0:
		return errNoChain
	case len(markers) != 2 || markers[0] != 0:
		return fmt.Errorf("%w: writes before the last one are missing: the commit markers are %d, expected 0 and one other", errCorrupt, markers)
	}
	s.commitNumber = markers[1]
	return nil
}

// openChain verifies the store's chain. It starts one in an empty store, or one of format version 1.
func (i *incarnation) openChain() error {
	if err := i.db.verifyChain(); !errors.Is(err, errNoChain) {
		return err
	}
	if err := i.verifyLogRange(); err != nil {
		return err
	}
	// An ingested table follows all existing tables in the manifest, so it is lost with any of them.
	tables, err := newStagedTables(i.fs, i.stagingPath)
	if err := errors.Join(err, tables.addChain(), tables.finishTable()); err != nil {
		return err
	}
	return errors.Join(i.db.Ingest(i.ctx, tables.listPaths()), tables.removeFiles(), i.db.verifyChain())
}

// verifyLogRange finds lost batches in a store without a chain: the log has a gap, or
// lacks its first entries although it is far too short to have been compacted.
func (i *incarnation) verifyLogRange() error {
	indexes, err := i.db.listKeyNumbers(prefixLogSummary)
	if err != nil || len(indexes) == 0 {
		return err
	}
	firstIndex, lastIndex := indexes[0], indexes[len(indexes)-1]
	first, firstErr := getRecord[entrySummary](i.db, makeNumberKey(prefixLogSummary, firstIndex))
	last, lastErr := getRecord[entrySummary](i.db, makeNumberKey(prefixLogSummary, lastIndex))
	switch err := errors.Join(firstErr, lastErr); {
	case err != nil:
		return err
	case lastIndex-firstIndex >= uint64(len(indexes)):
		return fmt.Errorf("%w: the log has only %d entries from index %d to %d", errCorrupt, len(indexes), firstIndex, lastIndex)
	case first.Offset > 0 && last.Offset-first.Offset < i.config.LogRetentionBytes/4: // a new, restored or transferred log starts at offset 0
		return fmt.Errorf("%w: the log entries before index %d are missing", errCorrupt, firstIndex)
	}
	return nil
}

// listKeyNumbers returns the numbers of the keys with prefix, in ascending order.
func (s *store) listKeyNumbers(prefix string) (numbers []uint64, err error) {
	err = scanPrefix(context.Background(), s, prefix, func(key, _ []byte) error {
		numbers = append(numbers, parseKeyNumber(key))
		return nil
	})
	return numbers, err
}
