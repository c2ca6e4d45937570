package control

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"gossipmap/internal/platform/codec"
)

// maxMessageSize is the size limit of one encoded message, in bytes.
const maxMessageSize = 16 << 20

// sendQueueLength is about two minutes of heartbeats.
const sendQueueLength = 2048

var errSendQueueFull = errors.New("send queue is full")

// Sender is the side of a connection that the cores use. No method blocks or calls a core.
type Sender interface {
	// Send queues message, which must not change afterwards.
	Send(message any)
	Close()
}

// Connection carries length-prefixed CBOR messages.
type Connection struct {
	reader *bufio.Reader
	queue  chan any
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// NewConnection takes ownership of socket, and closes it when ctx ends.
func NewConnection(ctx context.Context, socket net.Conn) *Connection {
	ctx, cancel := context.WithCancelCause(ctx)
	c := &Connection{reader: bufio.NewReader(socket), queue: make(chan any, sendQueueLength), ctx: ctx, cancel: cancel}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	go func() { cancel(c.writeMessages(socket)) }()
	return c
}

// Send queues message without blocking. The caller must not modify it
// afterwards. A failure closes the connection, which Receive then reports.
func (c *Connection) Send(message any) {
	select {
	case c.queue <- message:
	default:
		c.cancel(errSendQueueFull)
	}
}

// Receive decodes the next message into target. An error closes the connection.
func (c *Connection) Receive(target any) error {
	if err := c.readMessage(target); err != nil {
		c.cancel(err)
		return c.Err()
	}
	return nil
}

// Close closes the connection and discards queued messages.
func (c *Connection) Close() { c.cancel(net.ErrClosed) }

// Err returns why the connection was closed, or nil while it is open.
func (c *Connection) Err() error { return context.Cause(c.ctx) }

func (c *Connection) readMessage(target any) error {
	var size uint32
	if err := binary.Read(c.reader, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxMessageSize {
		return newSizeError(int(size))
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(c.reader, data); err != nil {
		return err
	}
	return codec.Unmarshal(data, target)
}

func (c *Connection) writeMessages(socket net.Conn) error {
	for {
		select {
		case <-c.ctx.Done():
			return c.ctx.Err()
		case message := <-c.queue:
			if err := writeMessage(socket, message, true); err != nil {
				return err
			}
		}
	}
}

func writeMessage(socket net.Conn, message any, canSplit bool) error {
	data, err := codec.Marshal(message)
	if err != nil {
		return err
	}
	if len(data) <= maxMessageSize {
		_, err := socket.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...))
		return err
	}
	command, isCommand := message.(*Command)
	if !isCommand || !canSplit {
		return newSizeError(len(data))
	}
	for _, part := range command.split() {
		if err := writeMessage(socket, part, false); err != nil {
			return err
		}
	}
	return nil
}

func newSizeError(size int) error {
	return fmt.Errorf("control message size %d exceeds the limit of %d bytes", size, maxMessageSize)
}
