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
	"gossipmap/internal/storage/segment"
)

// A state stream is the format of both backups and transfers: streamMagic, a
// header frame, a key and a value frame for each replicated key in ascending
// order, and a frame with the SHA-256 of all preceding bytes. In an incremental
// stream, a segment frame replaces the pairs of a segment that the receiver has.
const (
	streamMagic = "gossipmap-state\n"
	// A stream that is not incremental has fullStreamVersion, which earlier releases read too.
	fullStreamVersion = 2
	streamVersion     = 3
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

// writeState writes view as a state stream in constant memory. It omits the pairs of each of known,
// which must pass segment.ValidateOrder, if view has exactly those in the segment's range.
func writeState(ctx context.Context, destination io.Writer, view *pebble.Iterator, known []segment.Segment) error {
	if !view.First() || string(view.Key()) != keyApplied {
		return errors.Join(errors.New("the store has no applied position"), view.Error())
	}
	header := streamHeader{Version: fullStreamVersion}
	if len(known) > 0 {
		header.Version = streamVersion
	}
	if err := codec.Unmarshal(view.Value(), &header.Applied); err != nil {
		return err
	}
	buffered, checksum := bufio.NewWriterSize(destination, streamBufferBytes), sha256.New()
	writer := io.MultiWriter(buffered, checksum)
	if _, err := io.WriteString(writer, streamMagic); err != nil {
		return err
	}
	if err := writeControlFrame(writer, frameStreamHeader, header); err != nil {
		return err
	}
	start := []byte(keyClusterID)
	for _, offered := range known {
		if !isReplicatedKey(offered.First) || !isReplicatedKey(offered.Last) {
			continue
		}
		end := append(bytes.Clone(offered.Last), 0)
		actual, err := computeSegment(ctx, view, offered.First, end)
		if err != nil {
			return err
		}
		if actual.Equals(offered) {
			err, start = writePairs(ctx, writer, view, start, offered.First), end
			err = errors.Join(err, writeControlFrame(writer, frameSegment, offered))
		} else {
			err, start = writePairs(ctx, writer, view, start, end), end
		}
		if err := errors.Join(err, buffered.Flush()); err != nil { // the receiver has an idle timeout
			return err
		}
	}
	if err := writePairs(ctx, writer, view, start, []byte(replicatedEnd)); err != nil {
		return err
	}
	return errors.Join(writeFrame(buffered, frameChecksum, checksum.Sum(nil)), buffered.Flush())
}

// computeSegment describes the pairs of view in [start, end). It stops early, with
// an empty result, if they exceed one segment.
func computeSegment(ctx context.Context, view *pebble.Iterator, start, end []byte) (segment.Segment, error) {
	var builder segment.Builder
	errTooLong := errors.New("the range exceeds one segment")
	view.SetBounds(start, end)
	err := visitPairs(ctx, view, func(key, value []byte) error {
		if builder.IsFull() {
			return errTooLong
		}
		builder.AddPair(key, value)
		return nil
	})
	if errors.Is(err, errTooLong) {
		return segment.Segment{}, nil
	}
	return builder.TakeSegment(), err
}

// writePairs writes the pairs of view in [start, end).
func writePairs(ctx context.Context, writer io.Writer, view *pebble.Iterator, start, end []byte) error {
	view.SetBounds(start, end)
	return visitPairs(ctx, view, func(key, value []byte) error {
		if err := writeFrame(writer, frameKey, key); err != nil {
			return err
		}
		return writeFrame(writer, frameValue, value)
	})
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

// stateConsumer receives the contents of a state stream in order.
type stateConsumer interface {
	addPair(key, value []byte) error
	reuseSegment(segment.Segment) error
}

// readState passes a state stream to consumer and returns its position.
// The consumer has a whole state only if the error is nil.
func readState(source io.Reader, consumer stateConsumer) (position, error) {
	checksum := sha256.New()
	reader := io.TeeReader(source, checksum)
	applied, err := readStreamHeader(reader)
	for err == nil {
		expectedSum := checksum.Sum(nil)
		var next frame
		switch next, err = readFrame(reader, maxFrameBytes); {
		case err != nil:
			err = fmt.Errorf("the stream is truncated or damaged: %w", err)
		case next.kind == frameSegment:
			err = copySegment(next, consumer)
		case next.kind != frameChecksum:
			err = copyPair(reader, next, consumer)
		case !bytes.Equal(next.payload, expectedSum):
			err = fmt.Errorf("the stream is damaged: its checksum is %.32x, expected %x", next.payload, expectedSum)
		default:
			return applied, nil
		}
	}
	return applied, err
}

func copySegment(reference frame, consumer stateConsumer) error {
	var reused segment.Segment
	if err := codec.Unmarshal(reference.payload, &reused); err != nil {
		return fmt.Errorf("the stream is damaged: %w", err)
	}
	return consumer.reuseSegment(reused)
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

func copyPair(reader io.Reader, key frame, consumer stateConsumer) error {
	if key.kind != frameKey || !isReplicatedKey(key.payload) {
		return fmt.Errorf("the stream is damaged: frame of kind %d with payload %.32q is not a key", key.kind, key.payload)
	}
	value, err := readPayload(reader, frameValue, maxFrameBytes)
	if err != nil {
		return fmt.Errorf("the stream is truncated or damaged: %w", err)
	}
	return consumer.addPair(key.payload, value)
}
