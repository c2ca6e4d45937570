package calibrationtest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
)

func TestFractionAdvancesWhileChannelsArePrepared(t *testing.T) {
	var maxFraction float64
	runSmallNetwork(t, simulator.Options{MapperFlags: []string{"--reused-channels"}, HandleEvent: func(_ measurement.Event, sweep *simulator.Sweep) {
		if progress := sweep.Progress; progress.Phase == measurement.PhasePrepareChannels {
			require.InDelta(t, sweep.DurationSeconds/(sweep.DurationSeconds+progress.RemainingSeconds), progress.Fraction, 0.01)
			maxFraction = max(maxFraction, progress.Fraction)
		}
	}})
	require.Positive(t, maxFraction)
}

// sweep-34
func TestRemainingTimeIncludesEveryWaitBeforeTheFirstBaseline(t *testing.T) {
	var estimates []float64
	var hasBaseline bool
	runSmallNetwork(t, simulator.Options{MapperFlags: []string{"--reused-channels"}, HandleEvent: func(event measurement.Event, sweep *simulator.Sweep) {
		if hasBaseline = hasBaseline || isAlarm(event); !hasBaseline && sweep.Progress.RemainingSeconds > 0 {
			estimates = append(estimates, sweep.Progress.RemainingSeconds)
		}
	}})
	require.GreaterOrEqual(t, slices.Min(estimates), measurement.MinFillRoundCount*measurement.IgnoreDuration.Seconds())
	require.Less(t, slices.Max(estimates), (measurement.MinFillRoundCount+1)*channel.PreparationTime.Seconds())
}
