package replica

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"gossipmap/internal/platform/codec"
)

// A state stream is the format of both backups and transfers: streamMagic, a
// header frame, a key and a value frame for each replicated key in ascending
// order, and a frame with the SHA-256 of all preceding bytes.
const (
	streamMagic   = "gossipmap-state\n"
	streamVersion = 2
)

type streamHeader struct {
	Version int
	// Applied is the position of the last entry that the state includes.
	Applied position
}

// openStateView returns an iterator over the applied position and the replicated
// keys. Unlike a Pebble snapshot, it is unaffected by the installation of a transfer.
func openStateView(db pebble.Reader) (*pebble.Iterator, error) {
	return db.NewIter(&pebble.IterOptions{LowerBound: []byte(keyApplied), UpperBound: []byte(replicatedEnd)})
}

// writeState writes view as a state stream in constant memory.
func writeState(ctx context.Context, destination io.Writer, view *pebble.Iterator) error {
	if !view.First() || string(view.Key()) != keyApplied {
		return errors.Join(errors.New("the store has no applied position"), view.Error())
	}
	var applied position
	if err := codec.Unmarshal(view.Value(), &applied); err != nil {
		return err
	}
	buffered, checksum := bufio.NewWriterSize(destination, streamBufferBytes), sha256.New()
	writer := io.MultiWriter(buffered, checksum)
	if _, err := io.WriteString(writer, streamMagic); err != nil {
		return err
	}
	if err := writeControlFrame(writer, frameStreamHeader, streamHeader{streamVersion, applied}); err != nil {
		return err
	}
	view.SetBounds([]byte(keyClusterID), []byte(replicatedEnd))
	err := visitPairs(ctx, view, func(key, value []byte) error {
		if err := writeFrame(writer, frameKey, key); err != nil {
			return err
		}
		return writeFrame(writer, frameValue, value)
	})
	if err != nil {
		return err
	}
	return errors.Join(writeFrame(buffered, frameChecksum, checksum.Sum(nil)), buffered.Flush())
}

// visitPairs calls visit for each pair until it fails or ctx ends.
func visitPairs(ctx context.Context, iterator *pebble.Iterator, visit func(key, value []byte) error) error {
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		if err := visit(iterator.Key(), value); err != nil {
			return err
		}
	}
	return iterator.Error()
}

// readState copies a state stream to staged tables and returns its position.
// The tables are valid only if the error is nil.
func readState(source io.Reader, tables *stagedTables) (position, error) {
	checksum := sha256.New()
	reader := io.TeeReader(source, checksum)
	applied, err := readStreamHeader(reader)
	if err != nil {
		return applied, err
	}
	if err := tables.addRecord([]byte(keyApplied), applied); err != nil {
		return applied, err
	}
	for {
		expectedSum := checksum.Sum(nil)
		next, err := readFrame(reader, maxFrameBytes)
		if err != nil {
			return applied, fmt.Errorf("the stream is truncated or damaged: %w", err)
		}
		if next.kind == frameChecksum {
			if !bytes.Equal(next.payload, expectedSum) {
				return applied, fmt.Errorf("the stream is damaged: its checksum is %.32x, expected %x", next.payload, expectedSum)
			}
			err := errors.Join(tables.addChain(), tables.addRecord(makeNumberKey(prefixLogSummary, applied.Index), entrySummary{Term: applied.Term}))
			return applied, errors.Join(err, tables.finishTable())
		}
		if err := copyPair(reader, next, tables); err != nil {
			return applied, err
		}
	}
}

func readStreamHeader(reader io.Reader) (position, error) {
	magic := make([]byte, len(streamMagic))
	if count, err := io.ReadFull(reader, magic); err != nil || string(magic) != streamMagic {
		return position{}, errors.Join(fmt.Errorf("the stream starts with %q, expected %q", magic[:count], streamMagic), err)
	}
	var header streamHeader
	if err := readControlFrame(reader, frameStreamHeader, &header); err != nil {
		return position{}, fmt.Errorf("the stream header is truncated or damaged: %w", err)
	}
	if header.Version > streamVersion {
		return position{}, fmt.Errorf("%w: the stream has version %d, this program reads up to version %d",
			ErrUnsupportedFormat, header.Version, streamVersion)
	}
	return header.Applied, nil
}

func copyPair(reader io.Reader, key frame, tables *stagedTables) error {
	if key.kind != frameKey || string(key.payload) < keyClusterID || string(key.payload) >= replicatedEnd {
		return fmt.Errorf("the stream is damaged: frame of kind %d with payload %.32q is not a key", key.kind, key.payload)
	}
	value, err := readPayload(reader, frameValue, maxFrameBytes)
	if err != nil {
		return fmt.Errorf("the stream is truncated or damaged: %w", err)
	}
	return tables.addPair(key.payload, value)
}
