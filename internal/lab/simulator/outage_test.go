package simulator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// outageWait is one wait under the rules of newOutageFixture.
const outageWait = 300 * time.Second

// newOutageFixture has channel pairs, non-expiring hidden relays, and a wait of outageWait.
func newOutageFixture(t *testing.T, faults string) *clusterFixture {
	t.Helper()
	f := startClusterFixture(t, Options{TimeLimit: time.Hour},
		"network={peers: 30, links: 100, unreachable_fraction: 0.1, ignore_duration: 3m, churn: {links_per_hour: 0}}", "mapper.probers=4",
		"network.peer_classes=[{share: 0.5, unreachable_only: true, channel_expiry: 0s}]", "mapper.max_link_delay=1s", "mapper.reused_channels=true",
		"faults=["+faults+"]",
	)
	f.faults = f.config.Faults
	return f
}

// countWaits returns the number of times that sweep has waited for channel pairs.
func countWaits(sweep *Sweep) (count int) {
	var filledAt time.Time
	for _, event := range sweep.Events {
		if event.Result == nil || event.Result.Batch.Channel.Pair == nil {
			continue
		}
		if at := event.Result.Batch.Channel.Pair.FilledAt; at.Sub(filledAt) > outageWait/2 {
			count, filledAt = count+1, at
		}
	}
	return count
}

var baselineSeconds = struct {
	sync.Once
	value float64
}{}

// requireCost fails if sweep took over cost longer than that of a newOutageFixture without faults.
func requireCost(t *testing.T, sweep *Sweep, cost time.Duration) {
	t.Helper()
	baselineSeconds.Do(func() { baselineSeconds.value = newOutageFixture(t, "").requireCompleteMap(t).DurationSeconds })
	require.Less(t, sweep.DurationSeconds, baselineSeconds.value+cost.Seconds())
}

func TestOutageOfTheCoordinatorsCostsItsOwnLength(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		start        string
		outage, cost time.Duration
	}{
		{"at_stage: fill, at: 4s", 50 * time.Second, 110 * time.Second},
		{"at_stage: wait, at: 10s", 70 * time.Second, 20 * time.Second},
		{"at_stage: wait", 10 * time.Minute, 20 * time.Minute}, // it delays the seeds
		{"at_stage: control", 70 * time.Second, 140 * time.Second},
		{"at_stage: prove", 3 * time.Minute, 4 * time.Minute},
		{"at_stage: prove, at: 30s", 70 * time.Second, 130 * time.Second},
	} {
		t.Run(test.start, func(t *testing.T) {
			t.Parallel()
			f := newOutageFixture(t, fmt.Sprintf("{%s, action: kill, target: all_coordinators, duration: %s}", test.start, test.outage))
			sweep := f.requireCompleteMap(t)
			require.Empty(t, f.faults)
			require.Equal(t, 1, countWaits(sweep))
			requireCost(t, sweep, test.cost)
		})
	}
}

func TestRepeatedOutagesOfTheCoordinatorsCostNoFurtherWait(t *testing.T) {
	t.Parallel()
	const outage = ", action: kill, target: all_coordinators, duration: 65s}"
	f := newOutageFixture(t, "{at_stage: discover"+outage+", {at_stage: discover, at: 75s"+outage+", {at_stage: control"+outage+", {at_stage: prove"+outage)
	requireCost(t, f.requireCompleteMap(t), 5*65*time.Second)
	require.Empty(t, f.faults)
}

func TestOutageOfAllProbersCostsItsLengthAndOneWait(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"at_stage: flood-test, action: kill", "at_stage: wait, action: partition", "at_stage: prove, action: kill"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			sweep := newOutageFixture(t, "{"+fault+", target: prober, count: 4, duration: 90s}").requireCompleteMap(t)
			requireCost(t, sweep, 90*time.Second+outageWait+time.Minute) // the fills and the passes are repeated too
		})
	}
}

