package leader

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/timing"
)

func startScriptedSweep(t *testing.T, arguments ...string) *script {
	s := newScript(t, arguments...)
	s.connectProbers(0, "p0", "p1")
	reply := s.requestSweep()
	s.advanceTime(time.Second)
	require.Equal(t, measurement.OutcomeRunning, reply.Outcome)
	require.Equal(t, sweepMeasuring, s.run.state)
	return s
}

func TestObservationIsAcknowledgedOnlyOnceSaved(t *testing.T) {
	for _, saveError := range []error{nil, errors.New("no quorum")} {
		s := startScriptedSweep(t)
		s.holdsJobs = true
		require.NoError(t, s.HandleReport(s.probers[0], "p0", &control.Report{Observation: &measurement.Observation{Sweep: 1, Prober: "p0"}}, s.now))
		save := s.jobs[0]
		s.jobs, s.holdsJobs = nil, false
		s.advanceTime(time.Second)
		require.False(t, s.probers[0].hasAcknowledgement())

		s.FinishJob(save, cmp.Or(saveError, save.Run(t.Context())), s.now)
		s.advanceTime(time.Second)
		require.Equal(t, saveError == nil, s.probers[0].hasAcknowledgement())
		require.Equal(t, saveError, s.Err())
	}
}

// conflictingStore has other content under the ID of each observation of p0.
type conflictingStore struct{ Store }

func (s conflictingStore) SaveObservation(ctx context.Context, observation *measurement.Observation) (measurement.ObservationID, error) {
	if observation.Prober == "p0" {
		return observation.ID() + "~2", nil
	}
	return s.Store.SaveObservation(ctx, observation)
}

func TestConflictingObservationIsNotCited(t *testing.T) {
	s := startScriptedSweep(t)
	s.runtime.Store, s.config.MinProbers = conflictingStore{s.runtime.Store}, 3 // the run keeps what it would give an executor
	s.changeLeader()
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(time.Second)
	for _, p := range s.probers {
		require.NoError(t, s.HandleReport(p, p.name, &control.Report{Observation: &measurement.Observation{Sweep: 1, Prober: p.name}}, s.now))
	}
	s.advanceTime(time.Second)
	require.True(t, s.probers[0].hasAcknowledgement())
	require.Equal(t, []*measurement.Observation{{Sweep: 1, Prober: "p1"}}, s.run.observations)
}

func TestReportsOutsideTheirSessionAreRejected(t *testing.T) {
	s := startScriptedSweep(t)
	require.ErrorIs(t, s.HandleReport(&scriptedProber{}, "p0", &control.Report{}, s.now), errSessionClosed)
	report := &control.Report{Observation: &measurement.Observation{Prober: "p1"}}
	require.ErrorContains(t, s.HandleReport(s.probers[0], "p0", report, s.now), `observation of prober "p1"`)
}

func TestHeartbeatsDoNotWaitForJobs(t *testing.T) {
	s := startScriptedSweep(t)
	s.holdsJobs = true
	s.advanceTime(10 * time.Second)
	require.NotEmpty(t, s.jobs)
	require.Equal(t, 2, s.fleet.CountWorking(s.now))
}

func TestDeposedLeaderDoesNotReportARunningSweep(t *testing.T) {
	s := startScriptedSweep(t)
	reply := s.requestSweep()
	s.advanceTime(time.Second)
	require.ErrorIs(t, reply.err, status.ErrSweepRunning)

	published := s.getLatestSweep()
	published.Outcome = measurement.OutcomePublished // by a successor
	require.NoError(t, s.runtime.Store.UpdateSweep(t.Context(), published))
	reply = s.requestSweep()
	s.advanceTime(time.Second)
	require.IsType(t, &status.NotLeaderError{}, reply.err)
}

func TestSuccessorResumesTheSweep(t *testing.T) {
	s := startScriptedSweep(t)
	s.changeLeader()
	s.advanceTime(time.Second)
	require.Equal(t, sweepAwaitingProbers, s.run.state)
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(time.Second)
	require.Equal(t, sweepMeasuring, s.run.state)
	require.Equal(t, 2, s.GetCluster(s.now).Sweep.Progress.PeerCount)
}

