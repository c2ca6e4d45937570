package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The format version is part of the store's directory name, so that damaged
// file contents cannot be mistaken for a later version, or the reverse.
const (
	formatVersion     = 1
	storeNameFormat   = "store-v%d"
	stagingName       = "staging"
	quarantinePrefix  = "corrupt-"
	directoryMode     = 0o700
	pebbleFormat      = pebble.FormatTableFormatV6
	memTableBytes     = 16 << 20
	blockCacheBytes   = 64 << 20 // Pebble reserves the memtables' memory from the cache
	tableBlockBytes   = 32 << 10
	maxOpenTableCount = 256
)

// dataDirectory is a locked data directory.
type dataDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer
	// hasQuarantinedStore is true if the directory contains a store that was found corrupt.
	hasQuarantinedStore bool
}

// lockDataDirectory creates path if necessary, locks it and checks its format version.
func lockDataDirectory(fs vfs.FS, path string) (*dataDirectory, error) {
	if err := createDirectory(fs, path); err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", path, err)
	}
	names, err := fs.List(path)
	if err != nil {
		return nil, fmt.Errorf("list data directory %q: %w", path, err)
	}
	directory := &dataDirectory{fs: fs, path: path}
	for _, name := range names {
		var version int
		if _, err := fmt.Sscanf(name, storeNameFormat, &version); err == nil && version != formatVersion {
			return nil, fmt.Errorf("%w: data directory %q has version %d, this program reads version %d",
				ErrUnsupportedFormat, path, version, formatVersion)
		}
		if strings.HasPrefix(name, quarantinePrefix) {
			directory.hasQuarantinedStore = true
		}
	}
	if directory.lock, err = fs.Lock(fs.PathJoin(path, "LOCK")); err != nil {
		return nil, fmt.Errorf("lock data directory %q, which another process may be using: %w", path, err)
	}
	return directory, nil
}

// createDirectory creates path and its missing ancestors durably.
func createDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); err == nil || parent == path {
		return nil
	}
	if err := errors.Join(createDirectory(fs, parent), fs.MkdirAll(path, directoryMode)); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (d *dataDirectory) getStorePath() string {
	return d.fs.PathJoin(d.path, fmt.Sprintf(storeNameFormat, formatVersion))
}

func (d *dataDirectory) getStagingPath() string { return d.fs.PathJoin(d.path, stagingName) }

// quarantineStore renames the store and returns its new path. Nothing deletes it.
func (d *dataDirectory) quarantineStore() (string, error) {
	path := d.fs.PathJoin(d.path, quarantinePrefix+time.Now().UTC().Format("20060102T150405.000000000Z"))
	if err := d.fs.Rename(d.getStorePath(), path); err != nil {
		return "", err
	}
	d.hasQuarantinedStore = true
	return path, syncDirectory(d.fs, d.path)
}

// openDatabase opens or creates a Pebble database. Later corruption, and errors
// after which Pebble cannot continue, are passed to onFailure.
func openDatabase(fs vfs.FS, path string, logger *slog.Logger, onFailure func(error)) (*pebble.DB, error) {
	type result struct {
		db  *pebble.DB
		err error
	}
	results := make(chan result, 1)
	options := newPebbleOptions(fs)
	options.Logger = libraryLogger{logger, func(message string) {
		err := fmt.Errorf("%w: %s", errStorageFailed, message)
		onFailure(err)
		results <- result{err: err}
		select {} // Pebble requires that Fatalf does not return
	}}
	options.EventListener = &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
		onFailure(fmt.Errorf("%w: file %q: %w", errCorrupt, info.Path, info.Details))
	}}
	// Without its manifest marker, Pebble would create a new database and delete these files.
	names, _ := fs.List(path) // an unreadable directory fails in pebble.Open
	options.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool {
		return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log")
	})
	go func() {
		var opened result
		defer func() { results <- opened }()
		defer recoverError(&opened.err)
		opened.db, opened.err = pebble.Open(path, options)
	}()
	opened := <-results
	return opened.db, opened.err
}

func newPebbleOptions(fs vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebbleFormat, CacheSize: blockCacheBytes, MaxOpenFiles: maxOpenTableCount,
		// A write stall blocks heartbeats, so the thresholds are far above a sweep's bursts.
		MemTableSize: memTableBytes, MemTableStopWritesThreshold: 8, L0StopWritesThreshold: 200,
	}
	options.Levels[0].BlockSize = tableBlockBytes
	options.TargetFileSizes[0] = 8 << 20
	options.EnsureDefaults()
	return options
}

// classifyOpenError wraps errCorrupt around err unless its cause is in the
// environment, such as permissions or space, where an empty store would not help.
func classifyOpenError(err error) error {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if isErrno && errno != syscall.ENOENT && errno != syscall.EIO ||
		errors.Is(err, errStorageFailed) || errors.Is(err, ErrInvalidMember) {
		return err
	}
	return fmt.Errorf("%w: %w", errCorrupt, err)
}
