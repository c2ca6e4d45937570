package calibrationtest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/status"
)

// rejectFrames makes the peer discard each frame of marked messages from a prober, with reason.
func (b *testbed) rejectFrames(rejectingID string, reason error) {
	b.CheckFrame = func(peerID string, _ []gossip.Message) error {
		if peerID == rejectingID {
			return reason
		}
		return nil
	}
}

func TestPeerThatRejectsMarkedMessagesCostsOnlyItsOwnLinks(t *testing.T) {
	for reason, expiry := range map[error]string{virtual.ErrConnectionReset: "20s", virtual.ErrPeerUnreachable: "20s", virtual.ErrFrameIgnored: "60s"} {
		for _, batchCount := range []int{0, 1, 10} {
			t.Run(fmt.Sprint(reason, "/", batchCount), func(t *testing.T) {
				t.Parallel()
				cluster := newTestbed(t, fmt.Sprint("seed=", *firstSeed), "network.channel_expiry="+expiry).startCluster("--max-link-delay=1s")
				rejectingID := cluster.GetDirectory().Peers[batchCount].ID
				cluster.startSweep(status.SweepRequest{})
				cluster.awaitBatches(batchCount)
				cluster.rejectFrames(rejectingID, reason)
				otherLinks := slices.DeleteFunc(cluster.BuildTruth().Links, func(link truth.Link) bool { return link.A == rejectingID || link.B == rejectingID })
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
