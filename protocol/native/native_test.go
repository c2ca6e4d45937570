package native

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/gossip/wire"
	"gossipmap/protocol"
)

// recorder sends the argument of each Handler call to a channel.
type recorder chan any

func (r recorder) HandleEcho(messages []gossip.Message, _ protocol.Timestamp) {
	r <- slices.Clone(messages)
}
func (r recorder) HandleAnswer(id uint32, held []bool, _ protocol.Timestamp) {
	r <- wire.Frame{Type: wire.TypeAnswer, RequestID: id, Held: slices.Clone(held)}
}
func (r recorder) HandleClose(err error) { r <- err }

// mockPeer is the peer's side of a connection whose hello has been read.
type mockPeer struct {
	socket     net.Conn
	reader     *wire.Reader
	calls      recorder
	dialResult chan error
	connection protocol.Connection // set before dialResult receives
}

func dialMockPeer(ctx context.Context, t *testing.T) *mockPeer {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer := &mockPeer{calls: make(recorder, 8), dialResult: make(chan error, 1)}
	go func() {
		var err error
		entry := gossip.DirectoryEntry{ID: "peer-1", Address: listener.Addr().String()}
		peer.connection, err = NewDialer("p0", "asia").Dial(ctx, entry, peer.calls)
		peer.dialResult <- err
	}()
	peer.socket, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = peer.socket.Close() })
	peer.reader = wire.NewReader(peer.socket)
	require.Equal(t, wire.Hello{PeerID: "peer-1", ProberName: "p0", ProberRegion: "asia"}, peer.readFrame(t).Hello)
	require.Equal(t, wire.TypeSendTime, peer.readFrame(t).Type)
	return peer
}

func connectMockPeer(t *testing.T) *mockPeer {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel() // must not affect an established connection
	peer := dialMockPeer(ctx, t)
	peer.writeFrame(t, wire.Frame{Type: wire.TypeAccept})
	require.NoError(t, <-peer.dialResult)
	return peer
}

func (p *mockPeer) readFrame(t *testing.T) *wire.Frame {
	t.Helper()
	frame, _, err := p.reader.ReadFrame()
	require.NoError(t, err)
	return frame
}

func (p *mockPeer) writeFrame(t *testing.T, frame wire.Frame) {
	t.Helper()
	data, err := wire.AppendFrame(nil, &frame)
	require.NoError(t, err)
	_, err = p.socket.Write(data)
	require.NoError(t, err)
}

func TestRequestEchoAndAnswer(t *testing.T) {
	peer := connectMockPeer(t)
	messages := []gossip.Message{{Channel: 1, Rank: 100}, {Channel: 1, Sequence: 1}}
	require.NoError(t, peer.connection.Send(protocol.Request{ID: 7, Messages: messages, Query: messages[:1]}))
	require.Positive(t, peer.readFrame(t).SendTime)
	require.Equal(t, messages, peer.readFrame(t).Messages)
	require.Equal(t, &wire.Frame{Type: wire.TypeQuery, RequestID: 7, Messages: messages[:1]}, peer.readFrame(t))

	answer := wire.Frame{Type: wire.TypeAnswer, RequestID: 7, Held: []bool{true}}
	peer.writeFrame(t, wire.Frame{Type: wire.TypeMessages, Messages: messages})
	peer.writeFrame(t, answer)
	require.Equal(t, messages, <-peer.calls)
	require.Equal(t, answer, <-peer.calls)
}

func TestExcessiveQuerySendsNothing(t *testing.T) {
	peer := connectMockPeer(t)
	err := peer.connection.Send(protocol.Request{Messages: make([]gossip.Message, 1), Query: make([]gossip.Message, 65)})
	require.ErrorContains(t, err, "version count 65")
	require.NoError(t, peer.connection.Send(protocol.Request{ID: 2}))
	require.Equal(t, wire.TypeSendTime, peer.readFrame(t).Type)
	require.Equal(t, uint32(2), peer.readFrame(t).RequestID)
}

func TestSocketClosureWithoutAFrameIsNotAttributedToThePeer(t *testing.T) {
	peer := connectMockPeer(t)
	require.NoError(t, peer.socket.Close())
	err, _ := (<-peer.calls).(error)
	require.Error(t, err)
	require.NotErrorIs(t, err, protocol.ErrClosedByPeer)
}

func TestDialReportsRefusal(t *testing.T) {
	peer := dialMockPeer(t.Context(), t)
	peer.writeFrame(t, wire.Frame{Type: wire.TypeClose, Reason: "banned"})
	err := <-peer.dialResult
	require.ErrorIs(t, err, protocol.ErrClosedByPeer)
	require.ErrorContains(t, err, "banned")
	require.Empty(t, peer.calls)
}

func TestContextCancelsHandshake(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	peer := dialMockPeer(ctx, t)
	cancel()
	require.ErrorIs(t, <-peer.dialResult, context.Canceled)
}

func TestCloseResetsTheConnection(t *testing.T) {
	peer := connectMockPeer(t)
	require.NoError(t, peer.connection.Close())
	require.NoError(t, peer.connection.Close())
	require.ErrorIs(t, (<-peer.calls).(error), net.ErrClosed)
	_, err := io.ReadAll(peer.socket)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestMalformedFrameClosesTheConnection(t *testing.T) {
	peer := connectMockPeer(t)
	_, err := peer.socket.Write([]byte("HTTP/1.1 400"))
	require.NoError(t, err)
	require.ErrorIs(t, (<-peer.calls).(error), wire.ErrMalformed)
}

func TestFrameSplitAcrossReadsIsReassembled(t *testing.T) {
	peer := connectMockPeer(t)
	messages := make([]gossip.Message, wire.MaxMessageCount) // larger than the read buffer
	for index := range messages {
		messages[index].Sequence = uint32(index)
	}
	peer.writeFrame(t, wire.Frame{Type: wire.TypeMessages, Messages: messages})
	peer.writeFrame(t, wire.Frame{Type: wire.TypeMessages, Messages: messages[:1]})
	require.Equal(t, messages, <-peer.calls)
	require.Equal(t, messages[:1], <-peer.calls)
}

func TestSendTimesOutWhenThePeerDoesNotRead(t *testing.T) {
	peer := connectMockPeer(t)
	request := protocol.Request{Messages: make([]gossip.Message, wire.MaxMessageCount)}
	var err error
	for err == nil {
		err = peer.connection.Send(request)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.ErrorIs(t, (<-peer.calls).(error), net.ErrClosed)
}
