package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

func startSweepWithSixProbers(t *testing.T) *script {
	s := startScriptedSweep(t)
	s.connectProbers(0, "p2", "p3", "p4", "p5")
	s.advanceTime(time.Second)
	return s
}

func TestMinorityOfClocksDoesNotAnchorAResumedSweep(t *testing.T) {
	s := startSweepWithSixProbers(t)
	s.wallOffset = 5 * time.Minute
	s.changeLeader()
	s.connectProbers(s.wallOffset, "p0")
	s.connectProbers(0, "p1")
	s.advanceTime(3 * time.Second)
	s.connectProbers(0, "p2", "p3", "p4", "p5")
	s.advanceTime(time.Second)
	require.Equal(t, sweepMeasuring, s.run.state)
	require.WithinDuration(t, s.now, s.readClusterTime(s.now), time.Second)
}

func TestSweepResumesWithoutTheVotesOfLostProbers(t *testing.T) {
	s := startSweepWithSixProbers(t)
	s.changeLeader()
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(11 * time.Second)
	require.Equal(t, sweepMeasuring, s.run.state)
}

func TestSweepDoesNotEndBeforeItsStartUnderASlowClock(t *testing.T) {
	s := startScriptedSweep(t)
	s.wallOffset = -8 * 24 * time.Hour
	s.changeLeader()
	s.advanceTime(timing.CapacityTimeout + time.Second)
	record := s.getLatestSweep()
	require.Equal(t, measurement.RefusalTooFewProbers, record.ReasonCode)
	require.Greater(t, record.EndedAt, record.StartedAt)
}

func (s *script) addHistory(records ...measurement.Sweep) {
	for _, record := range records {
		_, err := s.runtime.Store.CreateSweep(s.t.Context(), record)
		require.NoError(s.t, err)
	}
}
