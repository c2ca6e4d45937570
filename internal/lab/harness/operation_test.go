package harness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/sweep/plan"
)

const tinyScenario = `
name: tiny
network: {peers: 24, links: 36}
mapper: {probers: 3, max_link_delay: 1500ms}
`

func TestScheduleServesEachSlotOnceAcrossLeaderKills(t *testing.T) {
	const interval = 30 * time.Second
	// A sweep with exclusive channels outlasts the interval, and the leader would never be idle.
	c := startTestCluster(t, tinyScenario+"faults: [{at: 0s, action: kill, target: leader}]",
		"--sweep-interval", interval.String(), "--exclusive-channels=false")

	interrupted := c.waitForFirstBatch()
	c.revertFault(c.applyFault())
	c.requireOutcome(interrupted.ID, measurement.OutcomePublished)

	// The leader that follows an idle one must not repeat the current slot.
	c.waitForCluster("no sweep is running", func(cluster status.Cluster) bool { return cluster.Sweep == nil })
	c.revertFault(c.applyFault())
	c.waitForFirstBatch()

	sweeps, err := c.api.ListSweeps(c.ctx)
	require.NoError(t, err)
	sweeps = sweeps[interrupted.ID-1:] // earlier ones were refused while the emulator started
	require.GreaterOrEqual(t, len(sweeps), 2)
	for index, sweep := range sweeps[1:] {
		gap := sweep.ScheduledFor.Sub(sweeps[index].ScheduledFor)
		if sweep.Outcome == measurement.OutcomeRefused { // a sweep took longer than the interval
			require.Regexp(t, fmt.Sprintf("^missed %d scheduled", gap/interval), sweep.Reason)
		} else {
			require.Equal(t, interval, gap, "sweeps: %+v", sweeps)
		}
	}
}

// On a ring of slow links, a release of the cancelled sweep can still be spreading
// after max_link_delay.
func TestSweepAfterCancellationKeepsTheBudget(t *testing.T) {
	c := startTestCluster(t, `
name: ring
network:
  peers: 150
  links: 150
  topology: {model: small_world, rewire_probability: 0}
  delay: {slow_link_fraction: 1, slow_link_max: 1s}
mapper: {probers: 3}`)
	cancelled := c.startSweep(status.SweepRequest{})
	require.Eventually(t, func() bool {
		report, err := c.processes.Emulator.GetReport(c.ctx)
		return err == nil && report.Network.MessageCount > report.Network.InjectedMessageCount
	}, testClusterTimeout, clusterPollInterval, "no peer relayed the first release")
	require.NoError(t, c.api.CancelSweep(c.ctx, cancelled))
	next := c.startSweep(status.SweepRequest{})

	require.Zero(t, c.requireOutcome(cancelled, measurement.OutcomeCancelled).Snapshot)
	require.EqualValues(t, 1, c.requireOutcome(next, measurement.OutcomePublished).Snapshot)
	require.Zero(t, c.requirePromisesKept().Network.FloodDrops)
}

func TestPeersMoveFromDrainedProberToAddedOneDuringSweep(t *testing.T) {
	c := startTestCluster(t, smallScenario)
	id := c.startSweep(status.SweepRequest{})
	c.waitForFirstBatch()
	require.NoError(t, c.api.SetProberDrained(c.ctx, "p0", true))
	require.NoError(t, c.processes.StartProber(scenario.CoordinatorRegion))

	rebalanced := c.waitForCluster("p0 has no peers and p6 owns some", func(cluster status.Cluster) bool {
		isDrained := func(p status.Prober) bool {
			return p.Name == "p0" && p.State == status.ProberDrained && p.OwnedPeers+p.WitnessedPeers == 0
		}
		isAdded := func(p status.Prober) bool { return p.Name == "p6" && p.OwnedPeers > 0 }
		return slices.ContainsFunc(cluster.Probers, isDrained) && slices.ContainsFunc(cluster.Probers, isAdded)
	})
	require.NotNil(t, rebalanced.Sweep, "the peers moved only after the sweep")
	c.requireOutcome(id, measurement.OutcomePublished)
	c.requirePromisesKept()
}

func TestRefusalLeavesLatestSnapshotReadable(t *testing.T) {
	t.Parallel()
	for reason, startSweep := range map[string]func(*testCluster) measurement.SweepID{
		"too few probers": func(c *testCluster) measurement.SweepID {
			c.applyFault()
			return c.startSweep(status.SweepRequest{})
		},
		"would exceed max_window": func(c *testCluster) measurement.SweepID {
			return c.startSweep(status.SweepRequest{Planner: plan.NameSinglePair, Budget: 3, ColdStart: true})
		},
	} {
		t.Run(reason, func(t *testing.T) {
			c := startTestCluster(t, tinyScenario+"faults: [{at: 0s, action: kill, target: prober, count: 2}]", "--max-window", "150s")
			published := c.requireOutcome(c.startSweep(status.SweepRequest{}), measurement.OutcomePublished)
			expected, err := c.api.DownloadSnapshot(c.ctx, published.Snapshot)
			require.NoError(t, err)

			refused := c.requireOutcome(startSweep(c), measurement.OutcomeRefused)
			require.Contains(t, refused.Reason, reason)
			latest, err := c.api.DownloadSnapshot(c.ctx, client.Latest)
			require.NoError(t, err)
			require.Equal(t, expected, latest)
			c.requirePromisesKept()
		})
	}
}
