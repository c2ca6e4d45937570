package relaytest

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
)

// Each reachable peer has 8 reachable neighbors and 16 non-expiring relays. The leader fails among the fills, and among the batches on them.
const denseNetwork = `{seed: 42101, mapper: {probers: 6}, network: {peers: 1620, links: 10800, unreachable_fraction: 0.6667, unreachable_outbound_links: 8,
	ignore_duration: 150s, churn: {links_per_hour: 0.05, peers_per_hour: 0.1, outages_per_hour: 0.1, outage_mean: 1m}, peer_classes: [{share: 1, unreachable_only: true, channel_expiry: 0s}]},
	faults: [{at_stage: discover, at: 100s, action: kill, target: leader, duration: 5s}, {at_stage: discover, at: 320s, action: kill, target: leader, duration: 5s}]}`

func TestDenseRelaysAreBlockedBeforeDiscovery(t *testing.T) {
	t.Parallel()
	config, err := scenario.Parse([]byte(denseNetwork), "")
	require.NoError(t, err)
	result, err := simulator.Run(t.Context(), config, simulator.Options{})
	require.NoError(t, err)
	sweep := result.Sweeps[0]
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	t.Logf("%.0f s, instant recall %v", sweep.DurationSeconds, sweep.Score.Recall.Instant)
	assert.Empty(t, sweep.Score.ListBrokenPromises())
	assert.Greater(t, sweep.Score.Recall.Stable.GetFraction(), 0.995)
	assert.Greater(t, sweep.Score.Recall.Instant.GetFraction(), 0.94) // peers that have been offline lose their links (map-30)
	assert.Less(t, sweep.DurationSeconds, 1300.0)
}
