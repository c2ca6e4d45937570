package harness

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/history"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/archive"
)

const isolatedFollower = `[{at: 1s, action: partition, target: follower}]`

// repeatedCrashes has three crashes, because one that directly follows a rotation
// of the write-ahead log loses nothing even without fsync.
const repeatedCrashes = `
- {at_progress: 0.2, action: kill, target: everything, duration: 1s}
- {at_progress: 0.5, action: kill, target: everything, duration: 1s}
- {at_progress: 0.8, action: kill, target: all_coordinators, duration: 1s}`

func requirePublished(t *testing.T, report *Report) {
	t.Helper()
	for index, sweep := range report.Sweeps {
		require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
		require.EqualValues(t, index+1, sweep.Snapshot)
		require.GreaterOrEqual(t, sweep.Score.Recall.Stable.GetFraction(), 0.999)
	}
	for _, fault := range report.Faults {
		require.True(t, fault.Applied, fault.describeFault())
	}
}

func requireMeasuredTimeline(t *testing.T, sweep SweepReport) {
	t.Helper()
	total := sweep.Timeline.Total
	require.Greater(t, len(sweep.Timeline.Stages), 1)
	require.Positive(t, total.Batches.MedianDurationSeconds)
	require.Positive(t, min(total.Traffic.PeerBytes, total.Traffic.ControlBytes, total.Traffic.RaftBytes))
	if runtime.GOOS == "linux" {
		require.Len(t, total.Usage, 3)
		require.Positive(t, total.Usage[0].BusiestShare)
	}
}

func TestMapIsCompleteAfterFaults(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]string{
		"probers": `
- {at: 0s, action: slow, target: prober, factor: 10}
- {at: 2s, action: kill, target: prober}
- {at_progress: 0.2, action: pause, target: prober, duration: 4s}
- {at_progress: 0.3, action: clock_step, target: prober, count: 3, offset: 1h}
- {at_progress: 0.5, action: partition, target: "region:asia", duration: 4s}
- {at_progress: 0.7, action: restore_old_disk, target: prober, duration: 1s}`,
		"leader": `
- {at: 3s, action: kill, target: leader, duration: 1s}
- {at_progress: 0.3, action: clock_step, target: leader, offset: -20s}
- {at_progress: 0.4, action: partition, target: leader, duration: 4s}
- {at_progress: 0.8, action: pause, target: leader, duration: 4s}`,
		"old disk":          `[{at_progress: 0.6, action: restore_old_disk, target: leader, duration: 1s}]`,
		"empty disk":        `[{at_progress: 0.6, action: wipe_disk, target: follower, duration: 1s}]`,
		"isolated follower": isolatedFollower,
		"short partitions":  listShortPartitions(),
		"restart":           repeatedCrashes,
	} {
		t.Run(name, func(t *testing.T) {
			report, err := runCluster(t, parseSmallScenario(t, faults), cluster.Launch{})
			require.NoError(t, err)
			requirePublished(t, report)
		})
	}
}

func TestCrashAtEachPublicationStepPublishesOnce(t *testing.T) {
	t.Parallel()
	for _, crashPoint := range []string{
		archive.FailpointBeforeChunks, archive.FailpointAfterFirstChunk, archive.FailpointBeforeManifest, archive.FailpointAfterManifest,
	} {
		t.Run(crashPoint, func(t *testing.T) {
			report, err := runCluster(t, parseSmallScenario(t, "[]"), cluster.Launch{CrashPoint: crashPoint})
			require.NoError(t, err)
			requirePublished(t, report)
			requireMeasuredTimeline(t, report.Sweeps[0])
			require.EqualValues(t, 1, report.HighestSnapshotRead)
			require.Equal(t, cluster.RoleCoordinator, report.Usage[0].Role)
			require.Positive(t, report.Usage[0].RestartCount)
		})
	}
}

