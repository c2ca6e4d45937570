package simulator

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/storage/memory"
	"gossipmap/snapshot"
)

// clusterFixture gives a test the processes of a simulation, for faults that no scenario describes.
type clusterFixture struct {
	*simulation
}

func newClusterFixture(t *testing.T, overrides ...string) *clusterFixture {
	t.Helper()
	options := Options{TimeLimit: 10 * time.Minute, MapperFlags: []string{"--reused-channels=false"}}
	return startClusterFixture(t, options, append([]string{"network={peers: 60, links: 200, churn: {links_per_hour: 0}}"}, overrides...)...)
}

func startClusterFixture(t *testing.T, options Options, overrides ...string) *clusterFixture {
	t.Helper()
	config := parseScenario(t, overrides...)
	mapperConfig, err := buildMapperConfig(config, options)
	require.NoError(t, err)
	network, err := virtual.New(config)
	require.NoError(t, err)
	regions, random := config.Network.AssignRegions(config.Mapper.Probers), rand.New(rand.NewPCG(config.Seed, 2))
	cluster := StartCluster(network, *mapperConfig, regions, random, slog.New(slog.DiscardHandler))
	network.AdvanceTime(startupTime)
	return &clusterFixture{&simulation{options: options, network: network, cluster: cluster, config: config}}
}

// requireCompleteMap runs a sweep, which must publish every link within the budget.
func (f *clusterFixture) requireCompleteMap(t *testing.T) *Sweep {
	t.Helper()
	sweep, err := f.runSweep(t.Context())
	require.NoError(t, err)
	require.NotNil(t, sweep.Snapshot, sweep.Reason)
	t.Logf("published after %.0f s", sweep.DurationSeconds)
	sweep.Score = score.Evaluate(sweep.Snapshot, f.network.BuildTruth(), score.Options{Counters: new(f.network.GetCounters()), Scenario: f.config})
	requirePassingMap(t, sweep)
	require.Equal(t, sweep.Score.Recall.Stable.Total, sweep.Score.Recall.Stable.Count)
	require.Equal(t, snapshot.GradeGood, sweep.Snapshot.Quality.Grade, sweep.Snapshot.Quality.Reasons)
	return sweep
}

func TestLateProbersDiscardThePeersOfALostSweepWithTheSameID(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t)
	_, err := f.requestSweep()
	require.NoError(t, err)
	f.network.AdvanceTime(12 * time.Second)

	const outage = 2 * time.Minute
	f.cluster.failLeader(outage)
	f.cluster.Store = memory.NewStore()
	f.cluster.EditDirectory = func(directory gossip.Directory) gossip.Directory {
		directory.Peers = slices.Concat(directory.Peers[1:], directory.Peers[:1])
		return directory
	}
	for _, late := range f.cluster.probers[:4] {
		const pause = outage + startupTime + 200*time.Millisecond
		late.suspend(scenario.Fault{Action: scenario.ActionPause, Duration: pause})
		late.clockOffset -= pause - time.Second // as in a suspended machine, so no timeout of the prober expires
	}
	f.network.AdvanceTime(outage + startupTime)
	f.requireCompleteMap(t)
}
