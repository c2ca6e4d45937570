// Package protocol is the interface between a prober and a peer protocol.
package protocol

import (
	"context"
	"errors"
	"time"

	"gossipmap/gossip"
)

// ErrClosedByPeer is wrapped by the error of a connection whose closure the peer
// announced. No pending write can then still be processed, so its credits return early.
// A socket error does not show that, because a middlebox can cause it.
var ErrClosedByPeer = errors.New("connection closed by peer")

// Dialer opens prober connections. It is safe for concurrent use.
type Dialer interface {
	// Dial returns once the peer has accepted the connection. ctx bounds only
	// the handshake. handler receives no call if Dial fails.
	Dial(ctx context.Context, peer gossip.DirectoryEntry, handler Handler) (Connection, error)
}

// Request is one write to a peer: marked messages, then a query.
type Request struct {
	// ID is returned with the answer.
	ID uint32
	// Messages are sent in one frame. The list may be empty.
	Messages []gossip.Message
	// Query names the versions for Has. If it is empty, the query is a Ping.
	Query []gossip.Message
}

// Connection is a FIFO connection to one peer.
type Connection interface {
	// Send writes request without waiting for the peer, and does not retain its
	// slices or call the Handler. The peer answers after it has processed
	// request.Messages. Calls must not be concurrent.
	Send(request Request) error
	// Close discards unsent data and does not wait for the Handler. It is idempotent.
	Close() error
}

// Timestamp is the arrival time of a frame. Those of different connections are not ordered.
type Timestamp struct {
	At time.Time
	// IsUpperBound is true if the frame may have arrived well before At.
	IsUpperBound bool
}

// Handler receives the events of one connection, sequentially and in arrival
// order. Slices are valid only during the call.
type Handler interface {
	// HandleEcho reports the messages of one relayed frame.
	HandleEcho(messages []gossip.Message, receivedAt Timestamp)
	// HandleAnswer reports whether the peer holds each version of Request.Query.
	HandleAnswer(requestID uint32, held []bool, receivedAt Timestamp)
	// HandleClose is the last call, also after Connection.Close.
	HandleClose(err error)
}
