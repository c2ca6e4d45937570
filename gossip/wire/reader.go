package wire

import (
	"errors"
	"io"
	"slices"
	"time"
)

// initialBufferSize holds an echo of 12 messages with 4-byte tags. A prober has
// one Reader for each of thousands of connections.
const initialBufferSize = 256

// Reader decodes frames from a stream.
type Reader struct {
	source     io.Reader
	buffer     []byte // buffer[offset:] is not yet decoded
	offset     int
	frame      Frame
	receivedAt time.Time
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: source, buffer: make([]byte, 0, initialBufferSize)}
}

// ReadFrame returns the next frame, which is valid until the next call, and the
// time of the read that completed it.
func (r *Reader) ReadFrame() (*Frame, time.Time, error) {
	for {
		size, err := DecodeFrame(r.buffer[r.offset:], &r.frame)
		if size > 0 {
			r.offset += size
			return &r.frame, r.receivedAt, nil
		}
		if err == nil {
			err = r.fillBuffer()
		}
		if err != nil {
			return nil, time.Time{}, err
		}
	}
}

func (r *Reader) fillBuffer() error {
	pendingSize := copy(r.buffer, r.buffer[r.offset:])
	r.buffer, r.offset = slices.Grow(r.buffer[:pendingSize], 1), 0
	size, err := r.source.Read(r.buffer[pendingSize:cap(r.buffer)])
	r.receivedAt = time.Now()
	r.buffer = r.buffer[:pendingSize+size]
	switch {
	case size > 0:
		return nil
	case pendingSize > 0 && errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	default:
		return err
	}
}
