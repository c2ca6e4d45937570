// Package wire encodes the frames between a prober and an emulated peer.
//
// A frame is a type (1 byte), a body length (3 bytes) and a body. Integers are
// big-endian. A string or a tag is a length (1 byte) and that many bytes. A
// message is a channel (8 bytes), a sequence (4), a rank (4) and a tag.
// docs/emulator.md lists the body of each type.
package wire

import (
	"errors"
	"fmt"
	"time"

	"gossipmap/gossip"
)

// Limits of the format.
const (
	// Version is the protocol version, which a hello frame carries.
	Version = 1
	// MaxMessageCount limits the messages of one frame.
	MaxMessageCount = gossip.MaxHeldMessages
	// MaxStringLength limits a peer id, a prober name, a region and a reason, in bytes.
	MaxStringLength = 255
)

const (
	headerSize     = 4
	requestIDSize  = 4
	maxMessageSize = 8 + 4 + 4 + 1 + gossip.MaxTagLength
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed frame")

// Type identifies the layout of a frame's body.
type Type uint8

// The frame types.
const (
	// TypeHello is the prober's first frame.
	TypeHello Type = iota + 1
	// TypeAccept is the peer's reply to a hello that it accepts.
	TypeAccept
	// TypeClose gives the reason for which the peer closes or refuses the connection.
	TypeClose
	// TypeMessages carries marked messages in either direction.
	TypeMessages
	// TypeQuery is a Has, or a Ping if it names no version.
	TypeQuery
	// TypeAnswer is the reply to a query.
	TypeAnswer
	// TypeSendTime gives the prober's monotonic clock at the write of the frames
	// that follow. It is optional, and lets an overloaded emulator restore the
	// spacing of frames that waited in its socket buffer.
	TypeSendTime
)

// getNameAndLimit returns the name and the body size limit of t, or "" for an unknown type.
func (t Type) getNameAndLimit() (name string, maxBodySize int) {
	switch t {
	case TypeHello:
		return "hello", 1 + 3*(1+MaxStringLength)
	case TypeAccept:
		return "accept", 0
	case TypeClose:
		return "close", 1 + MaxStringLength
	case TypeMessages:
		return "messages", MaxMessageCount * maxMessageSize
	case TypeQuery:
		return "query", requestIDSize + gossip.MaxVersionsPerQuery*maxMessageSize
	case TypeAnswer:
		return "answer", requestIDSize + gossip.MaxVersionsPerQuery
	case TypeSendTime:
		return "send-time", 8
	default:
		return "", 0
	}
}

// String returns the name of the type.
func (t Type) String() string {
	if name, _ := t.getNameAndLimit(); name != "" {
		return name
	}
	return fmt.Sprintf("type %d", uint8(t))
}

// Hello opens a connection. It names the peer because one listener serves many.
type Hello struct {
	PeerID       string
	ProberName   string
	ProberRegion string
}

// Frame is a decoded frame. Only the fields of its Type are meaningful.
type Frame struct {
	Type      Type
	Hello     Hello            // TypeHello
	Reason    string           // TypeClose
	Messages  []gossip.Message // TypeMessages and TypeQuery
	RequestID uint32           // TypeQuery and TypeAnswer
	Held      []bool           // TypeAnswer: one value for each version of the query
	SendTime  time.Duration    // TypeSendTime, from an origin that is fixed for the connection
}

// checkLimits returns an error if a field of f exceeds its limit.
func (f *Frame) checkLimits() error {
	switch f.Type {
	case TypeHello:
		return errors.Join(
			checkLimit("peer id length", len(f.Hello.PeerID), MaxStringLength),
			checkLimit("prober name length", len(f.Hello.ProberName), MaxStringLength),
			checkLimit("prober region length", len(f.Hello.ProberRegion), MaxStringLength))
	case TypeClose:
		return checkLimit("reason length", len(f.Reason), MaxStringLength)
	case TypeMessages:
		return checkLimit("message count", len(f.Messages), MaxMessageCount)
	case TypeQuery:
		return checkLimit("version count", len(f.Messages), gossip.MaxVersionsPerQuery)
	case TypeAnswer:
		return checkLimit("version count", len(f.Held), gossip.MaxVersionsPerQuery)
	case TypeAccept, TypeSendTime:
		return nil
	default:
		return errors.New("unknown frame type")
	}
}

func checkLimit(name string, value, limit int) error {
	if value > limit {
		return fmt.Errorf("%s %d exceeds the limit of %d", name, value, limit)
	}
	return nil
}
