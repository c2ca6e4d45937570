package testnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// delayedStream is one direction of a link: a queue with an unbounded buffer, one reader and a delay.
type delayedStream struct {
	delay time.Duration
	// changed wakes the reader.
	changed chan struct{}
	mutex   sync.Mutex
	chunks  []chunk
	// resumeAt is the time before which nothing is delivered.
	resumeAt time.Time
	// chunkInterval is the least time between two chunks, of which the latest ended at deliveredAt.
	chunkInterval time.Duration
	deliveredAt   time.Time
	// readDeadline is zero for no deadline.
	readDeadline   time.Time
	isReaderClosed bool
}

// chunk is the data of one write, or nil for the end of the stream.
type chunk struct {
	data      []byte
	deliverAt time.Time
}

func newDelayedStream(delay time.Duration) *delayedStream {
	return &delayedStream{delay: delay, changed: make(chan struct{}, 1)}
}

func (s *delayedStream) applyChange(change func()) {
	s.mutex.Lock()
	change()
	s.mutex.Unlock()
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *delayedStream) appendChunk(data []byte) {
	s.applyChange(func() { s.chunks = append(s.chunks, chunk{data, time.Now().Add(s.delay)}) })
}

// readDueData returns no data and no error if the reader must wait for a change or for a nonzero wakeAt.
func (s *delayedStream) readDueData(buffer []byte) (byteCount int, wakeAt time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	switch {
	case s.isReaderClosed:
		return 0, wakeAt, net.ErrClosed
	case !s.readDeadline.IsZero() && !now.Before(s.readDeadline):
		return 0, wakeAt, os.ErrDeadlineExceeded
	case len(s.chunks) == 0:
		return 0, s.readDeadline, nil
	}
	head := &s.chunks[0]
	wakeAt = slices.MaxFunc([]time.Time{head.deliverAt, s.resumeAt, s.deliveredAt.Add(s.chunkInterval)}, time.Time.Compare)
	if now.Before(wakeAt) {
		if !s.readDeadline.IsZero() && s.readDeadline.Before(wakeAt) {
			wakeAt = s.readDeadline
		}
		return 0, wakeAt, nil
	}
	if head.data == nil {
		return 0, wakeAt, io.EOF
	}
	byteCount = copy(buffer, head.data)
	if head.data = head.data[byteCount:]; len(head.data) == 0 {
		head.data, s.chunks, s.deliveredAt = nil, s.chunks[1:], now
	}
	return byteCount, wakeAt, nil
}

// linkEnd is the net.Conn of one node. A write never blocks.
type linkEnd struct {
	link          *Link
	input, output *delayedStream
}

func (e *linkEnd) Read(buffer []byte) (int, error) {
	for {
		byteCount, wakeAt, err := e.input.readDueData(buffer)
		if byteCount > 0 || err != nil || len(buffer) == 0 {
			return byteCount, err
		}
		var timeout <-chan time.Time
		if !wakeAt.IsZero() {
			timeout = time.After(time.Until(wakeAt))
		}
		select {
		case <-timeout:
		case <-e.input.changed:
		}
	}
}

func (e *linkEnd) Write(data []byte) (int, error) {
	if len(data) > 0 {
		e.output.appendChunk(bytes.Clone(data))
	}
	return len(data), nil
}

// Close ends the other node's input after the data that is in flight.
func (e *linkEnd) Close() error {
	e.link.recordClosure()
	e.input.applyChange(func() { e.input.isReaderClosed = true })
	e.output.appendChunk(nil)
	return nil
}

func (e *linkEnd) SetReadDeadline(deadline time.Time) error {
	e.input.applyChange(func() { e.input.readDeadline = deadline })
	return nil
}

func (e *linkEnd) SetDeadline(deadline time.Time) error { return e.SetReadDeadline(deadline) }
func (e *linkEnd) SetWriteDeadline(time.Time) error     { return nil }
func (e *linkEnd) LocalAddr() net.Addr                  { return linkAddress{e.link} }
func (e *linkEnd) RemoteAddr() net.Addr                 { return linkAddress{e.link} }

// linkAddress leads from a p2p.Peer to its link.
type linkAddress struct{ link *Link }

func (linkAddress) Network() string { return "memory" }
func (linkAddress) String() string  { return "memory" }
