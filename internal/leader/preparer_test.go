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

// recordingPreparer keeps the arguments of its latest calls.
type recordingPreparer struct {
	preparationErr error
	state          []byte
	keyCounts      map[uint64]int
}

func (p *recordingPreparer) PrepareSweep(ctx context.Context) (protocol.Preparation, error) {
	p.preparationErr = ctx.Err()
	return protocol.Preparation{KeyCost: 1, State: []byte("accounts")}, nil
}

func (p *recordingPreparer) FinishSweep(context.Context) error { return nil }

func (p *recordingPreparer) RecordUsage(preparation protocol.Preparation, keyCounts map[uint64]int) error {
	p.state, p.keyCounts = preparation.State, keyCounts
	return nil
}

// failingCleanupPreparer leaves the usage of each sweep to the next one.
type failingCleanupPreparer struct{ *recordingPreparer }

func (failingCleanupPreparer) FinishSweep(context.Context) error { return errors.New("no block") }

func startPreparedSweep(t *testing.T, arguments ...string) (*script, *recordingPreparer) {
	s, preparer := newScript(t, arguments...), new(recordingPreparer)
	s.config.Preparer = preparer
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	return s, preparer
}

func TestPreparationEndsWithTheWindow(t *testing.T) {
	s, preparer := startPreparedSweep(t, "--max-window=40s", "--reused-channels=false")
	s.holdsJobs = true
	for s.advanceTime(time.Second); s.run == nil || s.run.state != sweepLoading; s.advanceTime(time.Second) {
		require.NotEmpty(t, s.jobs)
		job := s.jobs[0]
		s.jobs = s.jobs[1:]
		s.FinishJob(job, job.Run(t.Context()), s.now)
	}
	s.advanceTime(41 * time.Second)
	require.Equal(t, sweepEnding, s.run.state)

	s.holdsJobs = false
	s.advanceTime(time.Second)
	require.Equal(t, measurement.RefusalWindow, s.getLatestSweep().ReasonCode)
	require.ErrorIs(t, preparer.preparationErr, context.Canceled)
	saved, err := s.runtime.Store.LoadState(t.Context())
	require.NoError(t, err)
	require.NotContains(t, saved, state.PreparationKey)
}

func TestSuccessorRecordsUsageOfLatestSweep(t *testing.T) {
	s, _ := startPreparedSweep(t)
	s.advanceTime(time.Second)
	ended, keyCounts := s.getLatestSweep(), map[uint64]int{7: 3}
	ended.Outcome = measurement.OutcomeRefused
	require.NoError(t, s.runtime.Store.UpdateSweep(t.Context(), ended))
	changes, err := state.Changes{state.SweepKey: map[string]any{"Sweep": ended.ID, "KeyCounts": keyCounts}}.TakeEncoded()
	require.NoError(t, err)
	require.NoError(t, s.runtime.Store.SaveState(t.Context(), changes))

	successor := new(recordingPreparer)
	s.config.Preparer = failingCleanupPreparer{successor}
	s.changeLeader()
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	s.advanceTime(time.Second)
	require.Equal(t, &recordingPreparer{state: []byte("accounts"), keyCounts: keyCounts}, successor)
}

func TestResumedSweepIsRefusedIfPreparerWasAddedOrRemoved(t *testing.T) {
	for _, preparers := range [][2]protocol.Preparer{{nil, new(recordingPreparer)}, {new(recordingPreparer), nil}} {
		s := newScript(t)
		s.config.Preparer = preparers[0]
		s.connectProbers(0, "p0", "p1")
		s.requestSweep()
		s.advanceTime(2 * time.Second)
		s.config.Preparer = preparers[1]
		s.changeLeader()
		s.connectProbers(0, "p0", "p1")
		s.advanceTime(2 * time.Second)
		require.Equal(t, measurement.RefusalPreparation, s.getLatestSweep().ReasonCode)
	}
}

// guardingPreparer has a cost limit, and fails its checks with checkErr.
type guardingPreparer struct {
	recordingPreparer
	costLimit uint64
	checkErr  error
	outageErr error
}

func (p *guardingPreparer) ResumeSweep(saved protocol.Preparation) (protocol.Preparation, error) {
	saved.CostLimit = p.costLimit
	return saved, nil
}

func (p *guardingPreparer) CheckSweep(context.Context) error { return p.checkErr }

func (p *guardingPreparer) CheckOutage(context.Context, time.Time) error { return p.outageErr }

func TestFailedOutageCheckRefusesResumedSweep(t *testing.T) {
	s := resumeChargedSweep(t, 21, &guardingPreparer{outageErr: errors.New("another cluster has started")})
	require.Equal(t, "another cluster has started", s.getLatestSweep().Reason)
	require.EqualValues(t, 21, s.getLatestSweep().Cost)
}

// resumeChargedSweep returns a leader without probers that resumes a sweep with cost.
func resumeChargedSweep(t *testing.T, cost int, successor protocol.Preparer) *script {
	s, _ := startPreparedSweep(t)
	s.advanceTime(2 * time.Second)
	changes, err := state.Changes{state.SweepKey: map[string]any{"Sweep": s.getLatestSweep().ID, "Cost": cost, "KeyCounts": map[uint64]int{7: cost}}}.TakeEncoded()
	require.NoError(t, err)
	require.NoError(t, s.runtime.Store.SaveState(t.Context(), changes))
	s.config.Preparer = successor
	s.changeLeader()
	s.advanceTime(2 * time.Second)
	return s
}

func TestResumedSweepTakesCostLimitOfLeader(t *testing.T) {
	s := resumeChargedSweep(t, 21, &guardingPreparer{costLimit: 30})
	require.EqualValues(t, 30, s.run.executorConfig.Preparation.CostLimit)
}

func TestResumedSweepWithoutProbersRecordsWholeCost(t *testing.T) {
	s := resumeChargedSweep(t, 21, new(recordingPreparer))
	s.now = s.now.Add(s.config.Settings.MaxWindow)
	s.advanceTime(2 * time.Minute)
	require.Equal(t, measurement.RefusalTooFewProbers, s.getLatestSweep().ReasonCode)
	require.EqualValues(t, 21, s.getLatestSweep().Cost)
}

func TestFinishedSweepLeavesNoUsage(t *testing.T) {
	preparer := new(recordingPreparer)
	s := resumeChargedSweep(t, 3, preparer)
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(2 * time.Minute)
	require.Equal(t, measurement.RefusalUnreachable, s.getLatestSweep().ReasonCode)
	require.Equal(t, map[uint64]int{7: 3}, preparer.keyCounts)

	s.changeLeader()
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	s.advanceTime(time.Second)
	require.Equal(t, new(recordingPreparer), preparer)
}

func TestFailedProtocolCheckRefusesRunningSweep(t *testing.T) {
	s, guard := newScript(t), new(guardingPreparer)
	s.config.Preparer = guard
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	s.advanceTime(10 * time.Second)
	require.True(t, s.run.isRunning())
	guard.checkErr = errors.New("the base fee is too low")
	s.advanceTime(2 * sweepCheckInterval)
	require.Equal(t, guard.checkErr.Error(), s.getLatestSweep().Reason)
}
