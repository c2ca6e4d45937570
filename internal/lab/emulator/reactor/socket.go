package reactor

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"gossipmap/internal/platform/rawsocket"
)

// Handler receives the input of one socket.
type Handler interface {
	// HandleData returns the number of leading bytes of data that it consumed. The
	// rest is passed again with the next input. An error closes the socket.
	HandleData(data []byte) (int, error)
	// HandleClose reports why the socket closed, unless Socket.Close was called first.
	HandleClose(err error)
}

// Socket is a non-blocking TCP connection.
type Socket struct {
	// MaxOutputSize limits the bytes that wait for space in the kernel's buffer.
	// Past it the connection fails. Zero means no limit.
	MaxOutputSize int
	// KernelTime is that of the latest input, as rawsocket.ReceiveData returns it.
	KernelTime time.Time
	// ByteCount, unless nil, is increased by each byte that is sent or received.
	ByteCount *int64

	loop          *Loop
	descriptor    int // -1 after Close
	handler       Handler
	input, output []byte
}

// Write sends or queues data. It never blocks or calls the handler: a later Poll
// reports a failure.
func (s *Socket) Write(data []byte) {
	if s.descriptor < 0 {
		return
	}
	if len(s.output) == 0 {
		if data = s.writeAvailable(data); len(data) == 0 {
			return
		}
		s.setWriteInterest(true)
	}
	if s.MaxOutputSize > 0 && len(s.output)+len(data) > s.MaxOutputSize {
		s.shutDown()
		return
	}
	s.output = append(s.output, data...)
}

// writeAvailable returns the part of data that must be written later.
func (s *Socket) writeAvailable(data []byte) []byte {
	size, err := rawsocket.SendData(s.descriptor, data)
	if err != nil && !isTransient(err) {
		s.shutDown()
		return nil
	}
	s.countBytes(size)
	return data[size:]
}

func (s *Socket) countBytes(count int) {
	if s.ByteCount != nil {
		*s.ByteCount += int64(count)
	}
}

func (s *Socket) flushOutput() {
	if len(s.output) == 0 {
		return
	}
	if s.output = s.writeAvailable(s.output); len(s.output) == 0 {
		s.output = nil
		s.setWriteInterest(false)
	}
}

func (s *Socket) setWriteInterest(enabled bool) {
	if s.loop.poller.setWriteInterest(s.descriptor, enabled) != nil {
		s.shutDown()
	}
}

// shutDown makes later writes fail and the next read return the end of the stream.
func (s *Socket) shutDown() { _ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR) }

func (s *Socket) readInput() {
	size, kernelTime, err := rawsocket.ReceiveData(s.descriptor, s.loop.readBuffer)
	switch {
	case size > 0:
		s.KernelTime = kernelTime
		s.countBytes(size)
		err = s.dispatchInput(s.loop.readBuffer[:size])
	case err == nil:
		err = io.EOF
	}
	if err != nil && !isTransient(err) {
		s.closeWithError(err)
	}
}

func (s *Socket) dispatchInput(data []byte) error {
	if len(s.input) > 0 {
		s.input = append(s.input, data...)
		data = s.input
	}
	consumedSize, err := s.handler.HandleData(data)
	if consumedSize > 0 || len(s.input) == 0 {
		s.input = append([]byte(nil), data[consumedSize:]...)
	}
	return err
}

func (s *Socket) closeWithError(err error) {
	if s.descriptor >= 0 {
		s.Close()
		s.handler.HandleClose(err)
	}
}

// Detach moves the connection out of the loop. It discards queued output.
func (s *Socket) Detach() (net.Conn, error) {
	file := os.NewFile(uintptr(s.releaseDescriptor()), "socket")
	defer file.Close()
	return net.FileConn(file)
}

// Reset is Close with a TCP reset.
func (s *Socket) Reset() {
	_ = unix.SetsockoptLinger(s.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // fails only after Close
	s.Close()
}

// Close discards queued output and closes the socket. It is idempotent.
func (s *Socket) Close() {
	if s.descriptor >= 0 {
		_ = unix.Close(s.releaseDescriptor())
	}
}

func (s *Socket) releaseDescriptor() int {
	descriptor := s.descriptor
	s.loop.poller.removeDescriptor(descriptor)
	delete(s.loop.sockets, descriptor)
	s.descriptor, s.output = -1, nil
	return descriptor
}

func isTransient(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }
