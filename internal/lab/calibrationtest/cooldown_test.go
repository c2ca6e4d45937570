package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/status"
)

const hiddenFloodLimit = 6

func newHiddenLimitTestbed(t *testing.T) *testbed {
	t.Helper()
	return newTestbed(t, fmt.Sprint("seed=", *firstSeed), "network.unreachable_fraction=0.3",
		fmt.Sprintf("network.peer_classes=[{share: 1, unreachable_only: true, flood_limit: %d}]", hiddenFloodLimit))
}

func TestSweepWithAHigherBudgetRepeatsTheTruncationTest(t *testing.T) {
	t.Parallel()
	cluster := newHiddenLimitTestbed(t).startCluster()
	cluster.startSweep(status.SweepRequest{Budget: hiddenFloodLimit - 1})
	cluster.GetLeader().CancelSweep(cluster.awaitBatches(2).Sweep.ID, cluster.GetWallTime(), func(bool) {})
	cluster.startSweep(status.SweepRequest{})
	require.Equal(t, hiddenFloodLimit, cluster.awaitBatches(15).Budget.Limit)
	requireNoHarm(t, cluster.GetCounters())
}

// Each cluster has an empty store, and so no record of the frames of the one before it.
func TestSuccessiveClustersKeepTheFloodCooldown(t *testing.T) {
	t.Parallel()
	network := newHiddenLimitTestbed(t)
	for range 3 {
		cluster := network.startCluster("--max-link-delay=1s")
		cluster.startSweep(status.SweepRequest{})
		require.Equal(t, hiddenFloodLimit, cluster.awaitBatches(1).Budget.Limit)
		cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetEverything, Duration: time.Hour})
		network.AdvanceTime(10 * time.Second)
	}
	requireNoHarm(t, network.GetCounters())
}

func TestSweepThatResumesWaitsForAnotherCluster(t *testing.T) {
	for _, target := range []scenario.Target{scenario.TargetAllCoordinators, scenario.TargetProber} {
		for _, outage := range []time.Duration{20 * time.Second, 74 * time.Second, 85 * time.Second, 2 * time.Minute} {
			t.Run(fmt.Sprint(target, "/", outage), func(t *testing.T) {
				t.Parallel()
				network := newTestbed(t, fmt.Sprint("seed=", *firstSeed))
				first, second := network.startCluster("--max-link-delay=1s"), network.startCluster("--max-link-delay=1s")
				first.startSweep(status.SweepRequest{})
				first.awaitBatches(2)
				if target == scenario.TargetProber { // a longer one refuses the sweep
					outage /= 3
				}
				first.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: target, Count: network.config.Mapper.Probers, Duration: outage})
				network.AdvanceTime(3 * time.Second)
				second.startSweep(status.SweepRequest{})
				for _, cluster := range []testCluster{first, second} {
					require.Len(t, cluster.awaitSnapshot().Links, network.config.Network.Links)
				}
				requireNoHarm(t, network.GetCounters())
			})
		}
	}
}

// Each cancelled sweep can send one truncation frame, and only gap frames show the peer.
func TestSweepAfterTwoCancellationsSendsGapFrames(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{1, 3, 6} {
		cluster := newTestbed(t, fmt.Sprint("seed=", seed), "mapper.probers=4", "network.peers=40", "network.links=200", "network.unreachable_fraction=0.25",
			fmt.Sprintf("network.peer_classes=[{share: 0.1, unreachable_only: true, flood_limit: %d}]", hiddenFloodLimit),
		).startCluster("--reused-channels=true", "--max-link-delay=1s")
		for range 2 {
			hasSentFrame := false
			cluster.CheckFrame = func(_ string, messages []gossip.Message) error {
				hasSentFrame = hasSentFrame || len(messages) >= hiddenFloodLimit && messages[0].Sequence == 0
				return nil
			}
			cluster.startSweep(status.SweepRequest{})
			cluster.advanceUntil(func() bool { return hasSentFrame })
			cluster.AdvanceTime(time.Second)
			cluster.GetLeader().CancelSweep(cluster.getSweep().ID, cluster.GetWallTime(), func(bool) {})
			cluster.awaitOutcome()
		}
		cluster.startSweep(status.SweepRequest{})
		require.LessOrEqual(t, cluster.awaitBatches(15).Budget.Limit, hiddenFloodLimit, "seed %d", seed)
		requireNoHarm(t, cluster.GetCounters())
	}
}
