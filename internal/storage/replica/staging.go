package replica

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"gossipmap/internal/platform/codec"
)

const stagedTableBytes = 64 << 20

// stagedTables collects a received state, in ascending key order, in table
// files outside the store.
type stagedTables struct {
	fs        vfs.FS
	directory string
	paths     []string
	writer    *sstable.Writer // nil between tables
	byteCount int             // of the current table
}

func newStagedTables(fs vfs.FS, directory string) (*stagedTables, error) {
	return &stagedTables{fs: fs, directory: directory}, errors.Join(fs.RemoveAll(directory), fs.MkdirAll(directory, directoryMode))
}

func (s *stagedTables) addRecord(key []byte, record any) error {
	value, err := codec.Marshal(record)
	if err != nil {
		return err
	}
	return s.addPair(key, value)
}

func (s *stagedTables) addPair(key, value []byte) error {
	if s.writer == nil {
		path := s.fs.PathJoin(s.directory, fmt.Sprintf("%06d.sst", len(s.paths)))
		file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		options := newPebbleOptions(s.fs).MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
		s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		s.paths, s.byteCount = append(s.paths, path), 0
	}
	if err := s.writer.Set(key, value); err != nil {
		return err
	}
	if s.byteCount += len(key) + len(value); s.byteCount >= stagedTableBytes {
		return s.finishTable()
	}
	return nil
}

// finishTable syncs and closes the current table.
func (s *stagedTables) finishTable() error {
	if s.writer == nil {
		return nil
	}
	writer := s.writer
	s.writer = nil
	return writer.Close()
}

func (s *stagedTables) removeFiles() error {
	return errors.Join(s.finishTable(), s.fs.RemoveAll(s.directory))
}
