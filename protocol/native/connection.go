package native

import (
	"time"

	"gossipmap/gossip/wire"
	"gossipmap/protocol"
)

// writeTimeout bounds a Send that finds the socket buffer full. The buffer holds
// minutes of traffic within the budget, so the timeout closes the connection.
const writeTimeout = 50 * time.Millisecond

// connection is the sending half of a connection.
type connection struct {
	socket      *socket
	openedAt    time.Time
	writeBuffer []byte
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
	if err = c.socket.writeAll(c.writeBuffer); err != nil {
		c.socket.close() // the stream may end inside a frame
	}
	return err
}

// Close implements protocol.Connection.
func (c *connection) Close() error {
	c.socket.close()
	return nil
}
