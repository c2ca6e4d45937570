package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
)

// simulateRing returns the sweep of a ring of 20 peers, of which one is a hidden keeper.
func simulateRing(t *testing.T, keeperExpiry string, options simulator.Options, overrides ...string) *simulator.Sweep {
	t.Helper()
	return runSmallNetwork(t, options, append([]string{
		"network.peers=20", "network.links=20", "network.topology={model: small_world, rewire_probability: 0}", "network.unreachable_fraction=0.05", "mapper.probers=3",
		"network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: " + keeperExpiry + "}]",
	}, overrides...)...).Sweeps[0]
}

// mapRing is simulateRing, and requires a published map.
func mapRing(t *testing.T, keeperExpiry string, options simulator.Options, overrides ...string) *simulator.Sweep {
	t.Helper()
	sweep := simulateRing(t, keeperExpiry, options, overrides...)
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	return sweep
}

// runRingWithKeeper is mapRing on reused channels. It requires all 18 links between the reachable peers, and no other.
func runRingWithKeeper(t *testing.T, keeperExpiry string, options simulator.Options, overrides ...string) *simulator.Sweep {
	t.Helper()
	options.MapperFlags = []string{"--reused-channels"}
	sweep := mapRing(t, keeperExpiry, options, overrides...)
	require.Zero(t, sweep.Score.FalseLinks.Count)
	require.Len(t, sweep.Snapshot.Links, 18)
	return sweep
}

func TestFillThatIsLostInAStallLeavesNoFalseLink(t *testing.T) {
	for _, duration := range []time.Duration{5500 * time.Millisecond, 8 * time.Second, 15 * time.Second} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(duration, "/", seed), func(t *testing.T) {
				stall := func(cluster *simulator.Cluster) { cluster.StallPeerRequests(duration) }
				runRingWithKeeper(t, "0s", callAtEvent(stall, isStage(measurement.StageFill)), fmt.Sprint("seed=", seed), shortIgnoreDuration)
			})
		}
	}
}

// offsetWallClocks returns options that add offset to all wall clocks once the sweep has started.
func offsetWallClocks(offset time.Duration) simulator.Options {
	var cluster *simulator.Cluster
	return simulator.Options{
		HandleCluster: func(started *simulator.Cluster) { cluster = started },
		HandleEvent:   func(measurement.Event, *simulator.Sweep) { cluster.WallClockOffset = offset },
	}
}

func TestRestartWithWrongWallClocksLeavesNoFalseLink(t *testing.T) {
	for _, offset := range []time.Duration{-120 * time.Second, 120 * time.Second} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(offset, "/", seed), func(t *testing.T) {
				runRingWithKeeper(t, "120s", offsetWallClocks(offset), fmt.Sprint("seed=", seed), "faults=[{at: 150s, action: kill, target: everything, duration: 90s}]")
			})
		}
	}
}

func TestShortOutageOfTheCoordinatorsCountsTowardTheWait(t *testing.T) {
	sweep := runRingWithKeeper(t, "120s", simulator.Options{}, "faults=[{at: 300s, action: kill, target: all_coordinators, duration: 30s}]")
	require.Less(t, sweep.DurationSeconds, 930.0)
}

func TestLinksNewerThanTheFillsArePublished(t *testing.T) {
	sweep := runSmallNetwork(t, simulator.Options{}, defaultReuse, "network.peers=100", "network.links=400",
		"network.unreachable_fraction=0", "network.churn.links_per_hour=0.2").Sweeps[0]
	requireMapConditions(t, sweep)
	require.GreaterOrEqual(t, sweep.Score.Recall.Instant.GetFraction(), 0.99)
}

func TestLinksOfPeersThatJoinDuringTheWaitArePublished(t *testing.T) {
	result := runSmallNetwork(t, simulator.Options{}, defaultReuse, "network.peers=200", "network.links=1000",
		"network.unreachable_fraction=0.15", "network.churn={links_per_hour: 0.05, peers_per_hour: 0.2}")
	sweep := result.Sweeps[0]
	requireMapConditions(t, sweep)
	// A joiner must be a member of an exclusive channel at the refresh, and the other end must have the control channels.
	window, joinTimes, isReachable, isPublished := sweep.Snapshot.Window, map[string]time.Time{}, map[string]bool{}, map[[2]string]bool{}
	for _, peer := range result.Truth.Peers {
		joinTimes[peer.ID], isReachable[peer.ID] = peer.Joined, peer.Kind == truth.KindNormal
	}
	for _, link := range sweep.Snapshot.Links {
		isPublished[[2]string{link.A, link.B}], isPublished[[2]string{link.B, link.A}] = true, true
	}
	linkCount := 0
	for _, link := range result.Truth.Links {
		if isReachable[link.A] && isReachable[link.B] && joinTimes[link.A].IsZero() != joinTimes[link.B].IsZero() &&
			link.IsAliveThroughout(window.Instant.Time().Add(-4*time.Minute), window.End.Time()) {
			assert.True(t, isPublished[[2]string{link.A, link.B}], "link %s-%s", link.A, link.B)
			linkCount++
		}
	}
	require.Greater(t, linkCount, 20)
}
