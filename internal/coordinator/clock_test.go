package coordinator

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/status"
	"gossipmap/internal/storage/replica/replicatest"
)

const (
	clockOffset = time.Hour
	// clockTolerance separates the correct clock from the one with clockOffset.
	clockTolerance = clockOffset / 2
)

// startLeaderWithClockOffset returns a leader that, without probers, estimates a time
// that is clockOffset ahead.
func startLeaderWithClockOffset(t *testing.T) (*testCoordinator, *leader) {
	c := startCoordinator(t, newConfig(t), replicatest.NewCluster(t, 1).Start().Members[0])
	c.awaitWorkingProbers(t, 0)
	l, err := c.getLeader()
	require.NoError(t, err)
	c.runLocked(func(time.Time) { c.processStart.Cluster = c.processStart.Cluster.Add(clockOffset) })
	require.WithinDuration(t, time.Now().Add(clockOffset), l.readClusterTime(), clockTolerance)
	return c, l
}

func startTwoProbers(t *testing.T, c *testCoordinator) (stop func()) {
	stopFirst, stopSecond := startProber(t, newProberConfig(t, "p0", c)), startProber(t, newProberConfig(t, "p1", c))
	return func() {
		stopFirst()
		stopSecond()
	}
}

func TestLeaderKeepsVotedTimeAfterLosingItsProbers(t *testing.T) {
	t.Parallel()
	c, l := startLeaderWithClockOffset(t)
	stopProbers := startTwoProbers(t, c)
	replicatest.WaitUntil(t, "the probers outvote the leader", func() bool { return time.Until(l.readClusterTime()) < clockTolerance })
	stopProbers()
	c.awaitWorkingProbers(t, 0)

	refused, err := c.StartSweep(t.Context(), status.SweepRequest{})
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), refused.StartedAt, clockTolerance)
}

func TestSweepStartTimeIncludesLateVotes(t *testing.T) {
	t.Parallel()
	c, l := startLeaderWithClockOffset(t)
	replicatest.WaitUntil(t, "registrationTime has passed", func() bool { return time.Since(l.startedAt) > registrationTime })
	var started measurement.Sweep
	var request errgroup.Group
	request.Go(func() (err error) {
		started, err = c.StartSweep(t.Context(), status.SweepRequest{})
		return err
	})
	replicatest.WaitUntil(t, "the request has reached the leader", func() bool {
		if !l.controlMutex.TryLock() {
			return true
		}
		defer l.controlMutex.Unlock()
		return l.isSweepRunning()
	})
	startTwoProbers(t, c)

	require.NoError(t, request.Wait())
	require.Equal(t, measurement.OutcomeRunning, started.Outcome)
	require.WithinDuration(t, time.Now(), started.StartedAt, clockTolerance)
}

func TestScheduleContinuesAfterClusterTimeStepsBack(t *testing.T) {
	offsetFile := filepath.Join(t.TempDir(), "offset")
	require.NoError(t, os.WriteFile(offsetFile, []byte(clockOffset.String()), 0o600))
	t.Setenv("GOSSIPMAP_CLOCK_OFFSET_FILE", offsetFile)
	config := newConfig(t)
	config.SweepInterval, config.Settings.MaxWindow = time.Second, time.Nanosecond // each sweep is refused at once
	c := startCoordinator(t, config, replicatest.NewCluster(t, 1).Start().Members[0])
	awaitSlotNear := func(offset time.Duration) {
		replicatest.WaitUntil(t, "a slot is served at clock offset "+offset.String(), func() bool {
			sweeps, err := c.archive.ListSweeps(t.Context())
			return err == nil && slices.ContainsFunc(sweeps, func(s measurement.Sweep) bool {
				return (time.Until(s.ScheduledFor) - offset).Abs() < clockTolerance
			})
		})
	}
	stopProbers := startTwoProbers(t, c)
	awaitSlotNear(clockOffset)

	stopProbers()
	require.NoError(t, os.Remove(offsetFile))
	startTwoProbers(t, c)
	awaitSlotNear(0)
}
