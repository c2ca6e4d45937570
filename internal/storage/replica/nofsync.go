package replica

import (
	"bytes"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// noFsyncFS is the planted bug "no-fsync". It keeps the write-ahead log in
// process memory until the file is closed, so that SIGKILL loses what a power
// loss would lose without fsync.
type noFsyncFS struct{ vfs.FS }

func (fs noFsyncFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return &noFsyncFile{File: file}, nil
}

func (fs noFsyncFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Remove(oldName); err != nil {
		return nil, err
	}
	return fs.Create(newName, category)
}

type noFsyncFile struct {
	vfs.File
	buffer bytes.Buffer
}

func (f *noFsyncFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f *noFsyncFile) Sync() error                    { return nil }
func (f *noFsyncFile) SyncData() error                { return nil }

func (f *noFsyncFile) Close() error {
	_, err := f.buffer.WriteTo(f.File)
	return errors.Join(err, f.File.Close())
}
