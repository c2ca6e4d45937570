package replica

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The format version is part of the store's directory name, so that damaged
// file contents cannot be mistaken for a later version, or the reverse.
const (
	formatVersion    = 5
	storeNameFormat  = "store-v%d"
	stagingName      = "staging"
	quarantinePrefix = "corrupt-"
	directoryMode    = 0o700
	// ancestorMode lets the service's user reach a data directory that root has restored for it.
	ancestorMode = 0o755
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
	if err := createDirectory(fs, filepath.Clean(path), directoryMode); err != nil {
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
	return directory, nil
}

// upgradeStore renames a store of an earlier version. Each version only adds keys.
// The new name keeps earlier releases, which would ignore them, from opening the store.
func (d *dataDirectory) upgradeStore() error {
	paths, err := d.listStorePaths()
	for _, path := range paths {
		if path != d.getStorePath() {
			err = errors.Join(err, d.fs.Rename(path, d.getStorePath()), syncDirectory(d.fs, d.path))
		}
	}
	return err
}

// listStorePaths returns the paths of the existing stores up to formatVersion.
func (d *dataDirectory) listStorePaths() (paths []string, err error) {
	names, err := d.fs.List(d.path)
	for version := 1; version <= formatVersion; version++ {
		if name := fmt.Sprintf(storeNameFormat, version); slices.Contains(names, name) {
			paths = append(paths, d.fs.PathJoin(d.path, name))
		}
	}
	return paths, err
}

// createDirectory durably creates path with mode, and its missing ancestors with ancestorMode.
func createDirectory(fs vfs.FS, path string, mode os.FileMode) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); err == nil || parent == path {
		return nil
	}
	if err := errors.Join(createDirectory(fs, parent, ancestorMode), fs.MkdirAll(path, mode)); err != nil {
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
