package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The format version is part of the store's directory name, so that damaged
// file contents cannot be mistaken for a later version, or the reverse.
const (
	formatVersion    = 3
	storeNameFormat  = "store-v%d"
	stagingName      = "staging"
	quarantinePrefix = "corrupt-"
	directoryMode    = 0o700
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
		if _, err := fmt.Sscanf(name, storeNameFormat, &version); err == nil && version > formatVersion {
			return nil, fmt.Errorf("%w: data directory %q has version %d, this program reads up to version %d",
				ErrUnsupportedFormat, path, version, formatVersion)
		}
		if strings.HasPrefix(name, quarantinePrefix) {
			directory.hasQuarantinedStore = true
		}
	}
	if directory.lock, err = fs.Lock(fs.PathJoin(path, "LOCK")); err != nil {
		return nil, fmt.Errorf("lock data directory %q, which another process may be using: %w", path, err)
	}
	// Each version only adds keys. The new name keeps earlier releases, which would ignore them, from opening the store.
	for version := 1; version < formatVersion; version++ {
		previousName := fmt.Sprintf(storeNameFormat, version)
		if !slices.Contains(names, previousName) {
			continue
		}
		if err := errors.Join(fs.Rename(fs.PathJoin(path, previousName), directory.getStorePath()), syncDirectory(fs, path)); err != nil {
			return nil, errors.Join(fmt.Errorf("upgrade data directory %q: %w", path, err), directory.lock.Close())
		}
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

// classifyOpenError wraps errCorrupt around err unless its cause is in the
// environment, such as permissions or space, where an empty store would not help.
func classifyOpenError(err error) error {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if isErrno && errno != syscall.ENOENT && !isDamageError(err) ||
		errors.Is(err, errStorageFailed) || errors.Is(err, ErrInvalidMember) {
		return err
	}
	return fmt.Errorf("%w: %w", errCorrupt, err)
}
