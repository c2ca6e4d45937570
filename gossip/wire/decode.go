package wire

import (
	"encoding/binary"
	"fmt"
	"time"

	"gossipmap/gossip"
)

// DecodeFrame decodes the first frame of data into frame, whose slices it reuses,
// and returns its size in bytes. The size is 0 if the frame is incomplete. An
// unknown type or an excessive length is an error as soon as the header is complete.
func DecodeFrame(data []byte, frame *Frame) (int, error) {
	if len(data) < headerSize {
		return 0, nil
	}
	frameType, bodySize := Type(data[0]), int(binary.BigEndian.Uint32(data)&(1<<24-1))
	name, maxBodySize := frameType.getNameAndLimit()
	if name == "" {
		return 0, fmt.Errorf("%w: unknown %s", ErrMalformed, frameType)
	}
	err := checkLimit("body size", bodySize, maxBodySize)
	if err == nil {
		if len(data) < headerSize+bodySize {
			return 0, nil
		}
		*frame = Frame{Type: frameType, Messages: frame.Messages[:0], Held: frame.Held[:0]}
		err = decodeBody(data[headerSize:headerSize+bodySize], frame)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %s: %w", ErrMalformed, name, err)
	}
	return headerSize + bodySize, nil
}

func decodeBody(body []byte, frame *Frame) error {
	input := decoder{data: body}
	switch frame.Type {
	case TypeHello:
		if version := input.readBytes("version", 1)[0]; input.err == nil && version != Version {
			return fmt.Errorf("protocol version is %d, expected %d", version, Version)
		}
		frame.Hello.PeerID = string(input.readString("peer id"))
		frame.Hello.ProberName = string(input.readString("prober name"))
		frame.Hello.ProberRegion = string(input.readString("prober region"))
	case TypeAccept:
	case TypeClose:
		frame.Reason = string(input.readString("reason"))
	case TypeMessages:
		frame.Messages = input.readMessages(frame.Messages)
	case TypeQuery:
		frame.RequestID = binary.BigEndian.Uint32(input.readBytes("request id", requestIDSize))
		frame.Messages = input.readMessages(frame.Messages)
	case TypeAnswer:
		frame.RequestID = binary.BigEndian.Uint32(input.readBytes("request id", requestIDSize))
		for _, value := range input.readBytes("held values", len(input.data)) {
			if value > 1 {
				return fmt.Errorf("held value is %d, expected 0 or 1", value)
			}
			frame.Held = append(frame.Held, value == 1)
		}
	case TypeSendTime:
		frame.SendTime = time.Duration(binary.BigEndian.Uint64(input.readBytes("send time", 8)))
	}
	if input.err != nil {
		return input.err
	}
	if len(input.data) > 0 {
		return fmt.Errorf("%d bytes follow the last field", len(input.data))
	}
	return frame.checkLimits()
}

// DecodeMessages decodes the output of AppendMessages and appends it to messages.
func DecodeMessages(messages []gossip.Message, data []byte) ([]gossip.Message, error) {
	input := decoder{data: data}
	if messages = input.readMessages(messages); input.err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, input.err)
	}
	return messages, nil
}

// decoder consumes the fields of a body. After its first error, data is empty
// and reads return zeros.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) setError(err error) {
	if d.err == nil {
		d.data, d.err = nil, err
	}
}

func (d *decoder) readBytes(field string, size int) []byte {
	if len(d.data) < size {
		d.setError(fmt.Errorf("%s is truncated to %d of %d bytes", field, len(d.data), size))
		return make([]byte, size)
	}
	value := d.data[:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readString(field string) []byte {
	return d.readBytes(field, int(d.readBytes(field, 1)[0]))
}

func (d *decoder) readMessages(messages []gossip.Message) []gossip.Message {
	for len(d.data) > 0 {
		fields := d.readBytes("message", 17)
		tag, err := gossip.NewTag(d.readBytes("tag", int(fields[16])))
		if err != nil {
			d.setError(err)
		}
		messages = append(messages, gossip.Message{
			Channel:  binary.BigEndian.Uint64(fields),
			Sequence: binary.BigEndian.Uint32(fields[8:]),
			Rank:     binary.BigEndian.Uint32(fields[12:]),
			Tag:      tag,
		})
	}
	return messages
}
