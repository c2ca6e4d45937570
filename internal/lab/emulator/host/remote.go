package host

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/gossip/wire"
)

const (
	remoteHeaderSize = 16
	// repeatedMessages in the size field stands for the messages of the previous frame.
	repeatedMessages = math.MaxUint32
)

// linkFrame is a frame that reaches a link end at a scheduled time.
type linkFrame struct {
	at       time.Duration
	end      linkEndID
	messages []gossip.Message
}

// remoteHost encodes and decodes the link frames exchanged with one other host. A
// frame is a scheduled arrival time (8 bytes), a link end (4), a size (4) and
// messages. A relay to several peers of one host is encoded and stored once.
type remoteHost struct {
	hasFailed              bool
	lastSent, lastReceived []gossip.Message
	decodeBuffer           []gossip.Message
}

func (r *remoteHost) appendFrame(buffer []byte, frame linkFrame) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(frame.at))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(frame.end))
	buffer = binary.BigEndian.AppendUint32(buffer, repeatedMessages)
	// Relayed slices are immutable, so equal addresses imply equal content.
	if len(frame.messages) == len(r.lastSent) && len(r.lastSent) > 0 && &frame.messages[0] == &r.lastSent[0] {
		return buffer
	}
	r.lastSent = frame.messages
	start := len(buffer)
	buffer = wire.AppendMessages(buffer, frame.messages)
	binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	return buffer
}

// decodeFrame returns the first frame of data and its size.
func (r *remoteHost) decodeFrame(data []byte) (linkFrame, int, error) {
	if len(data) < remoteHeaderSize {
		return linkFrame{}, 0, fmt.Errorf("link frame header is truncated to %d bytes", len(data))
	}
	size := remoteHeaderSize
	if bodySize := binary.BigEndian.Uint32(data[12:]); bodySize != repeatedMessages {
		if size += int(bodySize); size > len(data) {
			return linkFrame{}, 0, fmt.Errorf("link frame is truncated to %d of %d bytes", len(data), size)
		}
		var err error
		if r.decodeBuffer, err = wire.DecodeMessages(r.decodeBuffer[:0], data[remoteHeaderSize:size]); err != nil {
			return linkFrame{}, 0, err
		}
		r.lastReceived = slices.Clone(r.decodeBuffer)
	}
	at, end := time.Duration(binary.BigEndian.Uint64(data)), linkEndID(binary.BigEndian.Uint32(data[8:]))
	return linkFrame{at: at, end: end, messages: r.lastReceived}, size, nil
}
