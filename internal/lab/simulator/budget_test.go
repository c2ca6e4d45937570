package simulator

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

func TestResumedSweepKeepsTheLowestBudgetOfItsLeaders(t *testing.T) {
	t.Parallel()
	const loweredBudget = 4
	config, err := scenario.Parse([]byte("{name: budget, network: {peers: 100, links: 400}, mapper: {probers: 3, max_link_delay: 1s, reused_channels: false}}"), "")
	require.NoError(t, err)
	mapper, err := buildMapperConfig(config, Options{})
	require.NoError(t, err)
	network, err := virtual.New(config)
	require.NoError(t, err)
	cluster := StartCluster(network, *mapper, config.Network.AssignRegions(config.Mapper.Probers), rand.New(rand.NewPCG(1, 1)), slog.New(slog.DiscardHandler))
	network.AdvanceTime(startupTime)
	cluster.GetLeader().StartSweep(status.SweepRequest{}, network.GetWallTime(), func(_ measurement.Sweep, err error) { require.NoError(t, err) })
	network.AdvanceTime(10 * time.Second)

	for _, budget := range []int{loweredBudget, mapper.Settings.Budget} {
		cluster.config.Settings.Budget = budget
		cluster.failLeader(4 * time.Second)
		network.AdvanceTime(4 * time.Second)
		arrivalTimes := map[string][]time.Duration{}
		network.CheckFrame = func(peerID string, messages []gossip.Message) error {
			for range messages {
				if times := arrivalTimes[peerID]; len(times) >= loweredBudget {
					require.GreaterOrEqual(t, network.GetTime()-times[len(times)-loweredBudget], gossip.FloodWindow)
				}
				arrivalTimes[peerID] = append(arrivalTimes[peerID], network.GetTime())
			}
			return nil
		}
		network.AdvanceTime(15 * time.Second)
		require.Len(t, arrivalTimes, config.Network.Peers)
		require.Equal(t, loweredBudget, cluster.GetLeader().GetCluster(network.GetWallTime()).Budget.Limit)
	}
}
