package replica

import (
	"encoding/binary"
	"fmt"
	"io"

	"gossipmap/internal/platform/codec"
)

// A frame is a kind (1 byte), a payload length (4 bytes, big-endian) and the
// payload. Connections between members and backups are sequences of frames.
const (
	frameHeaderBytes = 5
	maxFrameBytes    = MaxTransactionBytes + 1<<20
	// maxControlFrameBytes bounds frames that contain no stored values.
	maxControlFrameBytes = 64 << 10
	streamBufferBytes    = 256 << 10
)

type frameKind uint8

// The values are stored in backups.
const (
	frameHello        frameKind = 1  // hello
	frameRaft         frameKind = 2  // raftpb.Message
	frameQuery        frameKind = 3  // query
	frameReport       frameKind = 4  // report
	frameStreamHeader frameKind = 5  // streamHeader
	frameKey          frameKind = 6  // a Pebble key
	frameValue        frameKind = 7  // the value of the preceding key
	frameChecksum     frameKind = 8  // SHA-256 of the stream
	frameSegment      frameKind = 9  // segment.Segment: one that the receiver of a stream has
	frameSegmentsEnd  frameKind = 10 // ends the receiver's list of segments
	frameKeepalive    frameKind = 11 // the receiver is still reading its segments
)

type frame struct {
	kind    frameKind
	payload []byte
}

func writeFrame(writer io.Writer, kind frameKind, payload []byte) error {
	if _, err := writer.Write(binary.BigEndian.AppendUint32([]byte{byte(kind)}, uint32(len(payload)))); err != nil {
		return err
	}
	_, err := writer.Write(payload)
	return err
}

func readFrame(reader io.Reader, maxBytes uint32) (frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(header[1:])
	if length > maxBytes {
		return frame{}, fmt.Errorf("frame length %d exceeds the limit of %d bytes", length, maxBytes)
	}
	payload := make([]byte, length)
	_, err := io.ReadFull(reader, payload)
	return frame{frameKind(header[0]), payload}, err
}

// readPayload reads a frame that must be of the expected kind.
func readPayload(reader io.Reader, expected frameKind, maxBytes uint32) ([]byte, error) {
	received, err := readFrame(reader, maxBytes)
	if err == nil && received.kind != expected {
		err = fmt.Errorf("frame kind is %d, expected %d", received.kind, expected)
	}
	return received.payload, err
}

func writeControlFrame(writer io.Writer, kind frameKind, value any) error {
	payload, err := codec.Marshal(value)
	if err != nil {
		return err
	}
	return writeFrame(writer, kind, payload)
}

func readControlFrame(reader io.Reader, expected frameKind, target any) error {
	payload, err := readPayload(reader, expected, maxControlFrameBytes)
	if err != nil {
		return err
	}
	return codec.Unmarshal(payload, target)
}
