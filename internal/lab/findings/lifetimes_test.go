package findings

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// In churningScenario, departures end about half of the links that end.
const churningScenario = `
network:
  peers: 150
  links: 600
  unreachable_fraction: 0.1
  churn: {links_per_hour: 0.5, peers_per_hour: 0.25}
  directory: {dead_fraction: 0.2, alias_fraction: 0.2}
mapper: {probers: 3, sweeps: 5}`

// simulateTrend returns the trend of churningScenario with gap between its sweeps, and the true mean lifetime.
func simulateTrend(t *testing.T, gap time.Duration) (_ *finding.Trend, expectedHours float64) {
	snapshots, history := simulateSweeps(t, churningScenario, simulator.Options{Gap: gap})
	return computeTrend(t, snapshots), measureLifetime(history, snapshots[0].Window.Instant, snapshots[len(snapshots)-1].Window.Instant)
}

func computeTrend(t *testing.T, snapshots []*snapshot.Snapshot) *finding.Trend {
	trend, err := analysis.ComputeTrend(t.Context(), snapshots, func(_ context.Context, s *snapshot.Snapshot) (*query.Index, error) {
		return query.NewIndex(s), nil
	}, finding.Options{SourceCount: 1, TrialCount: 1})
	require.NoError(t, err)
	return trend
}

// measureLifetime returns the true mean lifetime, in hours, of the links between reachable peers.
func measureLifetime(history *truth.Truth, start, end snapshot.Time) float64 {
	var exposureHours, endCount float64
	isHidden := map[string]bool{}
	for _, peer := range history.Peers {
		isHidden[peer.ID] = peer.Kind != truth.KindNormal
	}
	for _, link := range history.Links {
		if isHidden[link.A] || isHidden[link.B] {
			continue
		}
		down := end
		if !link.Down.IsZero() {
			down = min(end, snapshot.NewTime(link.Down))
		}
		exposureHours += max(0, down.Time().Sub(max(start, snapshot.NewTime(link.Up)).Time()).Hours())
		if start < down && down < end {
			endCount++
		}
	}
	return exposureHours / endCount
}

func TestLifetimeOfConsecutiveSweepsEqualsTruth(t *testing.T) {
	t.Parallel()
	trend, expectedHours := simulateTrend(t, 0)
	assert.InEpsilon(t, expectedHours, *trend.MeanLifetimeHours, 0.1)
	assert.IsIncreasing(t, []float64{*trend.MinMeanLifetimeHours, expectedHours, *trend.MaxMeanLifetimeHours})
}

func TestLifetimesEqualTruth(t *testing.T) {
	t.Parallel()
	trend, expectedHours := simulateTrend(t, 15*time.Minute)
	t.Logf("mean lifetime: truth %.3f h, trend %.3f h (%.3f to %.3f)", expectedHours, *trend.MeanLifetimeHours, *trend.MinMeanLifetimeHours, *trend.MaxMeanLifetimeHours)
	assert.IsIncreasing(t, []float64{0.8 * expectedHours, *trend.MinMeanLifetimeHours, expectedHours})
	assert.InEpsilon(t, expectedHours, *trend.MeanLifetimeHours, 0.1)
	assert.Greater(t, *trend.MaxMeanLifetimeHours, 1.4*expectedHours)
	require.Len(t, trend.Lifetimes, 3)
	for _, row := range trend.Lifetimes {
		assert.InDelta(t, math.Exp(-row.AgeHours/expectedHours), *row.Survival, 0.1, row.AgeSnapshots)
	}
}

// computeTrueTrend returns the trend of mapCount exact maps of a network, and the true mean lifetime.
func computeTrueTrend(t *testing.T, scenarioText string, mapCount int, gap time.Duration) (_ *finding.Trend, expectedHours float64) {
	config, err := scenario.Parse([]byte(scenarioText), "")
	require.NoError(t, err)
	emulated, err := network.New(config)
	require.NoError(t, err)
	start, duration := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), time.Duration(mapCount)*gap
	emulated.DrawEvents(duration)
	history, snapshots := emulated.BuildTruth(start, duration), make([]*snapshot.Snapshot, mapCount)
	for index := range snapshots {
		snapshots[index] = buildTrueSnapshot(history, snapshot.NewTime(start.Add(time.Duration(index+1)*gap-time.Second)))
	}
	return computeTrend(t, snapshots), measureLifetime(history, snapshots[0].Window.Instant, snapshots[mapCount-1].Window.Instant)
}

func TestMapsThatShareOnlyChanceLinksGiveNoLifetime(t *testing.T) {
	t.Parallel()
	for _, model := range topologyModels {
		for _, mapCount := range []int{2, 8} {
			text := fmt.Sprintf("network: {peers: 300, links: 1200, topology: {model: %s, max_degree: 60}, churn: {links_per_hour: 1.8}}", model)
			trend, expectedHours := computeTrueTrend(t, text, mapCount, 6*time.Hour)
			assert.True(t, trend.AreMapsTooFarApart, model)
			assert.Nil(t, trend.MeanLifetimeHours, model)
			assert.Nil(t, trend.Steps[0].ChurnPerHour, model)
			assert.IsIncreasing(t, []float64{*trend.MinMeanLifetimeHours, expectedHours, *trend.MaxMeanLifetimeHours}, model)
		}
	}
}

func TestLifetimeIntervalsCoverTruth(t *testing.T) {
	t.Parallel()
	var missCount int
	var relativeErrors []float64
	for seed := *firstSeed; seed < *firstSeed+*networkCount; seed++ {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		peerCount, mapCount, gap := 60+random.IntN(400), 2+random.IntN(6), time.Duration(drawChoice(random, 3, 15, 30, 60, 120, 240, 600))*time.Minute
		text := fmt.Sprintf("seed: %d\nnetwork: {peers: %d, links: %d, topology: {model: %s, max_degree: %d}, churn: {links_per_hour: 1, peers_per_hour: %g}}",
			seed, peerCount, peerCount*drawChoice(random, 2, 4, 8), drawChoice(random, topologyModels...), peerCount/2, drawChoice(random, 0, 0, 0.02, 0.1))
		trend, expectedHours := computeTrueTrend(t, text, mapCount, gap)
		if expectedHours < *trend.MinMeanLifetimeHours || expectedHours > *trend.MaxMeanLifetimeHours {
			missCount++
			t.Logf("%d maps, %s apart: %.3g hours are outside %.3g to %.3g in %q", mapCount, gap, expectedHours, *trend.MinMeanLifetimeHours, *trend.MaxMeanLifetimeHours, text)
		}
		if trend.MeanLifetimeHours != nil {
			relativeErrors = append(relativeErrors, math.Abs(*trend.MeanLifetimeHours/expectedHours-1))
		}
	}
	slices.Sort(relativeErrors)
	t.Logf("%d misses; %d estimates, with a median error of %.3f, 90%% below %.3f, and at most %.3f",
		missCount, len(relativeErrors), relativeErrors[len(relativeErrors)/2], relativeErrors[len(relativeErrors)*9/10], relativeErrors[len(relativeErrors)-1])
	assert.LessOrEqual(t, missCount, *networkCount/20)
	assert.Greater(t, len(relativeErrors), *networkCount*2/5)
	assert.Less(t, relativeErrors[len(relativeErrors)*9/10], 0.1)
}
