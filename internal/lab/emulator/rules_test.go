package emulator

import (
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/gossip/wire"
	"gossipmap/internal/lab/truth"
	"gossipmap/protocol"
)

func TestReleaseRelaysStagedVersionsInOneFrame(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 40, 200), 3)
	owners, witnesses := l.connectAll("owner"), l.connectAll("witness")
	batch := newMessages(1, 0, 3)
	for _, owner := range owners {
		require.Equal(t, []bool{false, true, true}, owner.sendRequest(batch[1:], batch...))
	}
	owners[0].sendRequest(batch[:1])
	for _, witness := range witnesses {
		require.Equal(t, batch, receiveValue(t, witness.echoes).messages)
	}
	for _, owner := range owners[1:] {
		require.Equal(t, batch[:1], receiveValue(t, owner.echoes).messages)
	}
	require.Empty(t, owners[0].echoes)

	report := l.getReport()
	require.Zero(t, report.Network.FloodDrops)
	require.Equal(t, 3, report.Network.PeakConnectionRate)
	require.Positive(t, report.Network.LagP99Ms)
	for _, host := range report.Hosts {
		require.Equal(t, 2*host.PeerCount, host.ProberConnectionCount)
	}
}

// A loaded machine can delay an echo but never advance it, so the earliest of
// several trials converges on the sum of the true delays.
func TestTransitTimeIsTheSumOfTrueDelays(t *testing.T) {
	t.Parallel()
	config := newPathScenario(t, 20)
	config.Network.Delay.Spread, config.Network.Delay.ExtraMax, config.Network.Delay.Jitter = 0, 0, 0
	config.Network.Delay.SlowLinkFraction, config.Network.Delay.SlowLinkMax = 1, 10*time.Millisecond
	const minProberDelaysMs, toleranceMs = 2 * 0.9 * 12, 20
	l := startLab(t, config, 20) // more hosts than a full mesh has
	expectedMs, degrees := minProberDelaysMs, map[string]int{}
	for _, link := range l.getTruth().Links {
		expectedMs += link.DelayMs
		degrees[link.A]++
		degrees[link.B]++
	}
	ends := slices.DeleteFunc(l.listPeers(), func(peer gossip.DirectoryEntry) bool { return degrees[peer.ID] != 1 })
	first, last := l.connectPeer("p0", ends[0]), l.connectPeer("p0", ends[1])
	channel := 0
	measureTransitMs := func(source, sink *client) float64 {
		channel++
		sentAt := time.Now()
		source.sendRequest(newMessages(channel, 0, 1))
		return receiveValue(t, sink.echoes).receivedAt.Sub(sentAt).Seconds() * 1000
	}
	l.waitUntil(func() bool {
		actualMs := (measureTransitMs(first, last) + measureTransitMs(last, first)) / 2
		require.GreaterOrEqual(t, actualMs, expectedMs)
		return actualMs < expectedMs+toleranceMs
	})
}

func TestConnectionsAreFIFOUnderJitter(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 1, "network.delay.jitter=50ms"), 2)
	clients := l.connectAll("p0")
	for channel := range 10 {
		require.NoError(t, clients[0].Send(protocol.Request{Messages: newMessages(channel, 0, 1)}))
	}
	for channel := range 10 {
		require.Equal(t, newMessages(channel, 0, 1), receiveValue(t, clients[1].echoes).messages)
	}
}

// sendUntilClosed repeats request, discards the answers and returns the reason for the closure.
func sendUntilClosed(l *lab, c *client, request protocol.Request) error {
	l.waitUntil(func() bool {
		for len(c.answers) > 0 {
			<-c.answers
		}
		return c.Send(request) != nil
	})
	return receiveValue(l.t, c.closed)
}

func TestFloodingProberIsDisconnectedAndBanned(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 1), 1)
	peers := l.listPeers()
	flooder, staged := l.connectPeer("flooder", peers[0]), newMessages(1, 1, 12)
	require.Equal(t, []bool{true, false, false}, flooder.sendRequest(staged, staged[9:]...))
	counters := l.getReport().Network
	require.Equal(t, []int{2, 0, 12, 12}, []int{counters.FloodDrops, counters.FloodDisconnects, counters.PeakConnectionRate, counters.PeakInjectionRate})

	for range time.Tick(gossip.FloodWindow / 2) { // within the query limit
		if flooder.Send(protocol.Request{Messages: staged}) != nil {
			break
		}
	}
	require.Equal(t, 1, l.getReport().Network.FloodDisconnects)
	_, err := l.dialPeer("flooder", peers[0])
	require.ErrorContains(t, err, "is refused for another")
	l.connectPeer("other", peers[0])
	l.connectPeer("flooder", peers[1])
}

func TestQueryLimitHasTheSamePenalty(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 1), 1)
	peer := l.listPeers()[0]
	require.Error(t, sendUntilClosed(l, l.connectPeer("p0", peer), protocol.Request{}))
	require.Equal(t, 1, l.getReport().Network.FloodDisconnects)
	_, err := l.dialPeer("p0", peer)
	require.ErrorContains(t, err, "is refused for another")
}

