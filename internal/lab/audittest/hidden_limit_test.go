package audittest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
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

const twoHiddenLimitClasses = `peer_classes: [{share: 0.5, unreachable_only: true, flood_limit: 8}, {share: 0.5, unreachable_only: true, flood_limit: 4}]`

// The peer of limit 8 splits a frame, and the peer of limit 4 drops messages from both parts.
func TestTruncationFramesCloseNoLink(t *testing.T) {
	t.Parallel()
	const document = `{mapper: {probers: 3}, network: {peers: 16, links: 40, unreachable_fraction: 0.125,
		delay: {slow_link_fraction: 0.6, slow_link_max: 900ms}, ` + twoHiddenLimitClasses + `}}`
	for _, flag := range []string{"--reused-channels=true", "--reused-channels=false"} {
		for _, seed := range []uint64{27, 46, 49, 60} {
			closedCount := -1
			options := simulator.Options{TimeLimit: 240 * time.Second}
			if flag == "--reused-channels=false" && seed != 60 { // the budget falls to 3, so the minimum limit test precedes the batches
				options.TimeLimit = 330 * time.Second
			}
			var cluster *simulator.Cluster
			options.HandleCluster = func(started *simulator.Cluster) { cluster = started }
			options.HandleEvent = func(event measurement.Event, _ *simulator.Sweep) {
				// Later fills and batches can close the links of a peer that no echo has shown: see budget-5.
				if event.Result != nil && closedCount < 0 || event.Stage != nil && event.Stage.Stage == measurement.StageFill && closedCount <= 0 {
					closedCount = cluster.GetNetwork().GetCounters().FloodDisconnects
				}
			}
			options.MapperFlags = []string{flag}
			simulateDocument(t, document, seed, options)
			assert.Zero(t, closedCount, "seed %d with %s", seed, flag)
		}
	}
}

func TestExtendedTestFindsTheLowerOfTwoHiddenFloodLimits(t *testing.T) {
	t.Parallel()
	const document = `{mapper: {probers: 4}, network: {peers: 40, links: 300, unreachable_fraction: 0.05, ` + twoHiddenLimitClasses + `}}`
	for _, seed := range []uint64{11, 12, 28} { // a gap frame shows the peer of limit 8 first
		options := simulator.Options{TimeLimit: 33 * time.Minute, HandleEvent: func(event measurement.Event, sweep *simulator.Sweep) {
			if event.Stage != nil && event.Stage.Stage == measurement.StageFill {
				assert.Less(t, sweep.DurationSeconds, (15 * time.Minute).Seconds(), "the end of the flood tests of seed %d", seed)
			}
		}}
		result := simulateSweepStart(t, document, seed, options)
		assert.LessOrEqual(t, getFinalBudget(result), 4, "seed %d", seed)
		assert.Zero(t, result.Network.FloodDisconnects, "seed %d", seed)
		assert.False(t, hasNonExemptDrops(result), "seed %d has %+v", seed, result.Network)
	}
}

const unusableHiddenLimitDocument = `{mapper: {probers: 4, max_link_delay: 1s}, network: {peers: 40, links: 300, unreachable_fraction: 0.025,
	peer_classes: [{share: 1, unreachable_only: true, flood_limit: 2}]}}`

func TestUnmeasuredHiddenFloodLimitOfTwoIsRefused(t *testing.T) {
	t.Parallel()
	config, err := scenario.Parse([]byte(unusableHiddenLimitDocument), "")
	require.NoError(t, err)
	for _, config.Seed = range []uint64{9, 22} { // a gap frame shows the peer, and the second truncation frame does not
		result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: 125 * time.Second})
		require.NoError(t, err)
		assert.Equal(t, calibrate.RefusalFloodLimit, result.Sweeps[0].ReasonCode, "seed %d", config.Seed)
		assert.Zero(t, result.Network.FloodDisconnects, "seed %d", config.Seed)
	}
}
