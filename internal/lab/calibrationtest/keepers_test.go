package calibrationtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/measurement"
)

const hiddenKeepers = "network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: 0s}]"

func runSmallNetwork(t *testing.T, options simulator.Options, overrides ...string) *simulator.Result {
	t.Helper()
	t.Parallel()
	return runSweeps(t, parseScenario(t, append([]string{"network.peers=40", "network.links=140", "network.unreachable_fraction=0.1"}, overrides...)...), options)
}

// getAlarmTime returns the latest time in an alarm of sweep, or zero.
func getAlarmTime(sweep *simulator.Sweep) (alarmAt time.Time) {
	for _, event := range sweep.Events {
		if event.Alarm != nil {
			alarmAt = event.Alarm.At
		}
	}
	return alarmAt
}

// The leader changes during the renewal and the injection of the canaries, the fill, the wait and the second seeds.
func TestAlarmLeadsToReusedChannelsAcrossLeadersAndSweeps(t *testing.T) {
	const kill = ", action: kill, target: leader, duration: 3s}"
	faults := "faults=[{at: 51s" + kill + ", {at: 73s" + kill + ", {at: 300s" + kill + ", {at: 700s" + kill + ", {at: 830s" + kill + "]"
	sweeps := runSmallNetwork(t, simulator.Options{}, hiddenKeepers, faults, "mapper.sweeps=2").Sweeps
	requireMapConditions(t, sweeps[0])
	require.NotZero(t, getAlarmTime(sweeps[0]))
	requireMapConditions(t, sweeps[1])
	require.True(t, sweeps[1].Snapshot.Settings.ReusedChannels)
	require.Zero(t, getAlarmTime(sweeps[1]), "it inherits the alarm")
}

// With a mean degree of 3, some relays have two links, and no canary detects those.
func TestRequiredReusedChannelsExcludeRelaysOfAnyExpiry(t *testing.T) {
	for _, expiry := range []string{"68s", "90s", "0s"} {
		t.Run(expiry, func(t *testing.T) {
			result := runSmallNetwork(t, simulator.Options{MapperFlags: []string{"--reused-channels"}}, "network.links=60", "network.unreachable_fraction=0.2",
				"network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: "+expiry+"}]")
			require.Equal(t, measurement.OutcomePublished, result.Sweeps[0].Outcome)
			require.NotEmpty(t, result.Sweeps[0].Snapshot.Links)
			require.Zero(t, result.Sweeps[0].Score.FalseLinks.Count)
		})
	}
}

func TestReachablePeersThatKeepChannelsAreUndecided(t *testing.T) {
	result := runSmallNetwork(t, simulator.Options{}, "network.peer_classes=[{share: 0.15, channel_expiry: 0s}]")
	sweep, keeperCount := result.Sweeps[0], 0
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	require.Zero(t, sweep.Score.FalseLinks.Count+sweep.Score.FalseAbsences.Count)
	for _, peer := range sweep.Snapshot.Peers {
		if require.Equal(t, peer.Rules.ChannelExpiry == 0, peer.UndecidedByDefault); peer.UndecidedByDefault {
			keeperCount++
		}
	}
	require.InDelta(t, 6, keeperCount, 5)
}

// With these seeds, keepers join after the fills and carry probes on the reused channels.
func TestKeepersThatJoinAfterTheFillsLeaveNoFalseLink(t *testing.T) {
	for _, seed := range []string{"seed=104", "seed=114"} {
		t.Run(seed, func(t *testing.T) {
			sweep := runSmallNetwork(t, simulator.Options{MapperFlags: []string{"--reused-channels"}}, hiddenKeepers, seed,
				"network.unreachable_fraction=0.3", "network.churn.peers_per_hour=1").Sweeps[0]
			require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
			require.NotEmpty(t, sweep.Snapshot.Links)
			require.Zero(t, sweep.Score.FalseLinks.Count+sweep.Score.FalseAbsences.Count)
		})
	}
}

