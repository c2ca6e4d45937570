package archive

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"gossipmap/internal/platform/codec"
	"gossipmap/internal/storage/replica"
)

// A stored value is recordVersion (1 byte) and one zstd frame with a checksum.
const (
	recordVersion = 1
	// maxRecordBytes bounds a value before compression.
	maxRecordBytes         = 256 << 20
	compressionWindowBytes = 1 << 20
)

// The options are constants, so the constructors cannot fail. EncodeAll and
// DecodeAll are safe for concurrent use.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(compressionWindowBytes), zstd.WithLowerEncoderMem(true))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxRecordBytes))
)

func compressValue(content []byte) ([]byte, error) {
	if len(content) > maxRecordBytes {
		return nil, fmt.Errorf("%w: a record has %d bytes, the limit is %d", replica.ErrTooLarge, len(content), maxRecordBytes)
	}
	return compressor.EncodeAll(content, []byte{recordVersion}), nil
}

// decompressValue appends the content of value to destination. It returns ErrNotFound for a nil value.
func decompressValue(value, destination []byte) ([]byte, error) {
	if value == nil {
		return nil, ErrNotFound
	}
	if len(value) == 0 {
		return nil, errors.New("the stored record is empty")
	}
	if value[0] != recordVersion {
		return nil, fmt.Errorf("%w: the record has version %d, this program reads up to version %d",
			replica.ErrUnsupportedFormat, value[0], splitRecordVersion)
	}
	return decompressor.DecodeAll(getFrame(value), destination)
}

// getFrame returns the zstd frame of a stored value, which must not be empty.
func getFrame(value []byte) []byte { return value[1:] }

func encodeRecord(record any) ([]byte, error) {
	content, err := codec.Marshal(record)
	if err != nil {
		return nil, err
	}
	return compressValue(content)
}

// decodeRecord returns ErrNotFound for a nil value.
func decodeRecord[T any](value []byte) (record T, err error) {
	content, err := decompressValue(value, nil)
	if err == nil {
		err = codec.Unmarshal(content, &record)
	}
	return record, err
}
