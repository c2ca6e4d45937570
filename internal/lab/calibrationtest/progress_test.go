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

func TestRemainingTimeIncludesTheWaitBeforeTheFills(t *testing.T) {
	var estimates []float64
	var hasStartedFills bool
	runSmallNetwork(t, simulator.Options{MapperFlags: []string{"--reused-channels"}, HandleEvent: func(event measurement.Event, sweep *simulator.Sweep) {
		if hasStartedFills = hasStartedFills || isStage(measurement.StageFill)(event); !hasStartedFills && sweep.Progress.RemainingSeconds > 0 {
			estimates = append(estimates, sweep.Progress.RemainingSeconds)
		}
	}})
	require.NotEmpty(t, estimates)
	require.GreaterOrEqual(t, slices.Min(estimates), measurement.UsualIgnoreDuration.Seconds())
	require.Less(t, slices.Max(estimates), 1.5*channel.PreparationTime.Seconds())
}
