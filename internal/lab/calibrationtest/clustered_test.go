package calibrationtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
)

// If the proofs wait for each channel, a third of the links are withheld for their risk of having reopened.
func TestClusteredNetworkKeepsItsLinksOnReusedChannels(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, "seed=9106", "mapper.probers=12", "network={peers: 2400, links: 26400, churn: {links_per_hour: 0.05}, "+
		"topology: {model: small_world, rewire_probability: 0.05}, delay: {spread: 0.7, jitter: 12ms, slow_link_fraction: 0.15, slow_link_max: 2s}}")
	result, err := simulator.Run(t.Context(), config, simulator.Options{MapperFlags: []string{"--reused-channels"}, TimeLimit: time.Hour})
	require.NoError(t, err)
	requireNoHarm(t, result.Network)
	sweep := result.Sweeps[0]
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	require.Greater(t, sweep.Score.Recall.Stable.GetFraction(), 0.99)
	require.Less(t, sweep.DurationSeconds, 2*(gossip.ChannelExpiry+measurement.UsualIgnoreDuration).Seconds(), "no shortage of pairs causes a second wait")
}
