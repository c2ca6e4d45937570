package calibrationtest

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/harness"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	engine "gossipmap/internal/sweep"
	"gossipmap/internal/sweep/calibrate"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of the random tests")
	seedCount  = flag.Uint64("seeds", 2, "number of seeds of the random tests")
	logsLeader = flag.Bool("leader-log", false, "print the leader's log")
)

// shortIgnoreDuration shortens the wait for channel pairs.
const shortIgnoreDuration = "network.ignore_duration=60s"

func runSweeps(t *testing.T, config *scenario.Scenario, options simulator.Options) *simulator.Result {
	t.Helper()
	options.TimeLimit = cmp.Or(options.TimeLimit, 30*time.Minute)
	if *logsLeader {
		options.Log = t.Output()
	}
	result, err := simulator.Run(t.Context(), config, options)
	require.NoError(t, err)
	requireNoHarm(t, result.Network)
	for _, sweep := range result.Sweeps {
		require.NotEqual(t, measurement.OutcomeCancelled, sweep.Outcome, sweep.Reason)
	}
	return result
}

func requireMapConditions(t *testing.T, sweep *simulator.Sweep) {
	t.Helper()
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	require.Empty(t, sweep.Score.ListFailures())
}

func TestIrregularNetworksMeetTheMapConditions(t *testing.T) {
	for name, overrides := range map[string][]string{
		"bump of 11%":              {"network.replace_bump_percent=11"},
		"bump of 5%":               {"network.replace_bump_percent=5"},
		"bump of 4%":               {"network.replace_bump_percent=4"},
		"flood limit of 6":         {"network.flood_limit=6"},
		"limit of 3, short expiry": {"network.flood_limit=3", "network.channel_expiry=20s", "network.peers=40", "network.links=80"},
		"peer classes":             {mixedClasses, "network.unreachable_fraction=0.1"},
		"short expiry":             {"network.channel_expiry=20s", "network.unreachable_fraction=0.1"},
		"jitter of 50 ms":          {"network.delay.jitter=50ms"},
		"slow links":               {"network.delay.slow_link_fraction=0.05", "network.delay.slow_link_max=8s"},
		"aliases":                  {"network.directory.alias_fraction=0.2"},
		"delisted relays":          {"network.churn.delisted_per_hour=2"},
		"dead entries":             {"network.directory.dead_fraction=0.6"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := parseScenario(t, append(overrides, fmt.Sprint("seed=", *firstSeed), "mapper.flood_limit=10", "mapper.replace_bump_percent=10")...)
			requireMapConditions(t, runSweeps(t, config, simulator.Options{}).Sweeps[0])
		})
	}
}

func TestNetworkWithoutExpiryNeedsTheWaiver(t *testing.T) {
	config := parseScenario(t, "network.channel_expiry=0s")
	require.Equal(t, calibrate.RefusalExpiry, runSweeps(t, config, simulator.Options{}).Sweeps[0].ReasonCode)
	waived := runSweeps(t, config, simulator.Options{MapperFlags: []string{"--exclusive-channels=false"}}).Sweeps[0]
	requireMapConditions(t, waived)
	require.Contains(t, fmt.Sprint(waived.Snapshot.Quality.Reasons), "waived")
}

func TestEveryAddressOfAnEntryIsTried(t *testing.T) {
	requireMapConditions(t, runSweeps(t, parseScenario(t), simulator.Options{EditDirectory: func(directory gossip.Directory) gossip.Directory {
		directory.Peers = slices.Clone(directory.Peers)
		for index := range directory.Peers {
			entry := &directory.Peers[index]
			entry.Address, entry.AlternateAddresses = "dead:1", []string{"dead:2", entry.Address}
		}
		return directory
	}}).Sweeps[0])
}

func TestDeadDirectoryIsRefusedWithItsDialErrors(t *testing.T) {
	sweep := runSweeps(t, parseScenario(t), simulator.Options{EditDirectory: func(gossip.Directory) gossip.Directory {
		return gossip.Directory{Peers: []gossip.DirectoryEntry{{ID: "a", Address: "dead:1"}, {ID: "b", Address: "dead:2"}}}
	}}).Sweeps[0]
	require.Equal(t, measurement.RefusalUnreachable, sweep.ReasonCode)
	require.Regexp(t, `4 x ".*the peer is unreachable"`, sweep.Reason)
}

func TestTruncatedDirectoryDegradesTheMap(t *testing.T) {
	for _, isColdStart := range []bool{false, true} {
		sweepCount := 0
		options := simulator.Options{ColdStart: isColdStart, EditDirectory: func(directory gossip.Directory) gossip.Directory {
			if sweepCount++; sweepCount > 1 {
				directory.Peers = directory.Peers[:len(directory.Peers)/10]
			}
			return directory
		}}
		sweeps := runSweeps(t, parseScenario(t, "mapper.sweeps=2", "network.peers=200", "network.links=1000"), options).Sweeps
		require.Empty(t, sweeps[0].Snapshot.Quality.Reasons)
		require.NotNil(t, sweeps[1].Snapshot, sweeps[1].Reason)
		require.Contains(t, fmt.Sprint(sweeps[1].Snapshot.Quality.Reasons), "in the previous map")
	}
}

func TestRandomRulesAndFaultsBreakNoPromise(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := harness.GenerateIrregularScenario(seed)
			if document, err := config.Encode(); err == nil && *logsLeader {
				t.Log(string(document))
			}
			result := runSweeps(t, config, simulator.Options{TimeLimit: 45 * time.Minute}) // slow flood tests and a second wait fit
			lacksExpiry := slices.ContainsFunc(result.Truth.Peers, func(peer truth.Peer) bool { return peer.Rules.ChannelExpirySeconds == 0 })
			for _, sweep := range result.Sweeps {
				if t.Logf("%s after %.0f s %s", sweep.Outcome, sweep.DurationSeconds, sweep.ReasonCode); lacksExpiry {
					require.Equal(t, measurement.OutcomeRefused, sweep.Outcome)
					continue
				}
				if sweep.ReasonCode != engine.RefusalFalseLinks { // small networks with high churn can reopen links
					require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
					require.Empty(t, sweep.Score.ListBrokenPromises())
				}
			}
		})
	}
}
