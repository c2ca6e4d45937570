package native

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"gossipmap/gossip/wire"
	"gossipmap/internal/platform/rawsocket"
)

// socket is a non-blocking TCP socket that a poller reads.
type socket struct {
	poller     *poller
	input      *receiver
	descriptor int
	// acknowledgeAt is zero unless an acknowledgement is scheduled. Only the poller uses it.
	acknowledgeAt time.Time

	// mutex is held during each system call, so that none uses a closed or reused descriptor.
	mutex    sync.RWMutex
	isClosed bool
}

// readBuffers is the scratch space of one poller.
type readBuffers struct {
	data     [64 << 10]byte
	segments []segment
	frame    wire.Frame
}

// segment is input that the kernel has given one timestamp. It ends at readBuffers.data[end].
type segment struct {
	end        int
	kernelTime time.Time
}

// readInput passes the pending input, which arrived after emptyAt, to the receiver.
func (s *socket) readInput(buffers *readBuffers, emptyAt time.Time) error {
	if err := s.readSegments(buffers); err != nil {
		return err
	}
	start, now := 0, time.Now()
	for _, next := range buffers.segments {
		receivedAt := convertKernelTime(next.kernelTime, emptyAt, now, measureClockStep(emptyAt, now))
		if err := s.input.handleData(buffers.data[start:next.end], receivedAt, &buffers.frame); err != nil {
			return err
		}
		start = next.end
	}
	return nil
}

// acknowledgeInput sends no packet if a write has carried the acknowledgement.
func (s *socket) acknowledgeInput() {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.acknowledgeAt = (time.Time{}); !s.isClosed {
		rawsocket.AcknowledgeInput(s.descriptor)
	}
}

// readSegments reads each frame by itself, because a read returns only the time of its last
// byte. The kernel gives frames the same time if it has merged their packets. On a loopback
// interface it merges only acknowledged packets, so acknowledgements follow the read.
func (s *socket) readSegments(buffers *readBuffers) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return net.ErrClosed
	}
	size, lastTime, err := rawsocket.PeekData(s.descriptor, buffers.data[:])
	if size == 0 {
		return cmp.Or(err, io.EOF)
	}
	buffers.segments = buffers.segments[:0]
	for end := 0; end < size; {
		unread := buffers.data[end:size]
		if !s.input.hasPartialFrame() {
			unread = unread[:wire.FindFrameEnd(unread)]
		}
		count, kernelTime, err := rawsocket.ReceiveData(s.descriptor, unread)
		if count == 0 {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		if end += count; end == size && kernelTime.After(lastTime) {
			kernelTime = lastTime // a packet that arrived after the peek was merged
		}
		if last := len(buffers.segments) - 1; last >= 0 && !kernelTime.After(buffers.segments[last].kernelTime) {
			buffers.segments = buffers.segments[:last]
		}
		buffers.segments = append(buffers.segments, segment{end, kernelTime})
	}
	return nil
}

func (s *socket) writeAll(data []byte) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return net.ErrClosed
	}
	for waitTime := time.Duration(0); waitTime < writeTimeout; waitTime += pollInterval {
		size, err := rawsocket.SendData(s.descriptor, data)
		if err != nil && !errors.Is(err, unix.EAGAIN) {
			return err
		}
		if data = data[size:]; len(data) == 0 {
			return nil
		}
		time.Sleep(pollInterval)
	}
	return os.ErrDeadlineExceeded
}

func (s *socket) close() { s.closeWithError(net.ErrClosed) }

func (s *socket) closeWithError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.isClosed = true
		s.poller.removeSocket(s)
		_ = unix.Close(s.descriptor)
		go s.input.handleClose(err) // the caller may be the Handler, or hold its lock
	}
}
