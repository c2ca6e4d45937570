package findings

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/serve/finding"
	"gossipmap/snapshot"
)

func TestUnmeasuredJoinersAreNoComponents(t *testing.T) {
	t.Parallel()
	snapshots, history := simulateSweeps(t, "network: {peers: 200, links: 1600, churn: {peers_per_hour: 1}}\nmapper: {probers: 4}", simulator.Options{})
	mapped := snapshots[0]
	require.True(t, slices.ContainsFunc(mapped.Peers, func(peer snapshot.Peer) bool {
		return peer.Status == snapshot.StatusPartial && !slices.ContainsFunc(mapped.Links, func(link snapshot.Link) bool { return link.A == peer.ID || link.B == peer.ID })
	}), "the map has no partial peer without a link")
	_, expected := analyzeSnapshot(t, buildTrueSnapshot(history, mapped.Window.Instant))
	_, actual := analyzeSnapshot(t, mapped)
	assert.Equal(t, expected.Components.Count, actual.Components.Count)
	assert.Zero(t, actual.Components.IsolatedPeerCount)
}

// Hidden peers keep most of the remaining network connected, while the map falls into small components with fast broadcasts.
func TestBroadcastBoundAfterRemovalHoldsForNetwork(t *testing.T) {
	t.Parallel()
	snapshots, history := simulateSweeps(t, "network: {peers: 500, links: 2500, unreachable_fraction: 0.5, churn: {links_per_hour: 0}}\nmapper: {probers: 4}", simulator.Options{})
	mapped, _ := analyzeSnapshot(t, snapshots[0])
	actual, _ := analyzeSnapshot(t, buildTrueSnapshot(history, snapshots[0].Window.Instant))
	var removed finding.Selection
	var boundCount, understatedCount int
	for _, region := range []string{"oceania", "europe", "north-america", "asia", "africa", "south-america"} {
		removed.Attributes = append(removed.Attributes, "region="+region)
		stated, err := mapped.ComputeWhatIf(t.Context(), removed)
		require.NoError(t, err)
		expected, err := actual.ComputeWhatIf(t.Context(), removed)
		require.NoError(t, err)
		for row, broadcast := range stated.After.Broadcast[:2] {
			if trueTime := expected.After.Broadcast[row].AllPeers; broadcast.AllPeers != nil {
				boundCount++
				require.NotNil(t, trueTime, removed)
				assert.LessOrEqual(t, trueTime.Estimate, broadcast.AllPeers.Upper, removed)
			} else if trueTime != nil && broadcast.MeanUpperMilliseconds < trueTime.Estimate {
				understatedCount++
			}
		}
		if stated.After.Components.Count == 0 {
			assert.Nil(t, stated.After.Broadcast[0].AllPeers)
		}
	}
	assert.Positive(t, boundCount)
	assert.Positive(t, understatedCount, "times of the largest component that are no bound for the network")
}
