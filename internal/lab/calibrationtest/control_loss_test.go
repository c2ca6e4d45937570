package calibrationtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// Each outage outlasts the control channels of one wait.
const outagesInTwoWaits = "faults=[{at: 400s, action: kill, target: prober, count: 3, duration: 75s}, {at: 900s, action: kill, target: prober, count: 3, duration: 75s}]"

// simulateRingWithEvictingKeeper has no time limit besides maxWindow. The keeper evicts the oldest fills.
func simulateRingWithEvictingKeeper(t *testing.T, maxWindow time.Duration, overrides ...string) *simulator.Sweep {
	t.Helper()
	t.Parallel()
	config := parseScenario(t, append([]string{defaultReuse, "mapper.probers=3", "network.peers=20", "network.links=20", "network.unreachable_fraction=0.05",
		"network.topology={model: small_world, rewire_probability: 0}", "network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: 0s}]"}, overrides...)...)
	options := simulator.Options{MaxWindow: maxWindow, HandleCluster: func(cluster *simulator.Cluster) { cluster.SetHiddenPoolCapacity(128) }}
	if *logsLeader {
		options.Log = t.Output()
	}
	result, err := simulator.Run(t.Context(), config, options)
	require.NoError(t, err)
	requireNoHarm(t, result.Network)
	return result.Sweeps[0]
}

func requireExactRing(t *testing.T, sweep *simulator.Sweep) {
	t.Helper()
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	t.Logf("%.0f s", sweep.DurationSeconds)
	require.Zero(t, sweep.Score.FalseLinks.Count, "false links")
	require.Len(t, sweep.Snapshot.Links, 18)
	require.NotContains(t, sweep.Snapshot.Quality.Weakens, snapshot.ResultLinks)
}

func TestEvictingKeeperIsNoLinkAfterTwoLossesOfTheControlChannels(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sweep := simulateRingWithEvictingKeeper(t, 2*time.Hour, outagesInTwoWaits, fmt.Sprint("seed=", seed))
			requireExactRing(t, sweep)

			events := slices.DeleteFunc(sweep.Events, isControlResult)
			require.ErrorIs(t, verify.CheckSnapshot(sweep.Snapshot, sweeptest.ListEvents(events)), verify.ErrMismatch)
		})
	}
}

func TestSweepWithoutTimeForAThirdWaitIsRefused(t *testing.T) {
	sweep := simulateRingWithEvictingKeeper(t, 25*time.Minute, outagesInTwoWaits)
	require.Equal(t, measurement.RefusalWindow, sweep.ReasonCode)
}

// The outage overlaps the end of the time for which peers ignore the first fills.
func TestLongOutageCostsAtMostOneFurtherWait(t *testing.T) {
	const outageEnd = 1100 * time.Second
	requireExactRing(t, simulateRingWithEvictingKeeper(t, outageEnd+800*time.Second, "faults=[{at: 500s, action: kill, target: all_coordinators, duration: 600s}]"))
}

// The standing grant ends after 11 minutes, so the control channels expire and the pairs are filled again.
func TestSweepRecoversFromAnOutageThatOutlastsTheStandingGrant(t *testing.T) {
	const outageEnd = 1100 * time.Second
	requireExactRing(t, simulateRingWithEvictingKeeper(t, outageEnd+20*time.Minute, "faults=[{at: 300s, action: kill, target: all_coordinators, duration: 800s}]"))
}

// The fixed test requires the map conditions.
func TestKnownBugShortExpiryAtALowFloodLimitGivesNoCompleteMap(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, defaultReuse, "mapper.probers=3", "network={peers: 24, links: 60, channel_expiry: 18s, flood_limit: 3, churn: {links_per_hour: 0}}")
	result, err := simulator.Run(t.Context(), config, simulator.Options{MaxWindow: 75 * time.Minute})
	require.NoError(t, err)
	sweep := result.Sweeps[0]
	require.Zero(t, result.Network.FloodDrops)
	isIncomplete := sweep.Score != nil && sweep.Score.Recall.Stable.GetFraction() < 0.999
	if isIncomplete {
		require.Empty(t, sweep.Score.ListBrokenPromises())
		require.Equal(t, snapshot.GradeDegraded, sweep.Snapshot.Quality.Grade)
	}
	if sweep.ReasonCode == measurement.RefusalEvidence {
		require.Positive(t, sweep.Progress.ProvedTwice, "the pairs must have proved some links")
	}
	isRefused := sweep.ReasonCode == measurement.RefusalWindow || sweep.ReasonCode == measurement.RefusalEvidence
	knownbug.RequireSymptom(t, "sweep-36", isRefused || isIncomplete, "the sweep is %s without all stable links", sweep.Outcome)
}
