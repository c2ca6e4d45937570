package network

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/truth"
)

func countEntries(network *Network, at time.Duration) int {
	return len(network.BuildDirectory(at, func(int32, string) string { return "host:1" }).Peers)
}

func TestClassesHaveTheirSharesAlsoAfterChurn(t *testing.T) {
	network := buildNetwork(t, "network.unreachable_fraction=0.2", "network.churn.peers_per_hour=1",
		"network.peer_classes=[{share: 0.7, replace_bump_percent: 25}, {share: 0.5, unreachable_only: true, channel_expiry: 0}, {share: 0.1, flood_limit: 8}]")
	for _, at := range []time.Duration{0, time.Hour} {
		network.DrawEvents(at)
		counts := map[[3]int]int{}
		for _, peer := range network.BuildTruth(time.Now(), at).Peers {
			if rules := peer.Rules; peer.Left.IsZero() {
				counts[[3]int{rules.FloodLimit, rules.ReplaceBumpPercent, int(rules.ChannelExpirySeconds)}]++
				require.True(t, rules.ChannelExpirySeconds > 0 || peer.Kind == truth.KindUnreachable)
			}
		}
		assert.Equal(t, map[[3]int]int{{10, 25, 60}: 1400, {10, 10, 0}: 200, {8, 10, 60}: 200, {10, 10, 60}: 200}, counts)
	}
}

func TestDirectoryHasItsSharesOfAliasesAndDeadEntries(t *testing.T) {
	network := buildNetwork(t, "network.unreachable_fraction=0.5", "network.churn.peers_per_hour=1",
		"network.directory={dead_fraction: 0.6, alias_fraction: 0.1}")
	var failureCounts [failureCount]int
	for _, dead := range network.DeadEntries {
		failureCounts[dead.Failure]++
	}
	assert.Equal(t, [...]int{550, 550, 550}, failureCounts)
	network.DrawEvents(time.Hour)
	assert.Equal(t, 1000+100+1650, countEntries(network, 0))
	assert.Equal(t, 1000+100+1650, countEntries(network, time.Hour))
}

func TestDelistingChangesDirectoryAndKindButNoLink(t *testing.T) {
	reference, network := buildNetwork(t), buildNetwork(t, "network.churn.delisted_per_hour=0.5")
	reference.DrawEvents(3 * time.Hour)
	network.DrawEvents(3 * time.Hour)
	require.True(t, slices.Equal(reference.Links, network.Links))
	delisted := slices.DeleteFunc(network.BuildTruth(time.Now(), time.Hour).Peers, func(peer truth.Peer) bool { return peer.Kind == truth.KindNormal })
	assert.InDelta(t, 1000, len(delisted), 100)
	assert.Equal(t, testPeerCount-len(delisted), countEntries(network, time.Hour))
	assert.Zero(t, countEntries(network, 3*time.Hour))
}
