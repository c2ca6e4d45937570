package virtual

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
)

func startNetwork(t *testing.T, overrides ...string) *Network {
	t.Helper()
	config, err := scenario.Parse([]byte("network: {peers: 2, links: 1, churn: {links_per_hour: 0}, delay: {jitter: 0}}"), "", overrides...)
	require.NoError(t, err)
	n, err := New(config)
	require.NoError(t, err)
	return n
}

type recordingClient struct {
	*Connection
	echoes     []gossip.Message
	echoTimes  []time.Duration
	closeError error
}

func dialPeer(n *Network, peerIndex int, name string) *recordingClient {
	return dialID(n, n.history.Peers[peerIndex].ID, name)
}

func dialID(n *Network, id, name string) *recordingClient {
	client := &recordingClient{}
	client.Connection = n.Dial(id, Client{
		Name: name, HandleClose: func(err error) { client.closeError = err },
		HandleEcho: func(messages []gossip.Message) {
			client.echoes, client.echoTimes = append(client.echoes, messages...), append(client.echoTimes, n.GetTime())
		},
	})
	return client
}

func (c *recordingClient) sendRelease(channel int) {
	c.SendMessages([]gossip.Message{{Channel: uint64(channel), Rank: 100}})
}

func TestEchoArrivesAfterLegsAndLinkDelay(t *testing.T) {
	n := startNetwork(t)
	sender, receiver := dialPeer(n, 0, "p0"), dialPeer(n, 1, "p1")
	n.AdvanceTime(time.Second)
	sender.sendRelease(1)
	n.AdvanceTime(5 * time.Second)
	assert.Empty(t, sender.echoes)
	assert.Equal(t, []time.Duration{time.Second + sender.toPeer.delay + n.history.Links[0].Delay + receiver.toProber.delay}, receiver.echoTimes)
}

func TestJitterDoesNotReorderFrames(t *testing.T) {
	n := startNetwork(t, "network.delay.jitter=50ms", "network.flood_limit=100")
	sender, receiver := dialPeer(n, 0, "p0"), dialPeer(n, 1, "p1")
	n.AdvanceTime(time.Second)
	for channel := range 50 {
		sender.sendRelease(channel)
		n.AdvanceTime(time.Millisecond)
	}
	n.AdvanceTime(5 * time.Second)
	require.Len(t, receiver.echoes, 50)
	for index, echo := range receiver.echoes {
		assert.EqualValues(t, index, echo.Channel)
	}
}

func TestFrameOnClosingLinkIsLost(t *testing.T) {
	n := startNetwork(t)
	sender, receiver := dialPeer(n, 0, "p0"), dialPeer(n, 1, "p1")
	n.AdvanceTime(time.Second)
	n.history.RecordDisconnect(0, time.Second+sender.toPeer.delay+n.history.Links[0].Delay/2)
	sender.sendRelease(1)
	n.AdvanceTime(5 * time.Second)
	assert.Empty(t, receiver.echoes)
}

func TestPeerLimitsAndClosesProberConnections(t *testing.T) {
	n := startNetwork(t)
	idle, active, flooding, closed := dialPeer(n, 0, "p0"), dialPeer(n, 0, "p1"), dialPeer(n, 0, "p2"), dialPeer(n, 0, "p3")
	n.AdvanceTime(time.Second)
	fifth := dialPeer(n, 0, "p4")
	for range 100 {
		flooding.SendQuery(nil, func([]bool) {})
		n.AdvanceTime(40 * time.Millisecond)
	}
	closed.Close()
	banned := dialPeer(n, 0, "p2")
	active.SendQuery(nil, func([]bool) {})
	n.AdvanceTime(25 * time.Second)
	assert.NoError(t, idle.closeError)
	n.AdvanceTime(2 * time.Second)
	assert.ErrorContains(t, fifth.closeError, "limit of 4")
	assert.ErrorIs(t, flooding.closeError, ErrFloodLimit)
	assert.ErrorContains(t, banned.closeError, "refused")
	assert.ErrorIs(t, idle.closeError, ErrIdleTimeout)
	assert.True(t, slices.Equal([]*Connection{active.Connection}, n.nodes[0].connections))
}

