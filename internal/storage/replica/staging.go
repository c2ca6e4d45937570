package replica

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"gossipmap/internal/platform/codec"
	"gossipmap/internal/storage/segment"
)

// stagedTable is a complete, synced table file with the pairs of one segment.
type stagedTable struct {
	segment.Segment
	path string
}

// stagedTables collects a received state, in ascending key order, in table files outside the store.
type stagedTables struct {
	fs        vfs.FS
	directory string
	// received holds the tables of the current state. earlier holds, in ascending
	// order, those of previous streams that the current one can still refer to.
	received, earlier []stagedTable
	// writer is nil between tables. builder and path describe its table.
	writer  *sstable.Writer
	builder segment.Builder
	path    string
}

func newStagedTables(fs vfs.FS, directory string) (*stagedTables, error) {
	return &stagedTables{fs: fs, directory: directory}, errors.Join(fs.RemoveAll(directory), fs.MkdirAll(directory, directoryMode))
}

// loadEarlierTables reads the files that an earlier process has left, and deletes those that are
// incomplete or damaged. It reads through readFS, and calls reportProgress after each file.
func (s *stagedTables) loadEarlierTables(ctx context.Context, readFS vfs.FS, reportProgress func()) error {
	names, err := readFS.List(s.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := s.fs.PathJoin(s.directory, name)
		contents, err := readTableSegment(readFS, path)
		if err == nil {
			s.earlier = append(s.earlier, stagedTable{contents, path})
		} else {
			err = s.fs.RemoveAll(path)
		}
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		reportProgress()
	}
	return nil
}

// readTableSegment verifies every block of a table. It also syncs the file, whose writer may have crashed before that.
func readTableSegment(fs vfs.FS, path string) (_ segment.Segment, err error) {
	defer recoverError(&err)
	file, err := fs.Open(path)
	if err != nil {
		return segment.Segment{}, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err := errors.Join(err, file.Sync()); err != nil {
		return segment.Segment{}, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, newPebbleOptions(fs).MakeReaderOptions())
	if err != nil {
		return segment.Segment{}, errors.Join(err, readable.Close())
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return segment.Segment{}, err
	}
	var builder segment.Builder
	for pair := iterator.First(); pair != nil && err == nil; pair = iterator.Next() {
		var value []byte
		value, _, err = pair.Value(nil)
		builder.AddPair(pair.K.UserKey, value)
	}
	return builder.TakeSegment(), errors.Join(err, iterator.Error(), iterator.Close())
}

// beginStream prepares for the next state, and returns the segments that it can refer to.
func (s *stagedTables) beginStream() (segments []segment.Segment, err error) {
	err = s.finishTable()
	tables := slices.Concat(s.received, s.earlier)
	slices.SortStableFunc(tables, func(a, b stagedTable) int { return bytes.Compare(a.First, b.First) })
	s.received, s.earlier = nil, nil
	for _, table := range tables {
		if isReplicatedKey(table.First) && isReplicatedKey(table.Last) && (len(segments) == 0 || segments[len(segments)-1].Precedes(table.Segment)) {
			s.earlier, segments = append(s.earlier, table), append(segments, table.Segment)
		} else {
			err = errors.Join(err, s.fs.Remove(table.path))
		}
	}
	return segments, err
}

// removeEarlierTables deletes those that start below key, which the stream has passed.
func (s *stagedTables) removeEarlierTables(key []byte) (err error) {
	for ; len(s.earlier) > 0 && bytes.Compare(s.earlier[0].First, key) < 0; s.earlier = s.earlier[1:] {
		err = errors.Join(err, s.fs.Remove(s.earlier[0].path))
	}
	return err
}

// reuseSegment implements stateConsumer.
func (s *stagedTables) reuseSegment(reused segment.Segment) error {
	if err := errors.Join(s.finishTable(), s.removeEarlierTables(reused.First)); err != nil {
		return err
	}
	if len(s.earlier) == 0 || !s.earlier[0].Equals(reused) {
		return fmt.Errorf("%w: no earlier one has the keys from %.64q to %.64q", ErrMissingBase, reused.First, reused.Last)
	}
	s.received, s.earlier = append(s.received, s.earlier[0]), s.earlier[1:]
	return nil
}

func (s *stagedTables) addRecord(key []byte, record any) error {
	value, err := codec.Marshal(record)
	if err != nil {
		return err
	}
	return s.addPair(key, value)
}

// addPair implements stateConsumer.
func (s *stagedTables) addPair(key, value []byte) error {
	if err := s.removeEarlierTables(key); err != nil {
		return err
	}
	if s.writer == nil {
		s.path = s.fs.PathJoin(s.directory, rand.Text()+".sst")
		file, err := s.fs.Create(s.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		options := newPebbleOptions(s.fs).MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
		s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	if err := s.writer.Set(key, value); err != nil {
		return err
	}
	if s.builder.AddPair(key, value); s.builder.IsFull() {
		return s.finishTable()
	}
	return nil
}

// finishTable syncs and closes the current table.
func (s *stagedTables) finishTable() error {
	if s.writer == nil {
		return nil
	}
	writer, table := s.writer, stagedTable{s.builder.TakeSegment(), s.path}
	s.writer = nil
	if err := writer.Close(); err != nil {
		return err
	}
	s.received = append(s.received, table)
	return syncDirectory(s.fs, s.directory) // a transfer also resumes after a power loss
}

// finishState adds the keys that a store has besides the replicated ones. They get tables of their own.
func (s *stagedTables) finishState(applied position) error {
	return errors.Join(
		s.finishTable(), s.addRecord([]byte(keyApplied), applied), s.finishTable(),
		s.addChain(), s.addRecord(makeNumberKey(prefixLogSummary, applied.Index), entrySummary{Term: applied.Term}), s.finishTable())
}

func (s *stagedTables) listPaths() (paths []string) {
	for _, table := range s.received {
		paths = append(paths, table.path)
	}
	return paths
}

func (s *stagedTables) removeFiles() error {
	return errors.Join(s.finishTable(), s.fs.RemoveAll(s.directory))
}
