package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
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
				var cluster *simulator.Cluster
				runRingWithKeeper(t, "0s", simulator.Options{
					HandleCluster: func(started *simulator.Cluster) { cluster = started },
					HandleEvent: func(event measurement.Event, _ *simulator.Sweep) {
						if event.Alarm != nil { // the fills follow the end of the baseline
							cluster.StallPeerRequests(duration)
						}
					},
				}, fmt.Sprint("seed=", seed))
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

func TestOutageOfTheCoordinatorsCountsTowardTheWaitForReusedChannels(t *testing.T) {
	const firstRoundProofTime = 30 * time.Second
	var baselineSeconds []float64
	result := runRingWithKeeper(t, "120s", simulator.Options{
		MaxWindow: 20*time.Minute + addedRoundDuration,
		HandleEvent: func(event measurement.Event, sweep *simulator.Sweep) {
			if isAlarm(event) {
				baselineSeconds = append(baselineSeconds, sweep.DurationSeconds)
			}
		},
	}, "faults=[{at: 300s, action: kill, target: all_coordinators, duration: 300s}]")
	require.Less(t, baselineSeconds[1], 900.0, "the end of the first fill round")
	require.Less(t, result.DurationSeconds, 900+(addedRoundDuration+firstRoundProofTime).Seconds())
}