func TestDirectoryLagsChurnAndOmitsUnreachablePeers(t *testing.T) {
	n := startNetwork(t, "network.peers=20", "network.unreachable_fraction=0.25", "network.churn.peers_per_hour=100")
	for range 30 {
		n.AdvanceTime(time.Second)
		var expected []gossip.DirectoryEntry
		for _, peer := range n.history.Peers {
			if at := max(0, n.now-network.DirectoryLag); peer.Joined <= at && at < peer.Left && peer.Kind != truth.KindUnreachable {
				expected = append(expected, gossip.DirectoryEntry{ID: peer.ID, Address: formatAddress(peer.ID), Region: peer.Region.String()})
			}
		}
		require.ElementsMatch(t, expected, n.GetDirectory().Peers)
	}
	require.Greater(t, len(n.history.Peers), 25)
	for index, peer := range slices.Clone(n.history.Peers) {
		if peer.Kind == truth.KindUnreachable || peer.Left < n.now {
			client := dialPeer(n, index, "p0")
			n.AdvanceTime(2 * time.Second)
			assert.ErrorIs(t, client.closeError, ErrPeerUnreachable)
		}
	}
}

func TestOmittingRedundantFramesChangesNoEcho(t *testing.T) {
	for _, override := range []string{
		"network.peer_classes=[]", "network.churn={outages_per_hour: 100, outage_mean: 1s}",
		"network.peer_classes=[{share: 0.05, pool_size: 8}]", "network.peer_classes=[{share: 0.2, channel_expiry: 1s, ignore_duration: 1s}]",
	} {
		t.Run(override, func(t *testing.T) { requireEqualEchoes(t, override) })
	}
}

func requireEqualEchoes(t *testing.T, override string) {
	t.Helper()
	runTraffic := func(deliversAllFrames bool) (echoes [][]gossip.Message, times [][]time.Duration) {
		n := startNetwork(t, "network={peers: 60, links: 300, flood_limit: 200, churn: {links_per_hour: 100, peers_per_hour: 20}}",
			"network.delay={jitter: 2ms, slow_link_fraction: 0.2, slow_link_max: 2s}", override)
		n.deliversAllFrames = deliversAllFrames
		random := rand.New(rand.NewPCG(1, 1))
		var clients []*recordingClient
		for index := range 50 {
			clients = append(clients, dialPeer(n, index, "p0"))
		}
		for channel := range 20 {
			for _, client := range clients {
				tag, _ := gossip.NewTag(fmt.Append(nil, random.IntN(3)))
				for sequence := range uint32(3) {
					client.SendMessages([]gossip.Message{{Channel: uint64(channel), Sequence: sequence + 1, Rank: 100 + 5*random.Uint32N(3), Tag: tag}})
				}
			}
			n.AdvanceTime(300 * time.Millisecond)
			clients[channel].sendRelease(channel)
		}
		n.AdvanceTime(10 * time.Second)
		require.Zero(t, n.GetCounters().FloodDrops, "a drop disables the omission")
		for _, client := range clients {
			echoes, times = append(echoes, client.echoes), append(times, client.echoTimes)
		}
		return echoes, times
	}
	expectedEchoes, expectedTimes := runTraffic(true)
	echoes, times := runTraffic(false)
	require.Greater(t, len(slices.Concat(echoes...)), 1000)
	require.True(t, slices.EqualFunc(expectedEchoes, echoes, slices.Equal))
	assert.Equal(t, expectedTimes, times)
}

func TestPacketsQueueAtTheirMachine(t *testing.T) {
	n := startNetwork(t)
	n.SetMachines(Machines{Count: 2, PacketRate: 100})
	client := dialPeer(n, 0, "p0")
	n.AdvanceTime(time.Second)
	var answerTimes []time.Duration
	for range 3 {
		client.SendQuery(nil, func([]bool) { answerTimes = append(answerTimes, n.GetTime()) })
		n.AdvanceTime(time.Microsecond)
	}
	n.AdvanceTime(5 * time.Second)
	require.Len(t, answerTimes, 3)
	assert.Equal(t, 20*time.Millisecond, answerTimes[2]-answerTimes[0])
}
