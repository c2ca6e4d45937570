package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
	"gossipmap/internal/timing"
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

func TestRestoredClusterWaitsOutTheStandingGrants(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	h.dialEntries(0)
	h.config.Sweep.Settings.ReusedChannels, h.config.IsRestored, h.config.PredecessorStoppedAt = true, true, h.network.GetWallTime()
	h.startSweep()
	require.NoError(t, h.runFor(timing.StandingLifetime+timing.CreditReturn))
	require.Zero(t, h.network.GetCounters().InjectedMessageCount)
	require.NoError(t, h.runFor(2*time.Minute))
	require.True(t, h.latest.Ready)
}
