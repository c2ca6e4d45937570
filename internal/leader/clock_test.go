package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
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
	s := startScriptedSweep(t, "--max-window=1m")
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

// A stall delays either the first command to each prober, or its first heartbeat.
func TestStalledExchangeDoesNotAnchorAResumedSweep(t *testing.T) {
	const stall = 44 * time.Second
	for _, reading := range []time.Duration{stall, 0} {
		s := startScriptedSweep(t)
		s.changeLeader()
		s.advanceTime(stall)
		s.connectProbers(0, "p0", "p1")
		for _, p := range s.probers {
			require.NoError(t, s.HandleReport(p, p.name, &control.Report{Heartbeat: &control.Heartbeat{
				Time: reading, CommandReceivedAt: reading, Sweep: 1, SweepStartedAt: s.run.record.StartedAt,
				ClockOrigin: s.startedAt, WallOrigins: [2]time.Time{s.startedAt, s.startedAt},
			}}, s.now))
		}
		s.Step(s.now)
		s.advanceTime(time.Second)
		require.Equal(t, sweepMeasuring, s.run.state)
		require.WithinDuration(t, s.now, s.readClusterTime(s.now), 100*time.Millisecond)
	}
}

func TestKnownBugSweepIsDatedBeforeItsPredecessorAfterAClockCorrection(t *testing.T) {
	s := newScript(t, "--max-window=1ns") // each sweep is refused at once
	var replies []*sweepReply
	for _, offset := range []time.Duration{time.Hour, 0} {
		s.wallOffset = offset
		s.connectProbers(offset, "p0", "p1")
		reply := s.requestSweep()
		s.advanceTime(timing.SettleTimeout + 2*time.Second)
		require.NotZero(t, reply.ID)
		replies = append(replies, reply)
		s.disconnectProbers()
	}
	first, second := replies[0].StartedAt, replies[1].StartedAt
	knownbug.RequireSymptom(t, "client-11", second.Before(first), "sweep 1 started at %s, and sweep 2 at %s", first, second)
}
