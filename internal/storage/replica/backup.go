package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// restoreTermMargin is added to a backup's term, so that a restored cluster
// does not reuse the terms of elections that followed the backup.
const restoreTermMargin = 100_000

// CountRestores returns a number that every restore before term has increased.
func CountRestores(term uint64) uint64 { return term / restoreTermMargin }

// Backup writes a consistent, checksummed copy of the store that includes every
// write acknowledged before the call.
func (n *Node) Backup(ctx context.Context, destination io.Writer) error {
	if err := n.AwaitReadIndex(ctx); err != nil {
		return err
	}
	return n.useIncarnation(func(current *incarnation) error {
		backupContext, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(current.ctx, cancel)()
		view, err := openStateView(current.db)
		if err != nil {
			return err
		}
		return errors.Join(writeState(backupContext, destination, view), view.Close())
	})
}

// Restore creates a store in path from a backup. It refuses a directory that
// already contains a store, and leaves none behind if the backup is damaged.
//
// The store keeps the backup's log position. To members with later data it is
// an old disk, so it catches up and cannot overwrite them.
func Restore(path string, backup io.Reader) (err error) {
	directory, err := lockDataDirectory(vfs.Default, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.lock.Close()) }()
	if _, err := os.Stat(directory.getStorePath()); !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("data directory %q already contains a store: %w", path, os.ErrExist)
	}
	tables, err := newStagedTables(directory.fs, directory.getStagingPath())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tables.removeFiles()) }()
	applied, err := readState(bufio.NewReaderSize(backup, streamBufferBytes), tables)
	if err != nil {
		return fmt.Errorf("read backup: %w", err)
	}
	stagedStore := directory.fs.PathJoin(tables.directory, "store")
	if err := createRestoredStore(stagedStore, tables, applied.Term+restoreTermMargin); err != nil {
		return err
	}
	return errors.Join(os.Rename(stagedStore, directory.getStorePath()), syncDirectory(directory.fs, path))
}

func createRestoredStore(path string, tables *stagedTables, term uint64) error {
	options := newPebbleOptions(tables.fs)
	options.Logger = libraryLogger{slog.Default(), func(message string) { panic(message) }}
	db, err := pebble.Open(path, options)
	if err != nil {
		return err
	}
	return errors.Join(
		tables.installInto(context.Background(), db),
		setRecord(db, []byte(keyVote), voteRecord{Term: term}, pebble.Sync),
		db.Close())
}
