package wire

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
)

func newSampleFrames(t testing.TB) []Frame {
	t.Helper()
	tag, err := gossip.NewTag(bytes.Repeat([]byte{7}, gossip.MaxTagLength))
	require.NoError(t, err)
	message := gossip.Message{Channel: 1 << 63, Sequence: 2, Rank: 1100, Tag: tag}
	return []Frame{
		{Type: TypeHello, Hello: Hello{PeerID: "peer-1", ProberName: "p0", ProberRegion: "europe"}},
		{Type: TypeAccept},
		{Type: TypeClose, Reason: strings.Repeat("x", MaxStringLength)},
		{Type: TypeMessages, Messages: []gossip.Message{message, {Channel: 3}}},
		{Type: TypeQuery, RequestID: 9},
		{Type: TypeQuery, RequestID: 10, Messages: slices.Repeat([]gossip.Message{message}, gossip.MaxVersionsPerQuery)},
		{Type: TypeAnswer, RequestID: 10, Held: []bool{true, false}},
		{Type: TypeSendTime, SendTime: 123456789},
	}
}

func encodeFrame(t testing.TB, frame *Frame) []byte {
	t.Helper()
	data, err := AppendFrame(nil, frame)
	require.NoError(t, err)
	return data
}

func TestFramesRoundTrip(t *testing.T) {
	for _, expected := range newSampleFrames(t) {
		data := encodeFrame(t, &expected)
		var actual Frame
		size, err := DecodeFrame(data, &actual)
		require.NoError(t, err)
		require.Len(t, data, size)
		require.Equal(t, expected, actual)
	}
}

func TestReaderReassemblesFragments(t *testing.T) {
	frames := newSampleFrames(t)
	var stream []byte
	for index := range frames {
		stream = append(stream, encodeFrame(t, &frames[index])...)
	}
	stream = append(stream, byte(TypeQuery))
	for _, source := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
		reader := NewReader(source)
		for index := range frames {
			frame, _, err := reader.ReadFrame()
			require.NoError(t, err)
			require.Equal(t, encodeFrame(t, &frames[index]), encodeFrame(t, frame))
		}
		_, _, err := reader.ReadFrame()
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestDecodeErrorsNameTheFault(t *testing.T) {
	messageFields := strings.Repeat("\x00", 16)
	for expected, data := range map[string]string{
		"unknown type 71":                        "GET / HTTP/1.1",
		"messages: body size 16777215 exceeds":   "\x04\xff\xff\xff",
		"protocol version is 2, expected 1":      "\x01\x00\x00\x01\x02",
		"peer id is truncated to 1 of 5 bytes":   "\x01\x00\x00\x03\x01\x05a",
		"tag length 33 exceeds the limit of 32":  "\x04\x00\x00\x32" + messageFields + "\x21" + strings.Repeat("t", 33),
		"version count 65 exceeds the limit":     "\x05\x00\x04\x55" + strings.Repeat("\x00", 4+65*17),
		"held value is 2":                        "\x06\x00\x00\x05\x00\x00\x00\x00\x02",
		"close: 2 bytes follow the last field":   "\x03\x00\x00\x03\x00ab",
		"request id is truncated to 1 of 4 byte": "\x05\x00\x00\x01\x00",
	} {
		_, err := DecodeFrame([]byte(data), &Frame{})
		require.ErrorIs(t, err, ErrMalformed, expected)
		require.ErrorContains(t, err, expected)
	}
}

func TestAppendFrameRefusesExcess(t *testing.T) {
	for expected, frame := range map[string]Frame{
		"peer id length 256": {Type: TypeHello, Hello: Hello{PeerID: strings.Repeat("x", 256)}},
		"message count 4097": {Type: TypeMessages, Messages: make([]gossip.Message, MaxMessageCount+1)},
		"unknown frame type": {},
	} {
		data, err := AppendFrame(nil, &frame)
		require.ErrorContains(t, err, expected)
		require.Empty(t, data)
	}
}

// FuzzDecodeFrame checks that the decoder accepts only canonical encodings.
func FuzzDecodeFrame(f *testing.F) {
	for _, frame := range newSampleFrames(f) {
		f.Add(encodeFrame(f, &frame))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var frame Frame
		size, err := DecodeFrame(data, &frame)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		} else if size > 0 {
			require.Equal(t, data[:size], encodeFrame(t, &frame))
		}
	})
}
