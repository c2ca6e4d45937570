package virtual

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
)

func TestDeadEntriesRefuseResetOrStayMute(t *testing.T) {
	n := startNetwork(t, "network.directory.dead_fraction=0.6")
	entries := append(slices.Clone(n.GetDirectory().Peers), gossip.DirectoryEntry{ID: n.history.Peers[0].ID, Address: "wrong.invalid:1"})
	var outcomes []error
	for _, entry := range entries {
		n.DialEntry(entry, Client{
			HandleOpen: func() { outcomes = append(outcomes, nil) }, HandleClose: func(err error) { outcomes = append(outcomes, err) },
		})
	}
	n.AdvanceTime(20 * time.Second)
	assert.Len(t, entries, 6)
	assert.ElementsMatch(t, []error{nil, nil, ErrPeerUnreachable, ErrPeerUnreachable, ErrConnectionReset}, outcomes)
}

func TestAliasSharesPoolSlotsAndInjectionWindow(t *testing.T) {
	n := startNetwork(t, "network.directory.alias_fraction=1")
	var clients []*recordingClient
	for index := range 5 {
		clients = append(clients, dialID(n, n.history.Peers[0].ListIDs()[index%2], "p0"))
		n.AdvanceTime(2 * time.Second)
	}
	clients[0].sendRelease(1)
	clients[1].sendRelease(1)
	n.AdvanceTime(5 * time.Second)
	assert.Len(t, clients[2].echoes, 1)
	assert.Equal(t, clients[2].echoes, clients[3].echoes)
	assert.Equal(t, 2, n.GetCounters().PeakInjectionRate)
	assert.ErrorContains(t, clients[4].closeError, "limit of 4")
}

func TestDelistedPeerClosesProbersAndStillRelays(t *testing.T) {
	n := startNetwork(t, "seed=1", "network={peers: 3, links: 2, churn: {delisted_per_hour: 10}}")
	n.scheduleChurn(24 * time.Hour)
	first := slices.MinFunc(n.history.Peers, func(a, b network.Peer) int { return int(a.Delisted - b.Delisted) })
	require.Len(t, n.nodes[first.Index].links, 2, "the seed must delist the middle of the path first")
	n.AdvanceTime(first.Delisted - 2*time.Second)
	index := int(first.Index)
	delisted, sender, receiver := dialPeer(n, index, "p0"), dialPeer(n, (index+1)%3, "p0"), dialPeer(n, (index+2)%3, "p0")
	n.AdvanceTime(time.Second + network.DirectoryLag)
	assert.Len(t, n.GetDirectory().Peers, 3)
	refused := dialPeer(n, index, "p1")
	sender.sendRelease(1)
	n.AdvanceTime(2 * time.Second)
	assert.Len(t, n.GetDirectory().Peers, 2)
	assert.Len(t, receiver.echoes, 1)
	assert.Equal(t, []error{ErrPeerUnreachable, ErrPeerUnreachable}, []error{delisted.closeError, refused.closeError})
}

func TestLinkAppliesTheReceiversFloodLimit(t *testing.T) {
	n := startNetwork(t, "network.peer_classes=[{share: 0.5, flood_limit: 4}]")
	sender := dialPeer(n, slices.IndexFunc(n.history.Peers, func(p network.Peer) bool { return p.Rules.FloodLimit == 10 }), "p0")
	for channel := range 24 {
		if channel%6 == 0 {
			n.AdvanceTime(2 * time.Second)
		}
		sender.sendRelease(channel)
	}
	n.AdvanceTime(2 * time.Second)
	counters := n.GetCounters()
	assert.Equal(t, []int{2 + 2 + 1, 0, 1}, []int{counters.LinkFloodDrops, counters.ExemptFloodDrops, counters.FloodDisconnects})
	n.openLink(n.history.Links[0])
	assert.Empty(t, n.nodes[0].links, "the sender is banned")
}

func TestOfflinePeerStaysListedAndKeepsItsPool(t *testing.T) {
	n := startNetwork(t, "seed=1", "network={peers: 2, links: 1, channel_expiry: 0s, churn: {outages_per_hour: 1, outage_mean: 1m}}")
	n.scheduleChurn(24 * time.Hour)
	outage := n.history.Outages[0]
	require.Greater(t, outage.End-outage.Start, 2*network.DirectoryLag)
	require.Greater(t, n.history.Outages[1].Start, outage.End+time.Minute)
	index := int(outage.PeerIndex)
	n.AdvanceTime(outage.Start - 2*time.Second)
	closed := dialPeer(n, index, "p0")
	closed.sendRelease(1)
	n.AdvanceTime(3*time.Second + network.DirectoryLag)
	refused := dialPeer(n, index, "p1")
	dialPeer(n, 1-index, "p0").sendRelease(2)
	assert.Len(t, n.GetDirectory().Peers, 2)
	n.AdvanceTime(outage.End - n.GetTime())
	assert.Equal(t, []error{ErrPeerUnreachable, ErrPeerUnreachable}, []error{closed.closeError, refused.closeError})

	sender, receiver := dialPeer(n, index, "p0"), dialPeer(n, index, "p1")
	neighbor := dialPeer(n, 1-index, "p1")
	n.AdvanceTime(time.Second)
	for _, channel := range []int{1, 2, 3} {
		sender.sendRelease(channel)
	}
	n.AdvanceTime(2 * time.Second)
	assert.Len(t, receiver.echoes, 2, "the peer holds channel 1 and has missed channel 2")
	assert.Len(t, neighbor.echoes, 1, "the link carries channel 3")
}
