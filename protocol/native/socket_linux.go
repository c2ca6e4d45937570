package native

import (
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

	// mutex is held during each system call, so that none uses a closed or reused descriptor.
	mutex    sync.RWMutex
	isClosed bool
}

// readInput reads once. buffer and frame are scratch space, and the input arrived after emptyAt.
func (s *socket) readInput(buffer []byte, frame *wire.Frame, emptyAt time.Time) {
	size, kernelTime, err := s.readData(buffer)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return
	case err == nil && size == 0:
		err = io.EOF
	case err == nil:
		now := time.Now()
		err = s.input.handleData(buffer[:size], convertKernelTime(kernelTime, emptyAt, now, measureClockStep(emptyAt, now)), frame)
	}
	if err != nil {
		s.closeWithError(err)
	}
}

func (s *socket) readData(buffer []byte) (int, time.Time, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return 0, time.Time{}, net.ErrClosed
	}
	return rawsocket.ReceiveData(s.descriptor, buffer)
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