func TestProberThatFailsWithoutALeaderCostsAWaitAndNoLink(t *testing.T) {
	t.Parallel()
	f := newOutageFixture(t, "{at_stage: wait, action: kill, target: all_coordinators, duration: 90s}, {at_stage: wait, at: 5s, action: kill, target: prober}")
	requireCost(t, f.requireCompleteMap(t), 90*time.Second+outageWait)
}

// startWait returns a fixture whose sweep has just started its wait.
func startWait(t *testing.T) *clusterFixture {
	t.Helper()
	f := newOutageFixture(t, "")
	_, err := f.requestSweep()
	require.NoError(t, err)
	for f.getStage() != measurement.StageWait {
		f.network.AdvanceTime(time.Second)
	}
	return f
}

func (f *clusterFixture) getStage() measurement.Stage {
	if sweep := f.cluster.GetLeader().GetCluster(f.network.GetWallTime()).Sweep; sweep != nil && sweep.Progress != nil {
		return sweep.Progress.Stage
	}
	return ""
}

// countMessages returns the marked messages that p sends in the next duration.
func (f *clusterFixture) countMessages(p *proberProcess, duration time.Duration) int {
	earlierCount := p.core.Statistics.MessageCount
	f.network.AdvanceTime(duration)
	return p.core.Statistics.MessageCount - earlierCount
}

// cutControlPath keeps p from the current leader, but not from its peers.
func cutControlPath(p *proberProcess) {
	p.session.delay, p.session.remote.delay, p.nextDialAt = 24*time.Hour, 24*time.Hour, math.MaxInt64
}

func (f *clusterFixture) requireBudget(t *testing.T) {
	t.Helper()
	counters := f.network.GetCounters()
	require.Zero(t, counters.FloodDrops+counters.PeakConnectionExcess+counters.PeakInjectionExcess, "%+v", counters)
}

func TestStandingGrantEndsAtItsDeadline(t *testing.T) {
	t.Parallel()
	f := startWait(t)
	p := f.cluster.probers[0]
	f.cluster.failLeader(time.Hour)
	f.network.AdvanceTime(timing.StandingDuration - time.Minute)
	require.NotZero(t, f.countMessages(p, time.Minute))
	require.Zero(t, f.countMessages(p, time.Minute))
	require.Zero(t, p.core.Statistics.ConnectionCount)
	f.requireBudget(t)
}

func TestLeaderFencesAProberThatItCannotReach(t *testing.T) {
	t.Parallel()
	f := startWait(t)
	p := f.cluster.probers[0]
	cutControlPath(p)
	f.network.AdvanceTime(timing.Lease)
	require.Zero(t, f.countMessages(p, 2*time.Minute))
	require.Zero(t, p.core.Statistics.ConnectionCount)
}

func TestCancelledSweepLeavesNoStandingGrant(t *testing.T) {
	t.Parallel()
	f := startWait(t)
	f.cluster.GetLeader().CancelSweep(1, f.network.GetWallTime(), func(bool) {})
	f.network.AdvanceTime(500 * time.Millisecond)
	f.cluster.failLeader(time.Minute)
	f.network.AdvanceTime(timing.Lease)
	require.Zero(t, f.countMessages(f.cluster.probers[0], time.Minute))
	f.cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetEverything, Duration: time.Second})
	f.network.AdvanceTime(time.Minute)
	sweep := f.requireCompleteMap(t)
	require.False(t, slices.ContainsFunc(sweep.Events, func(event measurement.Event) bool {
		return event.Stage != nil && event.Stage.Stage == measurement.StageBackOff
	}))
}

func TestSweepWaitsOutAStandingGrantOfAnEarlierSweep(t *testing.T) {
	t.Parallel()
	f := startWait(t)
	f.cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetProber, Count: 4, Duration: 20 * time.Second})
	f.cluster.GetLeader().CancelSweep(1, f.network.GetWallTime(), func(bool) {})
	f.network.AdvanceTime(30 * time.Second)
	_, err := f.requestSweep()
	require.NoError(t, err)
	require.Zero(t, f.countMessages(f.cluster.probers[0], timing.StandingDuration-time.Minute))
	require.Equal(t, measurement.StageBackOff, f.getStage())
	require.NotZero(t, f.countMessages(f.cluster.probers[0], 2*time.Minute))
}

