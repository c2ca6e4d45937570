package calibrationtest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/serve/status"
)

// closeConnections makes the peer close each connection that carries a marked message, with reason.
func (b *testbed) closeConnections(closingID string, reason error) {
	b.CheckFrame = func(peerID string, _ []gossip.Message) error {
		if peerID == closingID {
			return reason
		}
		return nil
	}
}

func TestPeerThatClosesOnMarkedMessagesCostsOnlyItsOwnLinks(t *testing.T) {
	for _, reason := range []error{virtual.ErrConnectionReset, virtual.ErrPeerUnreachable} {
		for _, batchCount := range []int{0, 1, 10} {
			t.Run(fmt.Sprint(reason, "/", batchCount), func(t *testing.T) {
				t.Parallel()
				cluster := newTestbed(t, fmt.Sprint("seed=", *firstSeed), "network.channel_expiry=20s").startCluster("--max-link-delay=1s")
				closingID := cluster.GetDirectory().Peers[batchCount].ID
				cluster.startSweep(status.SweepRequest{})
				cluster.awaitBatches(batchCount)
				cluster.closeConnections(closingID, reason)
				otherLinks := slices.DeleteFunc(cluster.BuildTruth().Links, func(link truth.Link) bool { return link.A == closingID || link.B == closingID })
				require.GreaterOrEqual(t, len(cluster.awaitSnapshot().Links), len(otherLinks))
				requireNoHarm(t, cluster.GetCounters())
			})
		}
	}
}

func TestNetworkThatClosesOnMarkedMessagesIsRefusedWithThatReason(t *testing.T) {
	t.Parallel()
	cluster := newTestbed(t).startCluster()
	cluster.CheckFrame = func(string, []gossip.Message) error { return virtual.ErrConnectionReset }
	cluster.startSweep(status.SweepRequest{})
	require.Contains(t, cluster.awaitOutcome().Reason, "after a marked message")
}

func TestBatchesWaitForAPeerWhoseFloodFrameWasLost(t *testing.T) {
	t.Parallel()
	const floodLimit = 5
	cluster := newTestbed(t, fmt.Sprint("seed=", *firstSeed), "network.peers=500", "network.links=2000",
		fmt.Sprintf("network.peer_classes=[{share: 0.002, flood_limit: %d}]", floodLimit)).startCluster()
	peers, resetCount := cluster.BuildTruth().Peers, 0
	limited := peers[slices.IndexFunc(peers, func(peer truth.Peer) bool { return peer.Rules.FloodLimit == floodLimit })]
	cluster.CheckFrame = func(peerID string, messages []gossip.Message) error {
		if peerID != limited.ID || len(messages) <= floodLimit || resetCount > 0 {
			return nil
		}
		resetCount++
		return virtual.ErrConnectionReset
	}
	cluster.startSweep(status.SweepRequest{})
	require.Equal(t, floodLimit, cluster.awaitBatches(5).Budget.Limit)
	require.Equal(t, 1, resetCount)
	require.Zero(t, cluster.GetCounters().LinkFloodDrops)
	requireNoHarm(t, cluster.GetCounters())
}
