package calibrationtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// The outages outlast the control channels of the second and the third fill round.
const outagesInTwoRounds = "faults=[{at: 1100s, action: kill, target: all_coordinators, duration: 75s}, {at: 1950s, action: kill, target: all_coordinators, duration: 75s}]"

// simulateRingWithEvictingKeeper has no time limit besides maxWindow. The keeper evicts the oldest fills of each round.
func simulateRingWithEvictingKeeper(t *testing.T, maxWindow time.Duration, overrides ...string) *simulator.Sweep {
	t.Helper()
	t.Parallel()
	config := parseScenario(t, append([]string{defaultReuse, "mapper.probers=3", "network.peers=20", "network.links=20", "network.unreachable_fraction=0.05",
		"network.topology={model: small_world, rewire_probability: 0}", "network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: 0s}]"}, overrides...)...)
	options := simulator.Options{MaxWindow: maxWindow, HandleCluster: func(cluster *simulator.Cluster) { cluster.SetHiddenPoolCapacity(512) }}
	if *logsLeader {
		options.Log = t.Output()
	}
	result, err := simulator.Run(t.Context(), config, options)
	require.NoError(t, err)
	requireNoHarm(t, result.Network)
	return result.Sweeps[0]
}

func requireExactRing(t *testing.T, sweep *simulator.Sweep, expectedRoundCount int) {
	t.Helper()
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	t.Logf("%.0f s", sweep.DurationSeconds)
	require.Zero(t, sweep.Score.FalseLinks.Count, "false links")
	require.Len(t, sweep.Snapshot.Links, 18)
	require.NotContains(t, sweep.Snapshot.Quality.Weakens, snapshot.ResultLinks)
	roundCount := 0
	for _, event := range sweep.Events {
		if isAlarm(event) {
			roundCount++
		}
	}
	require.Equal(t, expectedRoundCount, roundCount, "fill rounds")
}

func TestEvictingKeeperIsNoLinkAfterTwoLossesOfTheControlChannels(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sweep := simulateRingWithEvictingKeeper(t, 2*time.Hour, outagesInTwoRounds, fmt.Sprint("seed=", seed))
			requireExactRing(t, sweep, 4)

			events := slices.DeleteFunc(sweep.Events, func(event measurement.Event) bool { return event.Result != nil && event.Result.Batch.IsControl })
			require.ErrorContains(t, verify.CheckSnapshot(sweep.Snapshot, sweeptest.ListEvents(events)), "no probe on a control channel")
			sweep.Snapshot.ProofRulesVersion = 5
			require.NoError(t, verify.CheckSnapshot(sweep.Snapshot, sweeptest.ListEvents(events)))
		})
	}
}

func TestSweepWithoutTimeForAFourthFillRoundIsRefused(t *testing.T) {
	sweep := simulateRingWithEvictingKeeper(t, 48*time.Minute, outagesInTwoRounds)
	require.Equal(t, measurement.RefusalWindow, sweep.ReasonCode)
	require.Contains(t, sweep.Reason, "no probe on a control channel")
}

// The outage makes the second round longer than the rest of the window, which still has time for a third.
func TestLongOutageDoesNotPreventANewFillRound(t *testing.T) {
	requireExactRing(t, simulateRingWithEvictingKeeper(t, 60*time.Minute, "faults=[{at: 1400s, action: kill, target: all_coordinators, duration: 600s}]"), 3)
}

// The renewals of 48 reused channels would exceed this budget.
func TestControlChannelsSurviveAShortExpiryAtALowFloodLimit(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, defaultReuse, "mapper.probers=3", "network={peers: 24, links: 60, channel_expiry: 18s, flood_limit: 3, churn: {links_per_hour: 0}}")
	result, err := simulator.Run(t.Context(), config, simulator.Options{MaxWindow: 75 * time.Minute})
	require.NoError(t, err)
	requireMapConditions(t, result.Sweeps[0])
}