// The partition starts while the leader waits for the first sweep's releases to settle.
func TestSweepStartsAfterTheLeaderIsDeposedAtPublication(t *testing.T) {
	s := parseSmallScenario(t, `[{at_progress: 1, action: partition, target: leader, duration: 10s}]`)
	s.Mapper.Sweeps, s.Mapper.ExclusiveChannels = 2, false
	report, err := runCluster(t, s, cluster.Launch{})
	require.NoError(t, err)
	requirePublished(t, report)
}

// listShortPartitions returns partitions that start at different phases of a
// batch and end within a lease. The delayed writes of an owner then arrive close
// to those of the witness that replaced it.
func listShortPartitions() string {
	var faults strings.Builder
	for index := range 24 {
		fmt.Fprintf(&faults, "\n- {at: %dms, action: partition, target: prober, duration: %dms}", 2000+1100*index, 700+200*(index%5))
	}
	return faults.String()
}

func TestEachCheckerDetectsItsPlantedBug(t *testing.T) {
	t.Parallel()
	for failpoint, test := range map[string]struct {
		faults   string
		expected error
		// flags end a sweep that its bug has slowed, long after the last fault.
		flags []string
	}{
		"no-fsync":          {repeatedCrashes, history.ErrLostObservation, nil},
		"stale-read":        {isolatedFollower, history.ErrInconsistentSnapshot, nil},
		"no-credit-reserve": {listShortPartitions(), history.ErrBudgetExceeded, []string{"--max-window=90s"}},
		"one-probe":         {`[]`, history.ErrInvalidEvidence, nil},
	} {
		t.Run(failpoint, func(t *testing.T) {
			_, err := runCluster(t, parseSmallScenario(t, test.faults), cluster.Launch{Failpoints: []string{failpoint}, CoordinatorFlags: test.flags})
			require.ErrorIs(t, err, test.expected)
		})
	}
}

func TestSweepWithoutProbersIsRefusedAndBreaksNoPromise(t *testing.T) {
	launch := cluster.Launch{CoordinatorFlags: []string{"--max-window=70s"}} // the sweep waits for its probers until then
	report, err := runCluster(t, parseSmallScenario(t, `[{at: 2s, action: kill, target: prober, count: 6}]`), launch)
	require.NoError(t, err)
	require.Equal(t, measurement.OutcomeRefused, report.Sweeps[0].Outcome)
	require.Contains(t, report.Sweeps[0].Reason, "too few probers")
	require.False(t, report.MapConditionsMet)
}

func TestUnexpectedExitFailsTheRunWithItsLog(t *testing.T) {
	_, err := runCluster(t, parseSmallScenario(t, "[]"), cluster.Launch{CoordinatorFlags: []string{"--no-such-flag"}})
	require.ErrorContains(t, err, "ended unexpectedly")
	require.ErrorContains(t, err, "unknown flag: --no-such-flag")
}

// Both sweeps exceed max_window, so the run is short.
func TestSecondClusterAndBusyProcessesStartWhenDue(t *testing.T) {
	programs, outputPath := prepareClusterTest(t)
	s := parseSmallScenario(t, "[]")
	s.Mapper.Coordinators, s.Mapper.Probers = 1, 2
	report, err := Run(t.Context(), Config{
		Scenario: s, OutputDirectory: outputPath, Console: t.Output(), SecondClusterDelay: new(2 * time.Second), BusyProcessCount: 1,
	}, cluster.Launch{Programs: programs, CoordinatorFlags: []string{"--max-window=500ms"}})
	require.NoError(t, err)
	first, second := report.Sweeps[0], report.SecondCluster.Sweeps[0]
	require.EqualValues(t, 1, second.ID, "the clusters share no state")
	require.Greater(t, second.RequestedAt.Time().Sub(first.RequestedAt.Time()), time.Second)
	require.Contains(t, report.listMissedConditions(), "second cluster: sweep 1 published no map")
	require.Equal(t, cluster.RoleBusy, report.Usage[3].Role)
	require.Positive(t, report.Usage[3].TotalCPUSeconds)
}
