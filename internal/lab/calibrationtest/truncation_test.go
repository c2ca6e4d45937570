package calibrationtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/sweep/calibrate"
)

// runSweepStarts cancels each sweep at options.TimeLimit. Half of the 50 hidden peers have hiddenLimit.
func runSweepStarts(t *testing.T, hiddenLimit int, options simulator.Options, overrides ...string) *simulator.Result {
	t.Helper()
	classes := fmt.Sprintf("network.peer_classes=[{share: 0.5, unreachable_only: true, flood_limit: %d}]", hiddenLimit)
	overrides = append(overrides, "network.unreachable_fraction=0.5", "mapper.max_link_delay=1s", classes) // the frames then follow each other at once
	result, err := simulator.Run(t.Context(), parseScenario(t, overrides...), options)
	require.NoError(t, err)
	requireNoHarm(t, result.Network)
	return result
}

func getFinalBudget(sweep *simulator.Sweep) int {
	for _, event := range slices.Backward(sweep.Events) {
		if event.Calibration != nil {
			return event.Calibration.Budget
		}
	}
	return 0
}

func TestHiddenFloodLimitIsFoundAcrossLeaderChanges(t *testing.T) {
	for _, hiddenLimit := range []int{6, 10} {
		for at := 2800 * time.Millisecond; at < 6500*time.Millisecond; at += time.Duration(hiddenLimit) * 40 * time.Millisecond {
			t.Run(fmt.Sprint(hiddenLimit, "/", at), func(t *testing.T) {
				t.Parallel()
				fault := fmt.Sprintf("faults=[{at: %s, action: kill, target: leader, duration: 1s}]", at)
				sweep := runSweepStarts(t, hiddenLimit, simulator.Options{TimeLimit: 28 * time.Second}, fault).Sweeps[0]
				require.Equal(t, hiddenLimit, getFinalBudget(sweep))
				require.Greater(t, sweep.BatchCount, 2)
			})
		}
	}
}

func TestLaterSweepsKeepAHiddenFloodLimitWithoutDrops(t *testing.T) {
	for _, gap := range []time.Duration{0, 5 * time.Minute} {
		options := simulator.Options{TimeLimit: 12 * time.Second, Gap: gap}
		first, all := runSweepStarts(t, 6, options), runSweepStarts(t, 6, options, "mapper.sweeps=3")
		require.Positive(t, first.Network.LinkFloodDrops)
		require.Equal(t, first.Network.FloodDrops, all.Network.FloodDrops)
		require.Equal(t, 6, getFinalBudget(all.Sweeps[2]))
	}
}

func TestUnusableHiddenFloodLimitIsRefusedWithoutDisconnects(t *testing.T) {
	for _, sweep := range runSweepStarts(t, 2, simulator.Options{}, "mapper.sweeps=4").Sweeps {
		require.Equal(t, calibrate.RefusalFloodLimit, sweep.ReasonCode)
	}
}

func TestFloodFrameIsNotRepeatedAfterItMayHaveExpired(t *testing.T) {
	for outageAt := 1500 * time.Millisecond; outageAt < 3*time.Second; outageAt += 100 * time.Millisecond {
		h := newHost(t, "network.flood_limit=6", "mapper.flood_limit=10", "network.channel_expiry=20s")
		h.dialEntries(0)
		require.NoError(t, h.runFor(outageAt))
		h.network.AdvanceTime(30 * time.Second)
		h.replaceLeader()
		require.NoError(t, h.runFor(70*time.Second))
		h.requireTrueRules(t)
	}
}

func TestBeaconIsCompletedBeforeTheFramesAfterALeaderChange(t *testing.T) {
	for seed := range 4 {
		config := parseScenario(t, fmt.Sprint("seed=", seed+2), "faults=[{at: 1s, action: kill, target: leader, duration: 1s}]",
			"network={peers: 400, links: 440, topology: {model: small_world}, delay: {slow_link_fraction: 0.3, slow_link_max: 8s}}")
		result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 30 * time.Second})
		require.NoError(t, err)
		require.Equal(t, config.Network.FloodLimit, result.Network.PeakConnectionRate)
		requireNoHarm(t, result.Network)
	}
}

func TestGapFramesFindHiddenFloodLimitsThatTheTruncationFramesMiss(t *testing.T) {
	t.Parallel()
	const hiddenLimit, runCount = 8, 24
	runCounts := map[int]int{}
	for seed := range runCount {
		config := parseScenario(t, fmt.Sprint("seed=", seed), "network.peers=40", "network.links=200", "network.unreachable_fraction=0.25",
			fmt.Sprintf("network.peer_classes=[{share: 0.1, unreachable_only: true, flood_limit: %d}]", hiddenLimit))
		result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 27 * time.Second})
		require.NoError(t, err)
		requireNoHarm(t, result.Network)
		require.Equal(t, 1, result.Network.ExemptSecondCount, "only the first frame exceeds the limit of the one such peer")
		runCounts[getFinalBudget(result.Sweeps[0])]++
	}
	require.Greater(t, runCounts[budget.MinLimit], (runCount-runCounts[hiddenLimit])/3, runCounts)
}

func TestJoinersDoNotTruncateGapFrames(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		config := parseScenario(t, fmt.Sprint("seed=", seed), "network.links=600", "network.unreachable_fraction=0.5", "network.churn.peers_per_hour=10")
		result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 32 * time.Second})
		require.NoError(t, err)
		require.Positive(t, result.Sweeps[0].BatchCount)
		require.Equal(t, config.Network.FloodLimit, getFinalBudget(result.Sweeps[0]))
	}
}
