package calibrationtest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/protocol"
)

func TestTwoClustersBothPublish(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, 3 * time.Second, 5 * time.Second, 12 * time.Second, 64 * time.Second} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(delay, "/", seed), func(t *testing.T) {
				t.Parallel()
				runTwoClusters(t, seed, delay)
			})
		}
	}
}

func runTwoClusters(t *testing.T, seed uint64, delay time.Duration) {
	t.Helper()
	config := parseScenario(t, fmt.Sprint("seed=", seed))
	network, err := virtual.New(config)
	require.NoError(t, err)
	mapper := leader.NewConfig(new(pflag.FlagSet), protocol.Capabilities{ExpiresChannels: true})
	mapper.SweepInterval = 0
	mapper.Settings.ReusedChannels = false
	require.NoError(t, mapper.Resolve())
	var clusters [2]*simulator.Cluster
	for index := range clusters {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		clusters[index] = simulator.StartCluster(network, *mapper, config.Network.AssignRegions(config.Mapper.Probers), random, slog.New(slog.DiscardHandler))
	}
	network.AdvanceTime(2 * time.Second)
	for _, cluster := range clusters {
		cluster.GetLeader().StartSweep(status.SweepRequest{}, network.GetWallTime(), func(_ measurement.Sweep, err error) { require.NoError(t, err) })
		network.AdvanceTime(delay)
	}
	for _, cluster := range clusters {
		var record measurement.Sweep
		for record.EndedAt.IsZero() && network.GetTime() < 10*time.Minute {
			network.AdvanceTime(time.Second)
			record, err = cluster.Store.GetLatestSweep(t.Context())
			require.NoError(t, err)
		}
		require.Equal(t, measurement.OutcomePublished, record.Outcome, record.Reason)
		published, err := cluster.Store.LoadSnapshot(t.Context(), record.Snapshot)
		require.NoError(t, err)
		require.Empty(t, score.Evaluate(published, network.BuildTruth(), score.Options{Scenario: config}).ListFailures())
		t.Logf("published after %s", record.EndedAt.Sub(record.StartedAt).Round(time.Second))
	}
	require.Zero(t, network.GetCounters().FloodDrops)
}
