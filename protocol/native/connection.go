package native

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"gossipmap/gossip/wire"
	"gossipmap/protocol"
)

// writeTimeout bounds a Send that finds the socket buffer full. The buffer holds
// minutes of traffic within the budget, so the timeout closes the connection.
const writeTimeout = 50 * time.Millisecond

type connection struct {
	socket      *net.TCPConn
	rawSocket   syscall.RawConn
	reader      *wire.Reader
	openedAt    time.Time
	writeBuffer []byte
}

func newConnection(socket *net.TCPConn) (*connection, error) {
	// Without a zero linger time, the kernel would keep sending after Close.
	if err := socket.SetLinger(0); err != nil {
		return nil, err
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &connection{socket: socket, rawSocket: rawSocket, reader: wire.NewReader(socket), openedAt: time.Now()}, nil
}

func (c *connection) exchangeHello(hello wire.Hello) error {
	if err := c.writeFrames(wire.Frame{Type: wire.TypeHello, Hello: hello}, c.newSendTimeFrame()); err != nil {
		return err
	}
	frame, _, err := c.reader.ReadFrame()
	if err != nil {
		return err
	}
	if frame.Type != wire.TypeAccept {
		return newFrameError(frame)
	}
	return nil
}

// dispatchFrames passes frames to handler until the connection fails.
func (c *connection) dispatchFrames(handler protocol.Handler) error {
	for {
		frame, receivedAt, err := c.reader.ReadFrame()
		switch {
		case err != nil:
			return err
		case frame.Type == wire.TypeMessages:
			handler.HandleEcho(frame.Messages, protocol.Timestamp{At: receivedAt})
		case frame.Type == wire.TypeAnswer:
			handler.HandleAnswer(frame.RequestID, frame.Held, protocol.Timestamp{At: receivedAt})
		default:
			return newFrameError(frame)
		}
	}
}

// newFrameError describes a frame that ends the connection.
func newFrameError(frame *wire.Frame) error {
	if frame.Type == wire.TypeClose {
		return fmt.Errorf("%w: %q", protocol.ErrClosedByPeer, frame.Reason)
	}
	return fmt.Errorf("unexpected %s frame from peer", frame.Type)
}

// Send implements protocol.Connection.
func (c *connection) Send(request protocol.Request) error {
	sendTime := c.newSendTimeFrame()
	query := wire.Frame{Type: wire.TypeQuery, RequestID: request.ID, Messages: request.Query}
	if len(request.Messages) == 0 {
		return c.writeFrames(sendTime, query)
	}
	return c.writeFrames(sendTime, wire.Frame{Type: wire.TypeMessages, Messages: request.Messages}, query)
}

func (c *connection) newSendTimeFrame() wire.Frame {
	return wire.Frame{Type: wire.TypeSendTime, SendTime: time.Since(c.openedAt)}
}

// writeFrames writes frames with one system call unless the socket buffer is full.
func (c *connection) writeFrames(frames ...wire.Frame) error {
	var err error
	c.writeBuffer = c.writeBuffer[:0]
	for index := range frames {
		if c.writeBuffer, err = wire.AppendFrame(c.writeBuffer, &frames[index]); err != nil {
			return err
		}
	}
	if err = c.flushBuffer(); err != nil {
		_ = c.Close() // the stream may end inside a frame
	}
	return err
}

// flushBuffer tries a non-blocking write first, because a deadline costs a timer.
func (c *connection) flushBuffer() error {
	var size int
	err := c.rawSocket.Write(func(descriptor uintptr) bool {
		size, _ = syscall.Write(int(descriptor), c.writeBuffer) // the blocking write reports a failure
		return true
	})
	if err != nil || size == len(c.writeBuffer) {
		return err
	}
	if err := c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	if _, err := c.socket.Write(c.writeBuffer[max(size, 0):]); err != nil {
		return err
	}
	return c.socket.SetWriteDeadline(time.Time{})
}

// Close implements protocol.Connection.
func (c *connection) Close() error {
	if err := c.socket.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}
