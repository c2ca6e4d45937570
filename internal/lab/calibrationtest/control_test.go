package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// restartHiddenPeers returns options that empty the pools of all hidden peers at each of delays after the start of the fills.
func restartHiddenPeers(delays ...time.Duration) simulator.Options {
	return callAtEvent(func(cluster *simulator.Cluster) {
		for _, delay := range delays {
			cluster.ScheduleAfter(delay, cluster.RestartHiddenPeers)
		}
	}, isStage(measurement.StageFill))
}

func TestKeeperThatRestartsAfterTheFillsIsNoLink(t *testing.T) {
	runRingWithKeeper(t, "0s", restartHiddenPeers(5*time.Minute))
}

func TestKeeperThatRestartsBetweenTheProofsIsNoLink(t *testing.T) {
	for _, stage := range []measurement.Stage{measurement.StageControl, measurement.StageInstant} {
		t.Run(string(stage), func(t *testing.T) {
			runRingWithKeeper(t, "0s", callAtEvent((*simulator.Cluster).RestartHiddenPeers, isStage(stage)), shortIgnoreDuration)
		})
	}
}

// The outage outlasts the control channels.
const outageDuringTheWait = "faults=[{at: 300s, action: kill, target: prober, count: 3, duration: 100s}]"

func TestLossOfTheControlChannelsRepeatsTheWait(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Minute, 8 * time.Minute} { // in the first wait, and in the second
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			sweep := runRingWithKeeper(t, "0s", restartHiddenPeers(delay), outageDuringTheWait)
			require.NotContains(t, sweep.Snapshot.Quality.Weakens, snapshot.ResultLinks)
		})
	}
}

func TestSweepWithoutTimeForNewControlChannelsIsRefused(t *testing.T) {
	options := restartHiddenPeers(8 * time.Minute)
	options.MaxWindow = 17 * time.Minute
	sweep := simulateRing(t, "0s", options, defaultReuse, outageDuringTheWait)
	require.Equal(t, measurement.RefusalWindow, sweep.ReasonCode)
}

func TestKeepersWhoseLinksChangeOftenAreNoLink(t *testing.T) {
	t.Parallel()
	require.Zero(t, mapKeepersWithLinkChurn(t, "seed=3078", "network.peers=20", "network.links=26").Score.FalseLinks.Count)
}

func mapKeepersWithLinkChurn(t *testing.T, overrides ...string) *simulator.Sweep {
	t.Helper()
	config, err := scenario.Parse([]byte(`{mapper: {probers: 4}, network: {peers: 30, links: 39, churn: {links_per_hour: 3, peers_per_hour: 0}, unreachable_fraction: 0.25,
		delay: {slow_link_fraction: 0.15, slow_link_max: 300ms}, peer_classes: [{share: 1, unreachable_only: true, channel_expiry: 0s}]}}`), "", overrides...)
	require.NoError(t, err)
	sweep := runSweeps(t, config, simulator.Options{Machines: virtual.Machines{Count: 14, PacketRate: 40_000}}).Sweeps[0]
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	return sweep
}

// The network has no keeper.
func TestPeerChurnWithholdsNoStableLink(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, defaultReuse, "seed=8157", "network={peers: 94, links: 131, unreachable_fraction: 0.2, "+
		"topology: {model: power_law, max_degree: 30}, delay: {jitter: 50ms}, churn: {links_per_hour: 0.05, peers_per_hour: 0.5, delisted_per_hour: 0.5}}")
	result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: time.Hour})
	require.NoError(t, err)
	requireLinksOfExpiringPeers(t, result)
}
