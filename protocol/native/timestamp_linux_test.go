package native

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/gossip/wire"
	"gossipmap/protocol"
)

// timestampRecorder sends the time of each echo to a channel.
type timestampRecorder struct {
	recorder
	timestamps chan protocol.Timestamp
}

func (r timestampRecorder) HandleEcho(_ []gossip.Message, receivedAt protocol.Timestamp) {
	r.timestamps <- receivedAt
}

func TestTimestampsExcludeTheDelayOfTheRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var d dialer
	handler := timestampRecorder{make(recorder, 1), make(chan protocol.Timestamp)}
	opened, err := d.openConnection(t.Context(), listener.Addr().String(), newReceiver(handler))
	require.NoError(t, err)
	var peer mockPeer
	peer.socket, err = listener.Accept()
	require.NoError(t, err)
	defer peer.socket.Close()
	peer.writeFrame(t, wire.Frame{Type: wire.TypeAccept})
	echo := wire.Frame{Type: wire.TypeMessages}
	require.Eventually(t, func() bool { // the kernel enables timestamps asynchronously
		peer.writeFrame(t, echo)
		return !(<-handler.timestamps).IsUpperBound
	}, 10*time.Second, time.Millisecond)

	opened.socket.mutex.Lock() // blocks the read
	data, err := wire.AppendFrame(nil, &echo)
	require.NoError(t, err)
	writtenAt := time.Now()
	_, err = peer.socket.Write(slices.Repeat(data, 2))
	require.NoError(t, err)
	time.Sleep(200 * time.Millisecond)
	unblockedAt := time.Now()
	opened.socket.mutex.Unlock()
	first, second := <-handler.timestamps, <-handler.timestamps
	require.Equal(t, protocol.Timestamp{At: second.At, IsUpperBound: true}, first)
	require.False(t, second.IsUpperBound)
	require.WithinRange(t, second.At, writtenAt.Add(-clockTolerance), unblockedAt)

	require.NoError(t, opened.Close())
	require.Eventually(t, func() bool {
		d.poller.mutex.Lock()
		defer d.poller.mutex.Unlock()
		return d.poller.sockets == nil
	}, 10*time.Second, time.Millisecond, "the epoll instance outlives the last socket")
}

func TestConvertKernelTime(t *testing.T) {
	readAt := time.Now()
	emptyAt, upperBound := readAt.Add(-time.Second), protocol.Timestamp{At: readAt, IsUpperBound: true}
	cases := map[string]struct {
		age, clockStep time.Duration
		expected       protocol.Timestamp
	}{
		"no step":                {7 * time.Millisecond, 0, protocol.Timestamp{At: readAt.Add(-7 * time.Millisecond)}},
		"small forward step":     {7 * time.Millisecond, 5 * time.Millisecond, upperBound},
		"small backward step":    {7 * time.Millisecond, -5 * time.Millisecond, upperBound},
		"reverted forward step":  {-20 * time.Second, 0, upperBound},
		"reverted backward step": {20 * time.Second, 0, upperBound},
		"no timestamp":           {readAt.Sub(time.Unix(0, 0)), 0, upperBound},
	}
	for name, testCase := range cases {
		kernelTime := readAt.Round(0).Add(-testCase.age)
		require.Equal(t, testCase.expected, convertKernelTime(kernelTime, emptyAt, readAt, testCase.clockStep), name)
	}
}