func TestRelayedFloodClosesTheLink(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 1), 2)
	peers := l.listPeers()
	var probers []*client
	for index := range gossip.MaxProberConnections {
		probers = append(probers, l.connectPeer(fmt.Sprint("p", index), peers[0]))
	}
	channel := 0
	for ticks := time.Tick(gossip.FloodWindow); l.getReport().Network.FloodDisconnects == 0; <-ticks {
		for _, prober := range probers { // each is within the limit, but the link carries all four
			channel++
			prober.sendRequest(newMessages(channel, 0, 3))
		}
	}
	require.NotZero(t, l.getTruth().Links[0].Down)

	isolated, before := l.connectPeer("p0", peers[1]), l.getReport().Network
	isolated.sendRequest(newMessages(channel+1, 0, 1))
	probers[0].sendRequest(newMessages(channel+2, 0, 1))
	for range 5 { // five round trips exceed the link's delay
		require.Equal(t, []bool{false}, probers[0].sendRequest(nil, newMessages(channel+1, 0, 1)...))
		require.Equal(t, []bool{false}, isolated.sendRequest(nil, newMessages(channel+2, 0, 1)...))
	}
	require.Equal(t, before.FloodDrops, l.getReport().Network.FloodDrops)
}

func TestPeerAcceptsFourProbers(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 1), 1)
	peer := l.listPeers()[0]
	var last *client
	for range gossip.MaxProberConnections {
		last = l.connectPeer("p0", peer)
	}
	_, err := l.dialPeer("p1", peer)
	require.ErrorContains(t, err, "limit of 4 prober connections")
	require.NoError(t, last.Close())
	l.waitUntil(func() bool {
		_, err := l.dialPeer("p1", peer)
		return err == nil
	})
}

func TestUnreachableAndSilentPeers(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 10, 45, "network.unreachable_fraction=0.2", "network.silent_fraction=0.2"), 1)
	listed, release := l.listPeers(), newMessages(1, 0, 1)
	require.Len(t, listed, 8)
	clients := map[truth.Kind][]*client{}
	for _, peer := range l.getTruth().Peers {
		c, err := l.dialPeer("p0", gossip.DirectoryEntry{ID: peer.ID, Address: listed[0].Address, Region: peer.Region})
		if peer.Kind == truth.KindUnreachable {
			require.ErrorContains(t, err, "no peer with id")
			continue
		}
		require.NoError(t, err)
		clients[peer.Kind] = append(clients[peer.Kind], c)
	}
	clients[truth.KindNormal][0].sendRequest(release)
	require.Equal(t, release, receiveValue(t, clients[truth.KindNormal][1].echoes).messages)
	silent := clients[truth.KindSilent][0]
	for ticks := time.Tick(100 * time.Millisecond); !silent.sendRequest(nil, release...)[0]; {
		<-ticks
	}
	require.Empty(t, silent.echoes)
}

func TestBadInputClosesOnlyItsConnection(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 1), 1)
	peer := l.listPeers()[0]
	bystander := l.connectPeer("p0", peer)
	encodeHello := func(region string) string {
		data, err := wire.AppendFrame(nil, &wire.Frame{Type: wire.TypeHello, Hello: wire.Hello{PeerID: peer.ID, ProberRegion: region}})
		require.NoError(t, err)
		return string(data)
	}
	for expected, input := range map[string]string{
		"unknown type 71":        "GET / HTTP/1.1\r\n\r\n",
		"expected a hello":       "\x04\x00\x00\x00",
		"atlantis":               encodeHello("atlantis"),
		"unexpected hello frame": encodeHello("asia") + encodeHello("asia"),
		"body size 16777215":     encodeHello("asia") + "\x04\xff\xff\xff",
	} {
		socket, err := net.Dial("tcp", peer.Address)
		require.NoError(t, err)
		_, err = io.WriteString(socket, input)
		require.NoError(t, err)
		reply, err := io.ReadAll(socket)
		require.NoError(t, err)
		require.Contains(t, string(reply), expected)
		require.NoError(t, socket.Close())
	}
	require.Empty(t, bystander.sendRequest(nil))
}

func TestStalledBacklogArrivesAtOnce(t *testing.T) {
	t.Parallel()
	l := startLab(t, newScenario(t, 2, 1), 2)
	peer, release := l.listPeers()[0], newMessages(9, 0, 1)
	stalled, other := l.connectPeer("stalled", peer), l.connectPeer("other", peer)
	require.NoError(t, l.Admin.StallProbers(t.Context(), "stalled"))
	initialFrameCount := l.getReport().Network.FrameCount
	dialResult := make(chan error, 1)
	go func() {
		_, err := l.dialPeer("stalled", peer)
		dialResult <- err
	}()
	sendSpacedBursts(stalled, 2, 7, 1100*time.Millisecond)
	l.waitUntil(func() bool { return l.getReport().Network.FrameCount == initialFrameCount+5 }) // a hello and two requests
	require.Equal(t, []bool{false}, other.sendRequest(release, newMessages(0, 1, 1)...))
	require.Zero(t, len(dialResult)+len(stalled.answers)+len(stalled.echoes)+l.getReport().Network.FloodDrops)

	require.NoError(t, l.Admin.ResumeProbers(t.Context(), "stalled"))
	require.Equal(t, 4, l.getReport().Network.FloodDrops)
	require.Equal(t, release, receiveValue(t, stalled.echoes).messages)
	require.NoError(t, receiveValue(t, dialResult))
}

// sendSpacedBursts stages burstSize messages on each of the channels below burstCount.
func sendSpacedBursts(c *client, burstCount, burstSize int, spacing time.Duration) {
	for channel := range burstCount {
		if channel > 0 {
			time.Sleep(spacing)
		}
		require.NoError(c.t, c.Send(protocol.Request{Messages: newMessages(channel, 1, burstSize)}))
	}
}
