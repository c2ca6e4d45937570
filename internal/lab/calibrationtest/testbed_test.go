package calibrationtest

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/protocol"
	"gossipmap/snapshot"
)

// testbed is a virtual network on which a test starts clusters and sweeps itself.
type testbed struct {
	*virtual.Network
	t            *testing.T
	config       *scenario.Scenario
	clusterCount uint64
}

func newTestbed(t *testing.T, overrides ...string) *testbed {
	t.Helper()
	config := parseScenario(t, overrides...)
	network, err := virtual.New(config)
	require.NoError(t, err)
	return &testbed{Network: network, t: t, config: config}
}

func (b *testbed) advanceUntil(condition func() bool) {
	b.t.Helper()
	for deadline := b.GetTime() + 20*time.Minute; !condition(); b.AdvanceTime(100 * time.Millisecond) {
		require.Less(b.t, b.GetTime(), deadline)
	}
}

type testCluster struct {
	*simulator.Cluster
	*testbed
}

// startCluster omits the wait for reused channels, unless flags require them.
func (b *testbed) startCluster(flags ...string) testCluster {
	b.t.Helper()
	flagSet, logger := new(pflag.FlagSet), slog.New(slog.DiscardHandler)
	mapper := leader.NewConfig(flagSet, protocol.Capabilities{ExpiresChannels: true})
	require.NoError(b.t, flagSet.Parse(append([]string{"--sweep-interval=0", "--reused-channels=false"}, flags...)))
	require.NoError(b.t, mapper.Resolve())
	if *logsLeader {
		logger = slog.New(slog.NewTextHandler(b.t.Output(), nil))
	}
	b.clusterCount++
	random := rand.New(rand.NewPCG(b.config.Seed, b.clusterCount))
	cluster := simulator.StartCluster(b.Network, *mapper, b.config.Network.AssignRegions(b.config.Mapper.Probers), random, logger)
	b.AdvanceTime(2 * time.Second)
	return testCluster{cluster, b}
}

func (c testCluster) startSweep(request status.SweepRequest) {
	c.t.Helper()
	hasStarted := false
	c.BeginSweep()
	c.GetLeader().StartSweep(request, c.GetWallTime(), func(_ measurement.Sweep, err error) {
		require.NoError(c.t, err)
		hasStarted = true
	})
	c.advanceUntil(func() bool { return hasStarted })
}

func (c testCluster) getSweep() measurement.Sweep {
	c.t.Helper()
	record, err := c.Store.GetLatestSweep(c.t.Context())
	require.NoError(c.t, err)
	return record
}

// awaitBatches returns the status once the running sweep has saved batchCount results.
func (c testCluster) awaitBatches(batchCount int) (current status.Cluster) {
	c.t.Helper()
	c.advanceUntil(func() bool {
		require.Equal(c.t, measurement.OutcomeRunning, c.getSweep().Outcome, c.getSweep().Reason)
		current = c.GetLeader().GetCluster(c.GetWallTime())
		return current.Sweep != nil && current.Sweep.BatchCount >= batchCount
	})
	return current
}

func (c testCluster) awaitOutcome() measurement.Sweep {
	c.t.Helper()
	c.advanceUntil(func() bool { return c.getSweep().Outcome != measurement.OutcomeRunning })
	record := c.getSweep()
	c.t.Logf("%s after %s", record.Outcome, record.EndedAt.Sub(record.StartedAt).Round(time.Second))
	return record
}

// awaitSnapshot requires a map without a false link or a false absence.
func (c testCluster) awaitSnapshot() *snapshot.Snapshot {
	c.t.Helper()
	record := c.awaitOutcome()
	require.Equal(c.t, measurement.OutcomePublished, record.Outcome, record.Reason)
	published, err := c.Store.LoadSnapshot(c.t.Context(), record.Snapshot)
	require.NoError(c.t, err)
	report := score.Evaluate(published, c.BuildTruth(), score.Options{Scenario: c.config})
	require.Zero(c.t, report.FalseLinks.Count+report.FalseAbsences.Count)
	return published
}
