package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"gossipmap/internal/storage/segment"
)

// Backup writes a consistent, checksummed copy of the store that includes every
// write acknowledged before the call. With base, the result of ListBackupSegments for an
// earlier backup, the copy is incremental: it refers to the segments that are unchanged.
func (n *Node) Backup(ctx context.Context, destination io.Writer, base ...segment.Segment) error {
	if err := segment.ValidateOrder(base); err != nil {
		return err
	}
	if err := n.AwaitReadIndex(ctx); err != nil {
		return err
	}
	reader, writer := io.Pipe() // a blocked destination must not keep the store open
	go func() {
		writer.CloseWithError(n.useContents(func(current *incarnation) error {
			defer context.AfterFunc(current.ctx, func() { writer.CloseWithError(current.getStopError()) })()
			view, err := openStateView(current.db)
			if err != nil {
				return err
			}
			return errors.Join(writeState(ctx, writer, view, base), view.Close())
		}))
	}()
	_, err := io.Copy(destination, reader)
	return errors.Join(err, reader.Close())
}

// ListBackupSegments verifies a full or incremental backup, and returns the segments of the state that it describes.
func ListBackupSegments(backup io.Reader) ([]segment.Segment, error) {
	var list segmentList
	_, err := readBackup(backup, &list)
	list.finishSegment()
	return list.segments, err
}

// segmentList is a stateConsumer that divides a stream as stagedTables does.
type segmentList struct {
	segments []segment.Segment
	builder  segment.Builder
}

func (l *segmentList) addPair(key, value []byte) error {
	if l.builder.AddPair(key, value); l.builder.IsFull() {
		l.finishSegment()
	}
	return nil
}

func (l *segmentList) reuseSegment(reused segment.Segment) error {
	l.finishSegment()
	l.segments = append(l.segments, reused)
	return nil
}

func (l *segmentList) finishSegment() {
	if !l.builder.IsEmpty() {
		l.segments = append(l.segments, l.builder.TakeSegment())
	}
}

// Restore creates a store in path from the last of backups. Each incremental one must follow its base.
// It refuses a directory that already contains a store, and leaves none behind if a backup is damaged.
//
// The store keeps the backup's log position. To members with later data it is
// an old disk, so it catches up and cannot overwrite them. It has no voteRecord,
// by which the first start recognizes it as restored.
func Restore(path string, backups ...io.Reader) (err error) {
	directory, err := lockDataDirectory(vfs.Default, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.lock.Close()) }()
	storePaths, err := directory.listStorePaths()
	if err != nil {
		return err
	}
	if len(storePaths) > 0 {
		return fmt.Errorf("data directory %q already contains a store: %w", path, os.ErrExist)
	}
	tables, err := newStagedTables(directory.fs, directory.getStagingPath())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tables.removeFiles()) }()
	if err := stageBackups(backups, tables); err != nil {
		return err
	}
	stagedStore := directory.fs.PathJoin(tables.directory, "store")
	if err := createRestoredStore(stagedStore, tables); err != nil {
		return err
	}
	return errors.Join(os.Rename(stagedStore, directory.getStorePath()), syncDirectory(directory.fs, path))
}

func stageBackups(backups []io.Reader, tables *stagedTables) error {
	var applied position
	for index, backup := range backups {
		_, err := tables.beginStream()
		if err == nil {
			applied, err = readBackup(backup, tables)
		}
		if err != nil {
			return fmt.Errorf("read backup %d of %d: %w", index+1, len(backups), err)
		}
	}
	return tables.finishState(applied)
}

// readBackup passes backup, which must be exactly one state stream, to consumer.
func readBackup(backup io.Reader, consumer stateConsumer) (position, error) {
	reader := bufio.NewReaderSize(backup, streamBufferBytes)
	applied, err := readState(reader, consumer)
	if err != nil {
		return applied, err
	}
	trailingBytes, err := io.Copy(io.Discard, reader)
	if trailingBytes > 0 {
		err = fmt.Errorf("the backup has %d bytes after its checksum, expected 0: another backup or other data was appended to the file", trailingBytes)
	}
	return applied, err
}

func createRestoredStore(path string, tables *stagedTables) error {
	db, err := openStore(tables.fs, path, slog.Default(), func(error) {}) // the calls below return each failure
	if err != nil {
		return err
	}
	err = db.runUnlessFailed(func() error { return db.installTables(context.Background(), tables) })
	return errors.Join(err, db.runUnlessFailed(db.Close))
}
