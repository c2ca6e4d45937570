package calibrationtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
)

// The first 40 batches find candidates, and decide under 1% of the pairs.
func TestSlowStartOfDiscoveryDoesNotEndTheBaseline(t *testing.T) {
	t.Parallel()
	const gapFrameTime = 105 * time.Second
	config := parseScenario(t, "network.peers=2000", "network.links=36000", "network.delay.slow_link_fraction=0", "mapper.probers=3")
	result, err := simulator.Run(t.Context(), config, simulator.Options{
		MapperFlags: []string{"--reused-channels", "--budget=4"}, TimeLimit: gapFrameTime + 100*time.Second,
		HandleEvent: func(event measurement.Event, _ *simulator.Sweep) { require.Nil(t, event.Alarm) },
	})
	require.NoError(t, err)
	require.Greater(t, result.Sweeps[0].BatchCount, 50)
	require.Greater(t, result.Sweeps[0].Progress.UndecidedPairs, int64(2000*2000/4))
}

func TestSecondBaselineRunsIfTheWindowHasTimeForIt(t *testing.T) {
	requireLinksOfExpiringPeers(t, runSmallNetwork(t, simulator.Options{MapperFlags: []string{"--reused-channels"}, MaxWindow: 35 * time.Minute},
		"network.peers=100", "network.links=400", "network.unreachable_fraction=0.15", "network.churn={links_per_hour: 0.05, peers_per_hour: 0.2}"))
}
