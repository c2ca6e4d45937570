package wire

import (
	"encoding/binary"
	"fmt"

	"gossipmap/gossip"
)

// AppendFrame appends the encoding of frame to buffer. If a field exceeds its
// limit, it returns buffer unchanged and an error.
func AppendFrame(buffer []byte, frame *Frame) ([]byte, error) {
	if err := frame.checkLimits(); err != nil {
		return buffer, fmt.Errorf("encode %s frame: %w", frame.Type, err)
	}
	start := len(buffer)
	buffer = appendBody(append(buffer, make([]byte, headerSize)...), frame)
	bodySize := len(buffer) - start - headerSize
	binary.BigEndian.PutUint32(buffer[start:], uint32(frame.Type)<<24|uint32(bodySize))
	return buffer, nil
}

func appendBody(buffer []byte, frame *Frame) []byte {
	switch frame.Type {
	case TypeHello:
		buffer = append(buffer, Version)
		buffer = appendString(buffer, frame.Hello.PeerID)
		buffer = appendString(buffer, frame.Hello.ProberName)
		buffer = appendString(buffer, frame.Hello.ProberRegion)
	case TypeAccept:
	case TypeClose:
		buffer = appendString(buffer, frame.Reason)
	case TypeMessages:
		buffer = AppendMessages(buffer, frame.Messages)
	case TypeQuery:
		buffer = AppendMessages(binary.BigEndian.AppendUint32(buffer, frame.RequestID), frame.Messages)
	case TypeAnswer:
		buffer = binary.BigEndian.AppendUint32(buffer, frame.RequestID)
		for _, held := range frame.Held {
			var value byte
			if held {
				value = 1
			}
			buffer = append(buffer, value)
		}
	case TypeSendTime:
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(frame.SendTime))
	}
	return buffer
}

// AppendMessages appends messages to buffer without a frame header.
func AppendMessages(buffer []byte, messages []gossip.Message) []byte {
	for index := range messages {
		message := &messages[index]
		buffer = binary.BigEndian.AppendUint64(buffer, message.Channel)
		buffer = binary.BigEndian.AppendUint32(buffer, message.Sequence)
		buffer = binary.BigEndian.AppendUint32(buffer, message.Rank)
		buffer = appendString(buffer, message.Tag.Bytes())
	}
	return buffer
}

func appendString[T string | []byte](buffer []byte, value T) []byte {
	return append(append(buffer, byte(len(value))), value...)
}
