package sweep_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/snapshot"
)

func startRunWithSettings(t *testing.T, network *sweeptest.Network, changeSettings func(*measurement.Settings)) *sweeptest.Run {
	t.Helper()
	record := sweeptest.NewRecord()
	changeSettings(&record.Settings)
	run, err := sweeptest.NewRun(network, record, nil, 1)
	require.NoError(t, err)
	return run
}

func keepSettings(*measurement.Settings) {}

func countRecheckedStars(result *snapshot.Snapshot) (count int) {
	for _, link := range result.Links {
		if link.Evidence[1].Kind != snapshot.ProofStrict {
			count++
		}
	}
	return count
}

// countPlannedStars counts the targets after instant that share their source with an earlier one of their layer.
func countPlannedStars(events []measurement.Event, instant time.Time) (count int) {
	for _, event := range events {
		if event.Result == nil || event.Result.Batch.ReleasedAt.Before(instant) {
			continue
		}
		for _, layer := range event.Result.Batch.Layers {
			sources := map[measurement.PeerIndex]bool{}
			for _, target := range layer.Targets {
				sources[target.Source] = true
			}
			count += len(layer.Targets) - len(sources)
		}
	}
	return count
}

func getMeanFirstProofAge(result *snapshot.Snapshot) (age time.Duration) {
	for _, link := range result.Links {
		age += result.Window.Instant.Time().Sub(link.Evidence[0].ObservedAt.Time()) / time.Duration(len(result.Links))
	}
	return age
}

func TestStarsAreUsedOnlyForHubs(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(400, 800, 1)
	plainRun := startRunWithSettings(t, network, keepSettings)
	instant := finishRun(t, plainRun).Window.Instant.Time()
	assert.Zero(t, countPlannedStars(plainRun.Events, instant))

	network.AddPeer(sweeptest.Peer{Region: "region-0"}, 20*time.Millisecond, rand.New(rand.NewPCG(1, 1)).Perm(400)[:350]...)
	run, strictRun := startRunWithSettings(t, network, keepSettings), startRunWithSettings(t, network, func(s *measurement.Settings) { s.StrictProofs = true })
	result, strictResult := finishRun(t, run), finishRun(t, strictRun)
	assert.InDelta(t, 1, checkMap(t, network, result), 0)
	assert.InDelta(t, 1, checkMap(t, network, strictResult), 0)
	assert.Greater(t, countRecheckedStars(result), 200)
	assert.Positive(t, countPlannedStars(run.Events, result.Window.Instant.Time()))
	assert.Zero(t, countRecheckedStars(strictResult))
	assert.Less(t, run.Elapsed, strictRun.Elapsed-30*time.Second)
}

// A silent peer has no decided pair, so it voids every proof from its departure to its exclusion.
func TestVoidedBatchesDoNotEndTheStars(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(200, 400, 1)
	network.Peers[0].Silent = true
	for hub := range uint64(8) {
		network.AddPeer(sweeptest.Peer{Region: "region-0"}, 20*time.Millisecond, rand.New(rand.NewPCG(hub, 1)).Perm(200)[:170]...)
	}
	run := startRunWithSettings(t, network, keepSettings)
	advanceToInstant(t, run)
	network.Peers[0].Delisted = sweeptest.Interval{Start: run.Elapsed, End: sweeptest.Forever}
	result := finishRun(t, run)
	assert.InDelta(t, 1, checkMap(t, network, result), 0)
	assert.Greater(t, countRecheckedStars(result), 8*140)
}

func TestIdleTimeRefreshesTheFirstProofs(t *testing.T) {
	t.Parallel()
	result := finishRun(t, startRunWithSettings(t, sweeptest.NewRandomNetwork(40, 80, 1), keepSettings))
	assert.Greater(t, result.Window.Instant.Time().Sub(result.Window.Start.Time()), 55*time.Second)
	assert.Less(t, getMeanFirstProofAge(result), 15*time.Second)
}

func TestHighChurnRefreshesTheFirstProofs(t *testing.T) {
	t.Parallel()
	raiseLimit := func(s *measurement.Settings) { s.MaxFalseLinks = 1000 }
	network := sweeptest.NewRandomNetwork(80, 700, 1)
	static := finishRun(t, startRunWithSettings(t, network, raiseLimit))
	for index := range 40 { // the ring comes first, so these links have no common end
		network.Links[2*index].Closed = sweeptest.Interval{Start: time.Duration(20+index) * time.Second, End: sweeptest.Forever}
	}
	result := finishRun(t, startRunWithSettings(t, network, raiseLimit))
	assert.Less(t, getMeanFirstProofAge(result), 14*time.Second, "the mean age is 15 s without a refresh")
	assert.Greater(t, result.Window.Instant, static.Window.Instant, "the refresh follows the pass of exclusive proofs")
}

func TestSweepEndsIfAnAbsenceIsAlwaysRetracted(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(20, 50, 1)
	network.Links[0].Delay = 8 * time.Second
	run := startRunWithSettings(t, network, keepSettings)
	assert.Equal(t, [][2]string{{"0", "1"}}, finishRun(t, run).UndecidedPairs)
	assert.Less(t, run.Elapsed, 5*time.Minute)
}

func TestPrematureInstantIsRepeated(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(60, 240, 1)
	run := startRunWithSettings(t, network, keepSettings)
	run.AdvanceUntil(10 * time.Second)
	run.Events = append(run.Events, measurement.Event{Instant: new(sweeptest.NewRecord().StartedAt.Add(run.Elapsed))})
	require.NoError(t, run.ReplaceEngine())
	assert.InDelta(t, 1, checkMap(t, network, finishRun(t, run)), 0)
}

func TestOutageAfterTheInstantRepeatsItOnlyIfTheRiskRequires(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(60, 900, 1)
	usual := startRunWithSettings(t, network, keepSettings)
	finishRun(t, usual)
	usualRisk := estimateLikelyFalseLinks(t, sweeptest.NewRecord(), usual)
	for limitFactor, isRepeated := range map[float64]bool{4: true, 1000: false} {
		run := startRunWithSettings(t, network, func(s *measurement.Settings) { s.MaxFalseLinks = limitFactor * usualRisk })
		advanceToInstant(t, run)
		run.Elapsed += 3 * time.Minute
		eventCount, outageEnd := len(run.Events), run.Elapsed
		require.False(t, run.AdvanceUntil(outageEnd+10*time.Second))
		assert.Equal(t, isRepeated, run.Progress[len(run.Progress)-1].Phase == sweep.PhaseProve, "limit of %g times the usual risk", limitFactor)

		require.False(t, run.AdvanceUntil(outageEnd+24*time.Second)) // a refresh precedes the new instant
		assert.Equal(t, isRepeated, slices.ContainsFunc(run.Events[eventCount:], hasInstant), "limit of %g times the usual risk", limitFactor)

		eventCount = len(run.Events)
		assert.Empty(t, finishRun(t, run).UncertainLinks)
		assert.Zero(t, countInstants(run.Events[eventCount:]), "limit of %g times the usual risk", limitFactor)
	}
}

func TestBaselinePlannersFindEveryLink(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(50, 200, 1)
	for planner, layerCount := range map[string]int{"single-pair": 50*49/2 + 200, "single-sink": 50 + 2*200} {
		run := startRunWithSettings(t, network, func(s *measurement.Settings) { s.Planner = planner })
		assert.InDelta(t, 1, checkMap(t, network, finishRun(t, run)), 0, planner)
		assert.Less(t, len(run.Events), 2*layerCount/5, "%s needs about %d layers, at 5 for each batch", planner, layerCount)
	}
}
