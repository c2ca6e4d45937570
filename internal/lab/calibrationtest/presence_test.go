package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
)

func TestDeadEntriesWithTheLowestIDsDoNotHideAnotherCluster(t *testing.T) {
	t.Parallel()
	for _, deadCount := range []int{31, 32, 100} {
		t.Run(fmt.Sprint(deadCount), func(t *testing.T) {
			h := newHost(t)
			h.dialEntries(0)
			for index := range deadCount {
				h.config.Roster.Apply(measurement.RosterChange{Joined: []gossip.DirectoryEntry{{ID: fmt.Sprint("!dead-", index)}}})
			}
			require.NoError(t, h.runFor(20*time.Second))
			h.config.State = calibrate.State{} // that of another cluster
			h.startSweep()
			require.NoError(t, h.runFor(5*time.Second))
			require.True(t, h.calibrator.IsNetworkOccupied())
			require.False(t, h.calibrator.CanSendMessages())
			require.NoError(t, h.runFor(80*time.Second))
			require.True(t, h.latest.Ready)
		})
	}
}
