package calibrationtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// restartHiddenPeers returns options that empty the pools of all hidden peers at each of delays after the first baseline.
func restartHiddenPeers(delays ...time.Duration) simulator.Options {
	var cluster *simulator.Cluster
	return simulator.Options{
		HandleCluster: func(started *simulator.Cluster) { cluster = started },
		HandleEvent: func(event measurement.Event, _ *simulator.Sweep) {
			for ; event.Alarm != nil && len(delays) > 0; delays = delays[1:] {
				cluster.ScheduleAfter(delays[0], cluster.RestartHiddenPeers)
			}
		},
	}
}

func TestKeeperThatRestartsAfterTheFillsIsNoLink(t *testing.T) {
	runRingWithKeeper(t, "0s", restartHiddenPeers(5*time.Minute))
}

// The outage outlasts the control channels.
const outageDuringTheWait = "faults=[{at: 300s, action: kill, target: all_coordinators, duration: 100s}]"

func TestLossOfTheControlChannelsRepeatsTheWait(t *testing.T) {
	sweep := runRingWithKeeper(t, "0s", restartHiddenPeers(8*time.Minute, 20*time.Minute), outageDuringTheWait)
	require.NotContains(t, sweep.Snapshot.Quality.Weakens, snapshot.ResultLinks)
}

func TestMapWithoutTimeForNewControlChannelsIsDegraded(t *testing.T) {
	sweep := runRingWithKeeper(t, "0s", simulator.Options{MaxWindow: 20 * time.Minute}, outageDuringTheWait)
	require.Contains(t, sweep.Snapshot.Quality.Weakens, snapshot.ResultLinks)
}

// About 4% of the instant's links are newer than the fills, and 0.5% close before their control probe.
func TestLinksNewerThanTheFillsArePublishedWithoutHiddenRelays(t *testing.T) {
	sweep := runSmallNetwork(t, simulator.Options{}, defaultReuse, "network.peers=100", "network.links=400",
		"network.unreachable_fraction=0", "network.churn.links_per_hour=0.2").Sweeps[0]
	requireMapConditions(t, sweep)
	require.Greater(t, sweep.Score.Recall.AtInstant.GetFraction(), 0.98)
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