// runChurnSweep returns a sweep of a network whose peers come and go, and whose links have many triangles.
func runChurnSweep(t *testing.T, seed, peerCount, proberCount int, faults string) *Sweep {
	t.Helper()
	t.Parallel()
	sweep := runScenario(t, Options{}, fmt.Sprint("seed=", seed), fmt.Sprint("mapper.probers=", proberCount), "mapper.reused_channels=true", "mapper.max_link_delay=1s",
		fmt.Sprintf("network={peers: %d, links: %d, unreachable_fraction: 0.15, ignore_duration: 2m}", peerCount, 4*peerCount),
		"network.churn={links_per_hour: 0.2, peers_per_hour: 0.2}", "faults=["+faults+"]").Sweeps[0]
	require.NotNil(t, sweep.Snapshot, sweep.Reason)
	require.Empty(t, sweep.Score.ListBrokenPromises())
	return sweep
}

func TestFaultsNearTheInstantCostNoStableLink(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		seed, peerCount, proberCount int
		fault                        string
	}{
		"a peer leaves before the control pass": {219, 50, 6, ""},
		"two peers leave after the instant":     {157, 80, 12, ""},
		"most probers are cut off":              {2, 50, 12, "{at_stage: refresh, at: 3s, action: partition, target: prober, count: 9}"},
	} {
		t.Run(name, func(t *testing.T) {
			stable := runChurnSweep(t, test.seed, test.peerCount, test.proberCount, test.fault).Score.Recall.Stable
			require.Equal(t, stable.Total, stable.Count)
		})
	}
}

func TestPeersThatAreRedialedBeforeTheInstantKeepTheirLinks(t *testing.T) {
	t.Parallel()
	f := newOutageFixture(t, "")
	var firewalls []*firewall
	for _, p := range f.cluster.probers {
		firewalls = append(firewalls, installFirewall(p))
		firewalls[len(firewalls)-1].isFiltered = isInFilteredThird
	}
	f.options.HandleEvent = func(event measurement.Event, _ *Sweep) {
		if event.Result == nil || event.Result.Batch.Channel.Pair == nil {
			return
		}
		for _, w := range firewalls {
			w.setMode(firewallOpen)
		}
		firewalls = nil
	}
	require.Equal(t, 1, countWaits(f.requireCompleteMap(t)))
}

func TestAnotherClusterWaitsWhileProbersRenewWithoutALeader(t *testing.T) {
	t.Parallel()
	f := startWait(t)
	f.cluster.failLeader(time.Hour)
	f.network.AdvanceTime(2 * time.Minute)
	f.cluster = StartCluster(f.network, f.cluster.config, f.config.Network.AssignRegions(2), rand.New(rand.NewPCG(2, 2)), f.cluster.logger)
	f.network.AdvanceTime(startupTime)
	_, err := f.requestSweep()
	require.NoError(t, err)
	require.Zero(t, f.countMessages(f.cluster.probers[0], 2*time.Minute))
	require.Equal(t, measurement.StageBackOff, f.getStage())
}

func TestStandingGrantOmitsAPeerThatHasOptedOut(t *testing.T) {
	t.Parallel()
	f := startWait(t)
	f.cluster.EditDirectory = func(directory gossip.Directory) gossip.Directory {
		directory.OptedOut, directory.Peers = directory.Peers[:1], directory.Peers[1:]
		return directory
	}
	f.cluster.BlockPeerID("none") // the directory then counts as changed
	f.network.AdvanceTime(10 * time.Second)
	f.cluster.failLeader(time.Hour)
	f.network.AdvanceTime(timing.Lease)
	receivers := map[string]bool{}
	for _, p := range f.cluster.probers {
		p.resetsConnection = func(peerID string, request protocol.Request) bool {
			receivers[peerID] = receivers[peerID] || len(request.Messages) > 0
			return false
		}
	}
	f.network.AdvanceTime(time.Minute)
	for index, entry := range f.network.GetDirectory().Peers {
		require.Equal(t, index > 0, receivers[entry.ID], index)
	}
}
