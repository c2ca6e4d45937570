package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenFloodFramesDoNotLowerTheBudgetOfAResumedSweep(t *testing.T) {
	t.Parallel()
	for budget := 4; budget < 10; budget++ {
		t.Run(fmt.Sprint(budget), func(t *testing.T) {
			const openFrameSize, minOpenCount = 8, 20 // more than the plain frames of the slow start
			h := newHost(t)
			h.dialEntries(0)
			for len(h.config.State.OpenFrames) < minOpenCount*openFrameSize {
				require.NoError(t, h.runFor(stepInterval))
				require.False(t, h.latest.Ready)
			}
			h.config.Sweep.Settings.Budget = budget
			h.replaceLeader()
			require.NoError(t, h.runFor(20*time.Second))
			require.Equal(t, budget, h.calibrator.GetBudget())
			require.True(t, h.latest.Ready)
		})
	}
}
