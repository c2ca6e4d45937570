package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainedProberIsForgottenDespiteSlowCommit(t *testing.T) {
	s := newScript(t)
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(time.Second)
	s.holdsJobs = true
	s.SetProberDrained("p1", true, s.now, func(err error) { require.NoError(t, err) })
	s.advanceTime(100 * time.Millisecond)
	s.holdsJobs = false
	s.advanceTime(time.Second)
	s.changeLeader()
	s.advanceTime(time.Second)
	require.Len(t, s.GetCluster(s.now).Probers, 1)
}