func TestCancellationIsSavedBeforeItsReply(t *testing.T) {
	s := startScriptedSweep(t)
	var outcome measurement.Outcome
	s.CancelSweep(1, s.now, func(bool) { outcome = s.getLatestSweep().Outcome })
	next := s.requestSweep()
	s.advanceTime(timing.SettleTimeout + time.Second)
	require.Equal(t, measurement.OutcomeCancelled, outcome)
	require.EqualValues(t, 2, next.ID)
}

func TestRefusalsHaveCodes(t *testing.T) {
	s := startScriptedSweep(t)
	s.advanceTime(timing.CapacityTimeout + time.Second)
	require.Equal(t, measurement.RefusalUnreachable, s.getLatestSweep().ReasonCode)
	s.disconnectProbers()
	reply := s.requestSweep()
	s.advanceTime(timing.StartTimeout + time.Second)
	require.Equal(t, measurement.RefusalTooFewProbers, reply.ReasonCode)
}

func TestSweepWaitsForSilentProbersUntilItsWindowEnds(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		s := startScriptedSweep(t, "--max-window=4m")
		if s.disconnectProbers(); changesLeader {
			s.changeLeader()
		}
		s.advanceTime(3 * timing.CapacityTimeout)
		require.Equal(t, measurement.OutcomeRunning, s.getLatestSweep().Outcome)
		if !changesLeader {
			require.Equal(t, "enough probers", s.GetCluster(s.now).Sweep.Progress.WaitingFor)
		}
		s.advanceTime(timing.CapacityTimeout + time.Second)
		require.Equal(t, measurement.RefusalTooFewProbers, s.getLatestSweep().ReasonCode)
	}
}

func TestPauseOfTheLeaderDoesNotCountAsAShortage(t *testing.T) {
	s := startScriptedSweep(t)
	s.now = s.now.Add(timing.CapacityTimeout + 10*time.Second)
	s.advanceTime(time.Second)
	require.Empty(t, s.getLatestSweep().ReasonCode)
	s.advanceTime(timing.CapacityTimeout)
	require.Equal(t, measurement.RefusalUnreachable, s.getLatestSweep().ReasonCode)
}

func TestLeaderKeepsVotedTimeAfterLosingItsProbers(t *testing.T) {
	s := newScript(t)
	s.wallOffset = time.Hour
	require.Equal(t, s.now.Add(time.Hour), s.readClusterTime(s.now))
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(2 * time.Second)
	s.disconnectProbers()
	refused := s.requestSweep()
	s.advanceTime(timing.StartTimeout + time.Second)
	require.WithinDuration(t, s.now, refused.StartedAt, time.Minute)
}

func TestSweepStartTimeIncludesLateVotes(t *testing.T) {
	s := newScript(t)
	s.wallOffset = time.Hour
	s.advanceTime(2 * time.Second)
	started := s.requestSweep()
	s.advanceTime(time.Second)
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(time.Second)
	require.Equal(t, measurement.OutcomeRunning, started.Outcome)
	require.WithinDuration(t, s.now, started.StartedAt, time.Minute)
}

func TestScheduleContinuesAfterClusterTimeStepsBack(t *testing.T) {
	s := newScript(t, "--sweep-interval=1s", "--max-window=1ns") // each sweep is refused at once
	for _, offset := range []time.Duration{time.Hour, 0} {
		s.wallOffset = offset
		s.connectProbers(offset, "p0", "p1")
		s.advanceTime(10 * time.Second)
		require.WithinDuration(t, s.now.Add(offset), s.getLatestSweep().ScheduledFor, time.Minute)
		s.disconnectProbers()
	}
}

func TestNewSweepReportsNoStageBeforeCalibration(t *testing.T) {
	s := newScript(t)
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	for range 200 {
		s.advanceTime(timing.LeaderTick)
		if running := s.GetCluster(s.now).Sweep; running != nil && running.Progress != nil {
			require.Equal(t, measurement.StageCalibrate, running.Progress.Stage)
			return
		}
	}
	require.Fail(t, "the sweep has reported no progress")
}
