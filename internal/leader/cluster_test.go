package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScheduleIsPendingUntilProbersConnect(t *testing.T) {
	s := newScript(t)
	s.config.SweepInterval, s.config.MinProbers = time.Hour, 3
	s.changeLeader()
	s.advanceTime(2 * time.Second)
	cluster := s.GetCluster(s.now)
	require.True(t, cluster.SchedulePending)
	require.Equal(t, 3, cluster.MinProberCount)

	s.connectProbers(0, "p0", "p1", "p2")
	s.advanceTime(2 * time.Second)
	cluster = s.GetCluster(s.now)
	require.False(t, cluster.SchedulePending)
	require.NotZero(t, cluster.NextSweepAt)
}
