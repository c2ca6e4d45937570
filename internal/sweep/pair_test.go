package sweep_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

func startRunWithPairs(t *testing.T, network *sweeptest.Network) *sweeptest.Run {
	t.Helper()
	run := startRunWithSettings(t, network, func(s *measurement.Settings) { s.Canaries, s.ReusedChannels = true, true })
	run.PairWait = 10 * time.Minute
	return run
}

func advanceToStage(t *testing.T, run *sweeptest.Run, stage measurement.Stage) {
	t.Helper()
	for len(run.Progress) == 0 || run.Progress[len(run.Progress)-1].Stage != stage {
		require.Less(t, run.Elapsed, time.Hour)
		require.False(t, run.AdvanceUntil(run.Elapsed+1), "the sweep has ended before the stage %s", stage)
	}
}

func finishVerifiedRun(t *testing.T, run *sweeptest.Run) *snapshot.Snapshot {
	t.Helper()
	result := withCurrentRules(finishRun(t, run))
	require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
	return result
}

func listStages(run *sweeptest.Run) (stages []measurement.Stage) {
	for _, progress := range run.Progress {
		stages = append(stages, progress.Stage)
	}
	return slices.Compact(stages)
}

// addRelays adds a non-expiring relay with two links between each of pairCount pairs of peers that have no link.
func addRelays(network *sweeptest.Network, firstPeer, pairCount int, lacksFills bool) {
	for a := firstPeer; pairCount > 0; a += 2 {
		b := a + 15
		if !slices.ContainsFunc(network.Links, func(link sweeptest.Link) bool { return min(link.A, link.B) == a && max(link.A, link.B) == b }) {
			network.AddPeer(sweeptest.Peer{Hidden: true, KeepsChannels: true, LacksFills: lacksFills}, 5*time.Millisecond, a, b)
			pairCount--
		}
	}
}

func TestSweepWithPairsWaitsOnce(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(60, 240, 1)
	run := startRunWithPairs(t, network)
	assert.InDelta(t, 1, checkMap(t, network, finishVerifiedRun(t, run)), 0)
	assert.Equal(t, []measurement.Stage{"discover", "screen", "wait", "refresh", "screen", "control", "instant", "prove", "publish"}, listStages(run))
}

func TestNoSingleRelayGivesAFalseLink(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		network := sweeptest.NewRandomNetwork(80, 320, seed)
		addRelays(network, 0, 5, false)
		addRelays(network, 41, 5, true)
		assert.InDelta(t, 1, checkMap(t, network, finishVerifiedRun(t, startRunWithPairs(t, network))), 0)
	})
}

func TestLinkThatOpensDuringTheWaitIsPublished(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(40, 160, 1)
	for index := range 10 {
		network.Links[7*index].Closed.End = 8 * time.Minute
	}
	result := finishVerifiedRun(t, startRunWithPairs(t, network))
	checkMap(t, network, result)
	assert.Len(t, result.Links, 160)
	assert.Equal(t, snapshot.GradeGood, result.Quality.Grade)
}

func TestNewEngineContinuesEachStageWithPairs(t *testing.T) {
	for _, stage := range []measurement.Stage{"screen", "wait", "refresh", "control", "prove"} {
		t.Run(string(stage), func(t *testing.T) {
			t.Parallel()
			network := sweeptest.NewRandomNetwork(60, 240, 2)
			addRelays(network, 0, 3, false)
			run := startRunWithPairs(t, network)
			advanceToStage(t, run, stage)
			for stage == "control" && !slices.ContainsFunc(run.Events, isOnPair) {
				run.AdvanceUntil(run.Elapsed + 1)
			}
			run.AdvanceUntil(run.Elapsed + 3*time.Second)
			require.NoError(t, run.ReplaceEngine())
			assert.InDelta(t, 1, checkMap(t, network, finishVerifiedRun(t, run)), 0)
			assert.Less(t, run.Elapsed, run.PairWait+4*time.Minute, "no second wait")
		})
	}
}

func isOnPair(event measurement.Event) bool {
	return event.Result != nil && event.Result.Batch.Channel != nil && event.Result.Batch.Channel.Pair != nil
}

func TestLossOfThePairsCostsOneMoreWait(t *testing.T) {
	for _, stage := range []measurement.Stage{"wait", "control", "prove"} {
		t.Run(string(stage), func(t *testing.T) {
			t.Parallel()
			network := sweeptest.NewRandomNetwork(60, 240, 3)
			run := startRunWithPairs(t, network)
			advanceToStage(t, run, stage)
			lostAt := run.Elapsed
			run.LosePairs(10 * time.Minute)
			assert.InDelta(t, 1, checkMap(t, network, finishVerifiedRun(t, run)), 0)
			assert.Less(t, run.Elapsed, lostAt+13*time.Minute)
		})
	}
}

func TestExpectedFalseLinksNeedBothKindsOfRelay(t *testing.T) {
	t.Parallel()
	estimateFalseLinks := func(oldCount, freshCount int) float64 {
		network := sweeptest.NewRandomNetwork(120, 360, 4)
		addRelays(network, 0, oldCount, false)
		for index := range freshCount {
			network.AddPeer(sweeptest.Peer{Hidden: true, KeepsChannels: true, LacksFills: true}, 5*time.Millisecond, 60+index, 70+index, 80+index, 90+index, 100+index)
		}
		run := startRunWithSettings(t, network, func(s *measurement.Settings) { s.Canaries, s.ReusedChannels, s.MaxFalseLinks = true, true, 10 })
		return finishVerifiedRun(t, run).Coverage.ExpectedFalseLinks
	}
	both := estimateFalseLinks(15, 10)
	assert.Greater(t, both, 3*estimateFalseLinks(15, 0))
	assert.Greater(t, both, 3*estimateFalseLinks(0, 10))
}

func TestPeerThatMissesTheDiscoveryKeepsItsLinks(t *testing.T) {
	for _, connectTime := range []time.Duration{time.Minute, 8 * time.Minute} {
		t.Run(connectTime.String(), func(t *testing.T) {
			t.Parallel()
			network := sweeptest.NewRandomNetwork(60, 147, 1)
			network.AddPeer(sweeptest.Peer{Disconnected: sweeptest.Interval{End: connectTime}}, 20*time.Millisecond, 1, 20, 40)
			result := finishVerifiedRun(t, startRunWithPairs(t, network))
			checkMap(t, network, result)
			assert.Len(t, result.Links, 150)
		})
	}
}

func TestScreeningDelaysTheMapOnlyWhereNonExpiringRelaysShow(t *testing.T) {
	t.Parallel()
	countScreeningBatches := func(relayCount int) (count int) {
		network := sweeptest.NewRandomNetwork(120, 600, 5)
		for index := range relayCount {
			network.AddPeer(sweeptest.Peer{Hidden: true, KeepsChannels: true}, 5*time.Millisecond, index, 30+index, 60+index, 90+index)
		}
		run := startRunWithPairs(t, network)
		run.PairWait = time.Second
		checkMap(t, network, finishVerifiedRun(t, run))
		for _, progress := range run.Progress {
			if progress.Stage == measurement.StageScreen {
				count++
			}
		}
		return count
	}
	assert.Greater(t, countScreeningBatches(12), 5+countScreeningBatches(0))
}
