package audittest

import (
	"fmt"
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

// describeRareLimit returns a scenario in which one of 10 hidden peers has hiddenLimit.
func describeRareLimit(hiddenLimit int) string {
	return fmt.Sprintf(`{mapper: {probers: 4, max_link_delay: 1s}, network: {peers: 40, links: 200, unreachable_fraction: 0.25,
		peer_classes: [{share: 0.1, unreachable_only: true, flood_limit: %d}]}}`, hiddenLimit)
}

func TestExtendedTestMeasuresARareHiddenFloodLimit(t *testing.T) {
	t.Parallel()
	const hiddenLimit = 8
	for _, seed := range []uint64{0, 3, 19, 20, 26} { // two truncation frames alone miss the peer
		result := simulateSweepStart(t, describeRareLimit(hiddenLimit), seed, simulator.Options{TimeLimit: 100 * time.Second})
		require.Equal(t, hiddenLimit, getFinalBudget(result), "seed %d", seed)
		require.False(t, hasNonExemptDrops(result), "seed %d has %+v", seed, result.Network)
	}
}

func TestExtendedTestContinuesAfterALeaderChange(t *testing.T) {
	t.Parallel()
	const hiddenLimit = 8
	for killDelay := 5 * time.Second; killDelay < 8*time.Second; killDelay += 400 * time.Millisecond {
		options := simulator.Options{TimeLimit: 120 * time.Second, HandleCluster: func(cluster *simulator.Cluster) {
			cluster.ScheduleAfter(killDelay, func() {
				cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetLeader})
			})
		}}
		result := simulateSweepStart(t, describeRareLimit(hiddenLimit), 0, options)
		require.LessOrEqual(t, getFinalBudget(result), hiddenLimit, "leader killed after %v", killDelay)
		require.False(t, hasNonExemptDrops(result), "leader killed after %v: %+v", killDelay, result.Network)
	}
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