// The pause delays the canaries beyond the expiry of the keepers.
func TestKeepersWithASlightlyLongerExpiryLeaveNoFalseLink(t *testing.T) {
	for _, seed := range []string{"seed=4", "seed=7"} {
		t.Run(seed, func(t *testing.T) {
			requireMapConditions(t, runSmallNetwork(t, simulator.Options{}, "network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: 66s}]", seed,
				"mapper.probers=4", "mapper.max_link_delay=1s", "faults=[{at: 66s, action: pause, target: prober, count: 4, duration: 5s}]").Sweeps[0])
		})
	}
}

// The outage follows the measurement of the expiry, and lets the first canaries expire at the keepers too.
func TestKeepersWithAFiniteExpiryLeaveNoFalseLinkAfterAnOutage(t *testing.T) {
	sweep := runSmallNetwork(t, simulator.Options{}, "network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: 85s}]",
		"mapper.probers=4", "faults=[{at: 65s, action: pause, target: prober, count: 4, duration: 29s}]").Sweeps[0]
	requireMapConditions(t, sweep)
}

func TestSinglePeerWithAShortExpiryIsMapped(t *testing.T) {
	requireMapConditions(t, runSmallNetwork(t, simulator.Options{}, "network.peer_classes=[{share: 0.025, channel_expiry: 25s}]").Sweeps[0])
}

func TestCanarySeedsDoNotStarveASweepWithALowBudgetAndAShortExpiry(t *testing.T) {
	result := runSmallNetwork(t, simulator.Options{}, "seed=891040", "network.links=120", "network.unreachable_fraction=0", "mapper.probers=10",
		"network.flood_limit=4", "network.channel_expiry=20s", "network.topology={model: power_law, max_degree: 20, exponent: 2.1}",
		"network.delay={spread: 0.4, jitter: 2ms, slow_link_fraction: 0.15, slow_link_max: 1s}", "faults=[{at: 28s, action: kill, target: prober, duration: 3s}]")
	requireMapConditions(t, result.Sweeps[0])
	require.Less(t, result.Sweeps[0].DurationSeconds, 600.0)
}

func TestJoinersDoNotDelayTheMeasuredExpiry(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, "seed=5", "network.peers=200", "network.links=600", "network.unreachable_fraction=0.1", "network.churn.peers_per_hour=12")
	result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 64 * time.Second})
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(result.Sweeps[0].Events, func(event measurement.Event) bool {
		return event.Calibration != nil && event.Calibration.LongestExpiry > 0
	}))
}

// A partition stalls a write to the channel of a joiner's expiry test.
func TestStalledWriteToAJoinerCausesNoAlarm(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, "seed=3600521", "mapper.probers=12", "network={peers: 560, links: 3360, unreachable_fraction: 0.15, delay: {jitter: 5ms}, "+
		"churn: {links_per_hour: 0.05, peers_per_hour: 3}, topology: {model: power_law, max_degree: 70, exponent: 2.5}}",
		"faults=[{at: 28784ms, action: partition, target: prober, count: 3, duration: 900ms}, {at: 26659ms, action: partition, target: prober, count: 3, duration: 5s}]")
	result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 95 * time.Second})
	require.NoError(t, err)
	require.Zero(t, getAlarmTime(result.Sweeps[0]))
}

// Few of a keeper's neighbors are sources, so all of its links to them can be slow.
func TestCanaryBurstHarmsNoKeeperOfADenseNetworkWithSlowLinks(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, "seed=4200018", "network.peers=120", "network.links=1200", "network.unreachable_fraction=0.15", hiddenKeepers, "mapper.probers=12",
		"network.topology={model: power_law, max_degree: 40, exponent: 2.5}", "network.churn={links_per_hour: 0.05, peers_per_hour: 0.05}",
		"network.delay={spread: 0.4, jitter: 5ms, slow_link_fraction: 0.3, slow_link_max: 2s}")
	result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 170 * time.Second, Machines: virtual.Machines{Count: 14, PacketRate: 40_000}})
	require.NoError(t, err)
	requireNoHarm(t, result.Network)
}
