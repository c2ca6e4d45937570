package audittest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
)

func simulateDocument(t *testing.T, document string, seed uint64, options simulator.Options, overrides ...string) *simulator.Result {
	t.Helper()
	config, err := scenario.Parse([]byte(document), "", overrides...)
	require.NoError(t, err)
	config.Seed = seed
	result, err := simulator.Run(t.Context(), config, options)
	require.NoError(t, err)
	return result
}

// describeUnusableSecondLimit returns a scenario whose two hidden peers have the flood limits firstLimit and 2.
func describeUnusableSecondLimit(firstLimit int) string {
	return fmt.Sprintf(`{mapper: {probers: 4, max_link_delay: 1s}, network: {peers: 20, links: 100, unreachable_fraction: 0.1,
		peer_classes: [{share: 0.5, unreachable_only: true, flood_limit: %d}, {share: 0.5, unreachable_only: true, flood_limit: 2}]}}`, firstLimit)
}

func TestLowestBudgetIsTestedBeforeTheFirstBatch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		firstLimit int
		seeds      []uint64
		flags      []string
	}{
		"set by a gap frame after the second frame":  {firstLimit: 8, seeds: []uint64{34, 63}},
		"measured by a full frame":                   {firstLimit: 3, seeds: []uint64{14, 25, 28, 30}},
		"set by a gap frame without reused channels": {firstLimit: 8, seeds: []uint64{2, 29}, flags: []string{"--reused-channels=false"}},
	} {
		for _, seed := range test.seeds {
			result := simulateDocument(t, describeUnusableSecondLimit(test.firstLimit), seed, simulator.Options{TimeLimit: 5 * time.Minute, MapperFlags: test.flags})
			assert.Equal(t, calibrate.RefusalFloodLimit, result.Sweeps[0].ReasonCode, "%s, seed %d", name, seed)
			assert.Zero(t, result.Network.FloodDisconnects, "%s, seed %d", name, seed)
		}
	}
}

func TestRetriesFindAnUnusableHiddenFloodLimitAgain(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9, 22} { // the peer is the first to deliver only some frames of few origins
		result := simulateDocument(t, unusableHiddenLimitDocument, seed, simulator.Options{TimeLimit: 6 * time.Minute, Gap: 2 * time.Minute}, "mapper.sweeps=4")
		for index, sweep := range result.Sweeps {
			assert.Equal(t, calibrate.RefusalFloodLimit, sweep.ReasonCode, "seed %d, sweep %d", seed, index+1)
		}
		assert.Zero(t, result.Network.FloodDisconnects, "seed %d", seed)
	}
}

func disconnectHiddenPeer(cluster *simulator.Cluster) {
	actual := cluster.GetNetwork().BuildTruth()
	hidden := actual.Peers[slices.IndexFunc(actual.Peers, func(peer truth.Peer) bool { return peer.Kind == truth.KindUnreachable })]
	for index, link := range actual.Links {
		if link.A == hidden.ID || link.B == hidden.ID {
			cluster.GetNetwork().InterruptLink(index, 24*time.Hour)
		}
	}
}

func TestRetryPublishesAfterThePeerWithAnUnusableLimitHasLeft(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--reused-channels=true", "--reused-channels=false"} {
		options := simulator.Options{Gap: 5 * time.Minute, MapperFlags: []string{flag}, HandleCluster: func(cluster *simulator.Cluster) {
			cluster.ScheduleAfter(4*time.Minute, func() { disconnectHiddenPeer(cluster) })
		}}
		result := simulateDocument(t, unusableHiddenLimitDocument, 1, options, "mapper.sweeps=2", "network.peers=20", "network.links=100", "network.unreachable_fraction=0.05")
		require.Equal(t, calibrate.RefusalFloodLimit, result.Sweeps[0].ReasonCode, flag)
		require.Equal(t, measurement.OutcomePublished, result.Sweeps[1].Outcome, flag)
		require.Equal(t, result.Network.FloodLimit, getFinalBudget(&simulator.Result{Sweeps: result.Sweeps[1:]}), flag)
	}
}

func TestBudgetOfAnInterruptedMinimumLimitTestExpires(t *testing.T) {
	t.Parallel()
	const retryFrameCount = 64
	for _, flag := range []string{"--reused-channels=true", "--reused-channels=false"} {
		interruptedChannels, lowestBudgetSequences := map[uint64]bool{}, map[uint64]bool{}
		options := simulator.Options{Gap: 5 * time.Minute, MapperFlags: []string{flag}, HandleCluster: func(cluster *simulator.Cluster) {
			cluster.ScheduleAfter(4*time.Minute, func() {
				disconnectHiddenPeer(cluster)
				cluster.GetNetwork().CheckFrame = func(_ string, messages []gossip.Message) error {
					switch first := messages[0]; {
					case len(messages) != 2 || first.Sequence == 0 || first.Sequence != messages[1].Sequence: // no gap frame
					case messages[1].Channel == first.Channel+budget.MinLimit-1:
						lowestBudgetSequences[uint64(first.Sequence)] = true
					case first.Sequence == 5 && len(interruptedChannels) < 2 && !interruptedChannels[first.Channel]: // once after each truncation frame
						interruptedChannels[first.Channel] = true
						cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetEverything, Duration: 70 * time.Second})
					}
					return nil
				}
			})
		}}
		result := simulateDocument(t, unusableHiddenLimitDocument, 1, options, "mapper.sweeps=3", "network.peers=20", "network.links=100", "network.unreachable_fraction=0.05")
		require.Equal(t, calibrate.RefusalFloodLimit, result.Sweeps[0].ReasonCode, flag)
		assert.GreaterOrEqual(t, len(lowestBudgetSequences), retryFrameCount, "%s: gap frames at the lowest budget", flag)
		for index, expectedBudget := range []int{budget.MinLimit, result.Network.FloodLimit} {
			sweeps := result.Sweeps[index+1:][:1]
			assert.Equal(t, measurement.OutcomePublished, sweeps[0].Outcome, "%s, sweep %d", flag, index+2)
			assert.Equal(t, expectedBudget, getFinalBudget(&simulator.Result{Sweeps: sweeps}), "%s, sweep %d", flag, index+2)
		}
	}
}
