package replica

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const diskFullRetryInterval = 100 * time.Millisecond

// retryingFS blocks an operation that fails for lack of space until it
// succeeds, because Pebble treats a failed log write as fatal. A member with a
// full disk therefore behaves as a paused one. A failed fsync is not retried:
// the kernel may have discarded the dirty pages.
type retryingFS struct {
	vfs.FS
	// onFull is called when an operation starts to block.
	onFull       func(error)
	blockedCount atomic.Int32
}

func (fs *retryingFS) isFull() bool { return fs.blockedCount.Load() > 0 }

func isDiskFullError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (fs *retryingFS) retryWhileFull(attempt func() error) error {
	err := attempt()
	if !isDiskFullError(err) {
		return err
	}
	fs.blockedCount.Add(1)
	defer fs.blockedCount.Add(-1)
	fs.onFull(err)
	for isDiskFullError(err) {
		time.Sleep(diskFullRetryInterval)
		err = attempt()
	}
	return err
}

func (fs *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *retryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs *retryingFS) MkdirAll(path string, mode os.FileMode) error {
	return fs.retryWhileFull(func() error { return fs.FS.MkdirAll(path, mode) })
}

func (fs *retryingFS) Rename(oldName, newName string) error {
	return fs.retryWhileFull(func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs *retryingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &retryingFile{fs: fs}
	err := fs.retryWhileFull(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

type retryingFile struct {
	vfs.File
	fs *retryingFS
}

func (f *retryingFile) Write(data []byte) (int, error) {
	offset := 0
	err := f.fs.retryWhileFull(func() error {
		count, err := f.File.Write(data[offset:])
		offset += count
		return err
	})
	return offset, err
}
