package replica

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	pebbleFormat      = pebble.FormatTableFormatV6
	memTableBytes     = 16 << 20
	blockCacheBytes   = 64 << 20 // Pebble reserves the memtables' memory from the cache
	tableBlockBytes   = 32 << 10
	maxOpenTableCount = 256
)

// store is a Pebble database. Any goroutine may read it. One at a time writes, and
// only through commitBatch and installTables, which maintain the commit chain.
type store struct {
	*pebble.DB
	// fs is the file system of DB. A failed write to it fails the store.
	fs vfs.FS
	// commitNumber is the number of the commit chain's last marker.
	commitNumber uint64
	// usable ends, with an errStorageFailed, when Pebble can neither continue nor be closed.
	usable context.Context
}

// openStore opens or creates a store. Later corruption, read errors and errors after
// which Pebble cannot continue are passed to onFailure.
func openStore(fs vfs.FS, path string, logger *slog.Logger, onFailure func(error)) (*store, error) {
	usable, markFailed := context.WithCancelCause(context.Background())
	s := &store{usable: usable}
	reportCorruption := func(path string, cause error) { onFailure(fmt.Errorf("%w: file %q: %w", errCorrupt, path, cause)) }
	abort := func(message string) {
		err := fmt.Errorf("%w: %s", errStorageFailed, message)
		markFailed(err)
		onFailure(err)
		select {} // Pebble requires that Fatalf does not return
	}
	s.fs = &checkingFS{fs, reportCorruption, abort}
	options := newPebbleOptions(s.fs)
	options.Logger = libraryLogger{logger, abort}
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { reportCorruption(info.Path, info.Details) },
	}
	// Without its manifest marker, Pebble would create a new database and delete these files.
	names, _ := fs.List(path) // an unreadable directory fails in pebble.Open
	options.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool {
		return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log")
	})
	err := s.runUnlessFailed(func() (err error) {
		s.DB, err = pebble.Open(path, options)
		return err
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

func newPebbleOptions(fs vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebbleFormat, CacheSize: blockCacheBytes, MaxOpenFiles: maxOpenTableCount,
		// A write stall blocks heartbeats, so the thresholds are far above a sweep's bursts.
		MemTableSize: memTableBytes, MemTableStopWritesThreshold: 8, L0StopWritesThreshold: 200,
	}
	options.Levels[0].BlockSize = tableBlockBytes
	options.TargetFileSizes[0] = 8 << 20
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, getKeyGroupEnd(start), nil
	}
	options.EnsureDefaults()
	return options
}

// getKeyGroupEnd returns the key at which a table that starts at key must end: that of its one-byte prefix or, in the caller's
// data, of the prefix up to its first slash. Most groups only grow at their end, so a new table then overlaps no earlier one,
// and compactions rewrite a third as much (journal/map-storage.md).
func getKeyGroupEnd(key []byte) []byte {
	switch slashIndex := bytes.IndexByte(key, '/'); {
	case len(key) == 0:
		return []byte(keyApplied)
	case !bytes.HasPrefix(key, []byte(prefixData)):
		return getPrefixEnd(key[:1])
	case slashIndex >= 0:
		return getPrefixEnd(key[:slashIndex+1])
	default:
		return append(bytes.Clone(key), 0)
	}
}

// runUnlessFailed returns the result of operation, or abandons it when the store fails.
func (s *store) runUnlessFailed(operation func() error) error {
	if err := context.Cause(s.usable); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() {
		var err error
		defer func() { result <- err }()
		defer recoverError(&err)
		err = operation()
	}()
	select {
	case err := <-result:
		return err
	case <-s.usable.Done():
		return context.Cause(s.usable)
	}
}

func (s *store) commitBatch(batch *pebble.Batch, options *pebble.WriteOptions) error {
	if err := s.extendChain(batch); err != nil {
		return err
	}
	return batch.Commit(options)
}

// commitChanges commits what addChanges adds to a new batch.
func (s *store) commitChanges(options *pebble.WriteOptions, addChanges func(*pebble.Batch) error) error {
	batch := s.NewBatch()
	if err := addChanges(batch); err != nil {
		return err
	}
	if err := s.commitBatch(batch, options); err != nil {
		return err
	}
	return batch.Close()
}

// saveRecord durably stores record at key.
func (s *store) saveRecord(key []byte, record any) error {
	return s.commitChanges(pebble.Sync, func(batch *pebble.Batch) error { return setRecord(batch, key, record) })
}

// installTables atomically replaces the replicated keys, the applied position, the commit chain and the log.
func (s *store) installTables(ctx context.Context, tables *stagedTables) error {
	if _, err := s.IngestAndExcise(ctx, tables.listPaths(), nil, nil, pebble.KeyRange{Start: []byte(keyApplied), End: []byte(transferEnd)}); err != nil {
		return err
	}
	return s.verifyChain()
}
