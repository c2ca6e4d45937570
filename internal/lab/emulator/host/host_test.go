package host

import (
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/gossip/wire"
	"gossipmap/internal/lab/emulator/control"
	"gossipmap/internal/lab/emulator/mesh"
	"gossipmap/internal/lab/emulator/reactor"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
)

const linkDelay = 100 * time.Millisecond

// newTestHost returns the only host of the peers a, b and c. Link 0 joins a and b.
func newTestHost() *host {
	rules := scenario.NewDefault().Network.GetClassRules(scenario.PeerClass{})
	return newHost(&control.Assignment{
		Mesh:  mesh.Config{Grid: mesh.NewGrid(1)},
		Peers: []network.Peer{{Index: 0, ID: "a", Rules: rules}, {Index: 1, ID: "b", Rules: rules}, {Index: 2, ID: "c", Rules: rules}},
		Links: []network.Link{{A: 0, B: 1, Delay: linkDelay}},
	}, &clock{origin: time.Now()}, nil, slog.New(slog.DiscardHandler))
}

// runEventsUntil runs events in virtual time.
func runEventsUntil(h *host, limit time.Duration) {
	h.clock.offset.Store(int64(limit))
	for min(h.events.FindNextTime(limit+1), h.writes.FindNextTime(limit+1)) <= limit {
		h.processEvents(limit)
	}
}

// injectMessages gives peer a count new messages, and returns the first.
func injectMessages(h *host, at time.Duration, count int) *gossip.Message {
	runEventsUntil(h, at)
	messages := make([]gossip.Message, count)
	for index := range messages {
		messages[index] = gossip.Message{Channel: uint64(at), Sequence: uint32(index)}
	}
	h.deliverMessages(h.peers[0], at, h.newConnectionID(), messages)
	return &messages[0]
}

func TestChurnMovesALinkAndLosesFramesInFlight(t *testing.T) {
	h := newTestHost()
	h.scheduleUpdate(&control.Update{Events: []network.Event{{
		At: time.Second, Closed: []network.Link{{Index: 0}}, Opened: []network.Link{{Index: 1, A: 0, B: 2, Delay: linkDelay}},
	}}})
	early, inFlight, late := injectMessages(h, time.Second-linkDelay-1, 1), injectMessages(h, time.Second-linkDelay+1, 1), injectMessages(h, time.Second, 1)
	runEventsUntil(h, 2*time.Second)
	for message, expected := range map[*gossip.Message][]bool{early: {true, false}, inFlight: {false, false}, late: {false, true}} {
		require.Equal(t, expected, []bool{h.peers[1].pool.Has(0, message), h.peers[2].pool.Has(0, message)})
	}
}

func TestBannedPeerCannotLinkAgainForTenMinutes(t *testing.T) {
	h := newTestHost()
	for index, at := range []time.Duration{time.Minute, time.Minute + peer.BanDuration} {
		h.scheduleUpdate(&control.Update{Events: []network.Event{{At: at, Opened: []network.Link{{Index: int32(index + 1), A: 0, B: 1, Up: at}}}}})
	}
	for second := range 3 {
		injectMessages(h, time.Duration(second)*time.Second, 11)
	}
	runEventsUntil(h, 2*time.Minute)
	require.Empty(t, slices.Concat(h.peers[0].links, h.peers[1].links))
	runEventsUntil(h, time.Hour)
	require.Len(t, slices.Concat(h.peers[0].links, h.peers[1].links), 2)
	require.Equal(t, []control.Disconnect{{LinkIndex: 0, At: 2*time.Second + linkDelay}, {LinkIndex: 1, At: time.Minute}}, h.report.Disconnects)
}

func TestLateFrameDoesNotRelayBeforeAnEarlierRelay(t *testing.T) {
	h := newTestHost()
	h.deliverMessages(h.peers[0], 2*time.Second, 0, []gossip.Message{{Channel: 1}})
	h.deliverMessages(h.peers[0], time.Second, h.newConnectionID(), []gossip.Message{{Channel: 2}})
	require.Equal(t, 2*time.Second+linkDelay, h.events.FindNextTime(time.Minute))
}

func TestIdleTimeoutAppliesDuringAStall(t *testing.T) {
	h := newTestHost()
	loop, err := reactor.NewLoop(h.logger)
	require.NoError(t, err)
	defer loop.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go loop.ServeListener(listener, h.newProberConnection)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	sendFrame := func(frame wire.Frame, expectedEventCount int) {
		data, _ := wire.AppendFrame(nil, &frame)
		_, err := socket.Write(data)
		require.NoError(t, err)
		for h.events.Len() < expectedEventCount {
			require.NoError(t, loop.Poll(time.Second))
		}
	}
	sendFrame(wire.Frame{Type: wire.TypeHello, Hello: wire.Hello{PeerID: "a", ProberName: "p0", ProberRegion: "europe"}}, 2)
	runEventsUntil(h, 10*time.Second)
	deadline := h.peers[0].probers[0].lastFrameAt + gossip.IdleTimeout

	h.setStalledProbers([]string{"p0"}, 10*time.Second)
	sendFrame(wire.Frame{Type: wire.TypeMessages, Messages: []gossip.Message{{}}}, 2)
	runEventsUntil(h, deadline-1)
	require.Len(t, h.peers[0].probers, 1)
	runEventsUntil(h, deadline)
	require.Empty(t, h.peers[0].probers)

	runEventsUntil(h, time.Minute)
	h.setStalledProbers(nil, time.Minute)
	require.False(t, h.peers[0].pool.Has(time.Minute, &gossip.Message{}))
	reader := wire.NewReader(socket)
	for _, expected := range []wire.Frame{{Type: wire.TypeAccept}, {Type: wire.TypeClose, Reason: "no frame for 30s"}} {
		frame, _, err := reader.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, expected, *frame)
	}
}

func TestRemoteFramesShareRepeatedMessages(t *testing.T) {
	messages := []gossip.Message{{Channel: 1}, {Channel: 2}}
	var sender, receiver remoteHost
	var sizes []int
	for index, selected := range [][]gossip.Message{messages, messages, messages[:1], messages[1:], nil, messages} {
		data := sender.appendFrame(nil, linkFrame{at: time.Second, end: linkEndID(index), messages: selected})
		_, _, err := receiver.decodeFrame(data[:len(data)-1])
		require.ErrorContains(t, err, "truncated")
		frame, size, err := receiver.decodeFrame(data)
		require.NoError(t, err)
		require.True(t, frame.at == time.Second && frame.end == linkEndID(index) && slices.Equal(selected, frame.messages))
		sizes = append(sizes, size)
	}
	require.Equal(t, []int{50, 16, 33, 33, 16, 50}, sizes)
}
