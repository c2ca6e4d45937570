package replica

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkingFS reports I/O errors before Pebble sees them. Pebble repeats a failed flush
// or compaction forever, and panics with its locks held after a failed log write.
type checkingFS struct {
	vfs.FS
	onCorruption func(path string, cause error)
	// abort is called after a failed write, and does not return.
	abort func(message string)
}

// isDamageError reports whether err is that of a device or of a file system's checksum.
func isDamageError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

func (fs *checkingFS) checkRead(path string, err error) error {
	if isDamageError(err) {
		fs.onCorruption(path, err)
	}
	return err
}

func (fs *checkingFS) checkWrite(path string, err error) error {
	if err != nil {
		fs.abort(fmt.Sprintf("write file %q: %v", path, err))
	}
	return err
}

func (fs *checkingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, fs.checkRead(path, err)
	}
	return &checkingFile{file, fs, path}, nil
}

func (fs *checkingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return &checkingFile{file, fs, path}, fs.checkWrite(path, err)
}

func (fs *checkingFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldPath, path, category)
	return &checkingFile{file, fs, path}, fs.checkWrite(path, err)
}

func (fs *checkingFS) OpenDir(path string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &checkingFile{directory, fs, path}, nil
}

type checkingFile struct {
	vfs.File
	fs   *checkingFS
	path string
}

func (f *checkingFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if count < len(data) && errors.Is(err, io.EOF) { // Pebble reads only ranges that it has written
		f.fs.onCorruption(f.path, fmt.Errorf("the file is truncated: read %d of %d bytes at offset %d", count, len(data), offset))
	}
	return count, f.fs.checkRead(f.path, err)
}

func (f *checkingFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.fs.checkWrite(f.path, err)
}

func (f *checkingFile) Sync() error     { return f.fs.checkWrite(f.path, f.File.Sync()) }
func (f *checkingFile) SyncData() error { return f.fs.checkWrite(f.path, f.File.SyncData()) }

func (f *checkingFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.fs.checkWrite(f.path, err)
}
