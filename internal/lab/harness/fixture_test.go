package harness

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

const (
	testClusterTimeout  = 6 * time.Minute
	clusterPollInterval = 50 * time.Millisecond
)

// testCluster is a running cluster whose sweeps and faults a test controls step by step.
type testCluster struct {
	t          *testing.T
	ctx        context.Context
	experiment *experiment
	processes  *cluster.Cluster
	api        *client.Client
}

func startTestCluster(t *testing.T, scenarioYAML string, coordinatorFlags ...string) *testCluster {
	t.Helper()
	programs, outputPath := prepareClusterTest(t)
	parsed, err := scenario.Parse([]byte(scenarioYAML), ".", "mapper.reused_channels=false")
	require.NoError(t, err)
	e, err := newExperiment(Config{Scenario: parsed, OutputDirectory: outputPath, Console: t.Output()})
	require.NoError(t, err)
	t.Cleanup(e.Close)

	ctx, cancel := context.WithTimeout(t.Context(), testClusterTimeout)
	t.Cleanup(cancel)
	launch := cluster.Launch{Programs: programs, CoordinatorFlags: coordinatorFlags}
	processes, ctx, err := cluster.New(ctx, e.output.buildClusterConfig(parsed, launch))
	require.NoError(t, err)
	t.Cleanup(processes.Stop)
	require.NoError(t, e.startCluster(ctx, processes))

	api, err := client.New(e.endpoints.API)
	require.NoError(t, err)
	t.Cleanup(api.Close)
	return &testCluster{t: t, ctx: ctx, experiment: e, processes: processes, api: api}
}

// applyFault applies the scenario's first fault now, regardless of its trigger.
func (c *testCluster) applyFault() *cluster.Fault {
	c.t.Helper()
	fault := c.processes.NewFault(0)
	_, err := fault.Apply(c.ctx, c.experiment.session.FindLeader)
	require.NoError(c.t, err)
	return fault
}

// revertFault returns once all coordinators are ready.
func (c *testCluster) revertFault(fault *cluster.Fault) {
	c.t.Helper()
	require.NoError(c.t, fault.Revert(c.ctx))
	require.NoError(c.t, c.experiment.session.WaitForCoordinators(c.ctx))
}

func (c *testCluster) startSweep(request status.SweepRequest) measurement.SweepID {
	c.t.Helper()
	sweep, err := c.api.StartSweep(c.ctx, request)
	require.NoError(c.t, err)
	return sweep.ID
}

// waitForCluster returns the first cluster status that satisfies condition.
func (c *testCluster) waitForCluster(description string, condition func(status.Cluster) bool) status.Cluster {
	c.t.Helper()
	for {
		current, err := c.api.GetCluster(c.ctx)
		if err == nil && condition(current) {
			return current
		}
		select {
		case <-time.After(clusterPollInterval):
		case <-c.ctx.Done():
			c.t.Fatalf("wait until %s: %v; last status: %+v, last error: %v", description, context.Cause(c.ctx), current, err)
		}
	}
}

// waitForFirstBatch returns the running sweep once it has saved a batch.
func (c *testCluster) waitForFirstBatch() *status.Sweep {
	c.t.Helper()
	return c.waitForCluster("a sweep has saved a batch", func(current status.Cluster) bool {
		return current.Sweep != nil && current.Sweep.BatchCount > 0
	}).Sweep
}

// requireOutcome waits for the end of a sweep and adds it to the history.
func (c *testCluster) requireOutcome(id measurement.SweepID, expected measurement.Outcome) measurement.Sweep {
	c.t.Helper()
	sweep, err := c.api.FollowSweep(c.ctx, id, nil)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, sweep.Outcome, sweep.Reason)
	c.experiment.addSweepResult(measure.SweepResult{Record: sweep.Sweep, RequestedAt: sweep.StartedAt, EndedAt: sweep.EndedAt})
	return sweep.Sweep
}

// requirePromisesKept stops the probers, then checks the history and the recall of each map.
func (c *testCluster) requirePromisesKept() *Report {
	c.t.Helper()
	c.processes.StopRole(cluster.RoleProber)
	require.NoError(c.t, c.experiment.evaluateHistory(c.ctx))
	report := &c.experiment.report
	require.NoError(c.t, report.err)
	for _, sweep := range report.Sweeps {
		if sweep.Outcome == measurement.OutcomePublished {
			require.GreaterOrEqual(c.t, sweep.Score.Recall.Stable.GetFraction(), 0.999)
		}
	}
	return report
}
