package calibrationtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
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
