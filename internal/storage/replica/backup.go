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
)

// Backup writes a consistent, checksummed copy of the store that includes every
// write acknowledged before the call.
func (n *Node) Backup(ctx context.Context, destination io.Writer) error {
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
			return errors.Join(writeState(ctx, writer, view), view.Close())
		}))
	}()
	_, err := io.Copy(destination, reader)
	return errors.Join(err, reader.Close())
}

// Restore creates a store in path from a backup. It refuses a directory that
// already contains a store, and leaves none behind if the backup is damaged.
//
// The store keeps the backup's log position. To members with later data it is
// an old disk, so it catches up and cannot overwrite them. It has no voteRecord,
// by which the first start recognizes it as restored.
func Restore(path string, backup io.Reader) (err error) {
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
	if err := readBackup(backup, tables); err != nil {
		return fmt.Errorf("read backup: %w", err)
	}
	stagedStore := directory.fs.PathJoin(tables.directory, "store")
	if err := createRestoredStore(stagedStore, tables); err != nil {
		return err
	}
	return errors.Join(os.Rename(stagedStore, directory.getStorePath()), syncDirectory(directory.fs, path))
}

// readBackup copies backup, which must be exactly one state stream, to tables.
func readBackup(backup io.Reader, tables *stagedTables) error {
	reader := bufio.NewReaderSize(backup, streamBufferBytes)
	if _, err := readState(reader, tables); err != nil {
		return err
	}
	trailingBytes, err := io.Copy(io.Discard, reader)
	if trailingBytes > 0 {
		return fmt.Errorf("the backup has %d bytes after its checksum, expected 0: another backup or other data was appended to the file", trailingBytes)
	}
	return err
}

func createRestoredStore(path string, tables *stagedTables) error {
	db, err := openStore(tables.fs, path, slog.Default(), func(error) {}) // the calls below return each failure
	if err != nil {
		return err
	}
	err = db.runUnlessFailed(func() error { return db.installTables(context.Background(), tables) })
	return errors.Join(err, db.runUnlessFailed(db.Close))
}
