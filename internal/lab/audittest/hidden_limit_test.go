package audittest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
)

// simulateSweepStart runs document with mapperFlags, and requires that batches have followed the truncation test.
func simulateSweepStart(t *testing.T, document string, seed uint64, options simulator.Options, mapperFlags ...string) *simulator.Result {
	t.Helper()
	config, err := scenario.Parse([]byte(document), "")
	require.NoError(t, err)
	config.Seed, options.MapperFlags = seed, mapperFlags
	result, err := simulator.Run(t.Context(), config, options)
	require.NoError(t, err)
	require.Positive(t, result.Sweeps[0].BatchCount)
	return result
}

func TestShorterSecondFrameDoesNotPassAsAFullTest(t *testing.T) {
	t.Parallel()
	const document = `{mapper: {probers: 4}, network: {peers: 40, links: 200, unreachable_fraction: 0.25,
		peer_classes: [{share: 1, unreachable_only: true, flood_limit: 8}]}}`
	options := simulator.Options{TimeLimit: 200 * time.Second, HandleCluster: func(cluster *simulator.Cluster) {
		network := cluster.GetNetwork()
		network.CheckFrame = func(_ string, messages []gossip.Message) error {
			if len(messages) == network.GetCounters().FloodLimit && messages[0].Sequence == 0 { // the first truncation frame
				network.CheckFrame = nil
				cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetEverything, Duration: 65 * time.Second})
			}
			return nil
		}
	}}
	result := simulateSweepStart(t, document, 0, options, "--reused-channels=false")
	require.Equal(t, 8, getFinalBudget(result))
	require.False(t, hasNonExemptDrops(result), "%+v", result.Network)
}
