package leader

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

func (s *script) loadFinishedSweep() (id measurement.SweepID) {
	saved, err := s.runtime.Store.LoadState(s.t.Context())
	require.NoError(s.t, errors.Join(err, state.DecodeValue(saved, state.FinishedSweepKey, &id)))
	return id
}

func TestPausedLeaderChecksOutage(t *testing.T) {
	s, guard := newScript(t), new(guardingPreparer)
	s.config.Preparer = guard
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	s.advanceTime(5 * time.Second)
	s.now = s.now.Add(48 * time.Second)
	s.advanceTime(time.Second)
	guard.outageErr = errors.New("another cluster has started")
	s.advanceTime(5 * time.Second)
	require.True(t, s.run.isRunning())

	s.now = s.now.Add(48 * time.Second)
	s.advanceTime(time.Second)
	require.Equal(t, guard.outageErr.Error(), s.getLatestSweep().Reason)
}

func TestResumedSweepRecordsItsUsage(t *testing.T) {
	guard := new(guardingPreparer)
	require.True(t, resumeChargedSweep(t, 3, guard).run.isRunning())
	require.Equal(t, map[uint64]int{7: 3}, guard.keyCounts)
}

func TestResumedSweepReportsSavedCost(t *testing.T) {
	s := resumeChargedSweep(t, 21, new(recordingPreparer))
	require.EqualValues(t, 21, s.GetCluster(s.now).Sweep.Cost)
}

type chargingPreparer struct{ recordingPreparer }

func (*chargingPreparer) PrepareSweep(context.Context) (protocol.Preparation, error) {
	return protocol.Preparation{KeyCost: 1, InitialCost: 7}, nil
}

func TestStoredRecordHasReportedCost(t *testing.T) {
	s, _ := startPreparedSweep(t)
	s.config.Preparer = new(chargingPreparer)
	s.advanceTime(5 * time.Second)
	require.EqualValues(t, 7, s.GetCluster(s.now).Sweep.Cost)
	require.EqualValues(t, 7, s.getLatestSweep().Cost)
}

func TestSuccessorRepeatsUnfinishedCleanup(t *testing.T) {
	s := resumeChargedSweep(t, 3, new(recordingPreparer))
	ended := s.getLatestSweep()
	ended.Outcome = measurement.OutcomeRefused
	require.NoError(t, s.runtime.Store.UpdateSweep(t.Context(), ended))
	for _, expected := range []map[uint64]int{{7: 3}, nil} {
		successor := new(recordingPreparer)
		s.config.Preparer = successor
		s.changeLeader()
		s.advanceTime(time.Second)
		require.Equal(t, ended.ID, s.loadFinishedSweep())
		require.Equal(t, expected, successor.keyCounts)
	}
}

func TestResumedSweepWithoutExecutorIsCleanedUp(t *testing.T) {
	s := resumeChargedSweep(t, 3, new(recordingPreparer))
	s.now = s.now.Add(s.config.Settings.MaxWindow)
	s.advanceTime(2 * time.Minute)
	require.Equal(t, measurement.RefusalTooFewProbers, s.getLatestSweep().ReasonCode)
	require.Equal(t, s.getLatestSweep().ID, s.loadFinishedSweep())
}
