package devp2p

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

// The origin and the far node have two parallel hidden relays, a listed common neighbor, and no link.
func TestDelayedReleaseExcludesParallelRelays(t *testing.T) {
	const (
		origin = iota
		far
		common
		slow
		firstRelay
		secondRelay
		channelCount = 6
	)
	t.Parallel()
	var nodes []*testnet.Node
	var owners, witnesses []*client
	for index := range secondRelay + 1 {
		if nodes = append(nodes, startNode(t)); index < firstRelay {
			owners, witnesses = append(owners, connectClient(t, nodes[index], newDialer(t, "a"))), append(witnesses, connectClient(t, nodes[index], newDialer(t, "a")))
		}
	}
	for _, link := range [][3]int{
		{origin, common, 5}, {common, far, 5}, {common, slow, 5}, {origin, slow, 800},
		{origin, firstRelay, 5}, {firstRelay, far, 700}, {origin, secondRelay, 700}, {secondRelay, far, 5},
	} {
		route, err := nodes[link[0]].ConnectTo(t.Context(), nodes[link[1]], time.Duration(link[2])*time.Millisecond)
		require.NoError(t, err)
		t.Cleanup(func() { _ = route.Close() })
	}
	var releases []gossip.Message
	versions := make([][]gossip.Message, channelCount)
	for index := range versions {
		slot := measurement.Slot{Channel: uint64(1 + index)}
		releases = append(releases, gossip.Message{Channel: slot.Channel, Rank: protocol.DelayableRank})
		for peer, owner := range owners {
			versions[index] = append(versions[index], slot.NewRankedVersion(0, measurement.PeerIndex(peer), measurement.BlockerRank))
			owner.sendRequest(t, versions[index][peer:])
		}
	}
	// A node has one open request for each connection, so each channel needs its own.
	// All connect before the first delay starts, because a node ends each delay after its fetch timeout.
	queriers := make([][]protocol.ReceiptQuerier, channelCount)
	for index := range queriers {
		for _, node := range nodes[far:firstRelay] {
			queriers[index] = append(queriers[index], connectClient(t, node, newDialer(t, "a")).Connection.(protocol.ReceiptQuerier))
		}
	}
	for index, release := range releases {
		for _, querier := range queriers[index] {
			require.NoError(t, querier.DelayRelease(release))
		}
	}
	time.Sleep(protocol.ReleaseDelaySetupTime)
	witnesses[origin].sendRequest(t, releases)
	time.Sleep(measurement.MinReceiptLead)
	for _, witness := range witnesses[far:] {
		require.NotContains(t, witness.sendRequest(t, nil, releases...), true)
		require.NotContains(t, witness.sendRequest(t, releases, releases...), false)
	}
	time.Sleep(5 * time.Second) // the wait for a check
	for _, layer := range versions {
		isReceived, err := owners[origin].queryReceipts(t.Context(), []gossip.Message{layer[origin], layer[far], layer[slow]})
		require.NoError(t, err)
		require.Equal(t, []bool{false, true}, isReceived)
	}
}
