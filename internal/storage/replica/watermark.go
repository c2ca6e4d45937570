package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const watermarkName = "WATERMARK"

// watermark is a file with the index of the last synced log entry, followed by its
// complement. Pebble reads a damaged end of its write-ahead log as an interrupted write.
// The restart rule repairs that from other members, so only a single member keeps a watermark.
type watermark struct {
	fs   *retryingFS
	file vfs.File
}

func encodeWatermark(index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, index), ^index)
}

// openWatermark fails if the watermark in storePath is above lastIndex. A missing one is created.
func openWatermark(fs *retryingFS, storePath string, lastIndex uint64) (*watermark, error) {
	path := fs.PathJoin(storePath, watermarkName)
	if err := checkWatermark(fs, path, lastIndex); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w (to continue with the remaining data, delete %q)", err, path)
	}
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	opened := &watermark{fs, file}
	if err = opened.saveIndex(lastIndex); err == nil {
		err = errors.Join(fs.Rename(path+".new", path), syncDirectory(fs, storePath))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

func checkWatermark(fs vfs.FS, path string, lastIndex uint64) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	var index uint64
	if _, err := binary.Decode(content, binary.BigEndian, &index); err != nil || !bytes.Equal(content, encodeWatermark(index)) {
		return errors.New("the watermark is damaged, so acknowledged writes may be missing")
	}
	if index > lastIndex {
		return fmt.Errorf("acknowledged writes are missing: the log ends at index %d, expected %d", lastIndex, index)
	}
	return nil
}

// saveIndex overwrites a part of one sector, which a power loss does not tear.
func (w *watermark) saveIndex(index uint64) error {
	err := w.fs.retryWhileFull(func() error {
		_, err := w.file.WriteAt(encodeWatermark(index), 0)
		return err
	})
	return errors.Join(err, w.file.SyncData())
}
