package findings

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	trend, err := analysis.ComputeTrend(t.Context(), snapshots, func(_ context.Context, s *snapshot.Snapshot) (*query.Index, error) {
		return query.NewIndex(s), nil
	}, finding.Options{})
	require.NoError(t, err)

	start, end := snapshots[0].Window.Instant, snapshots[len(snapshots)-1].Window.Instant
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
	return trend, exposureHours / endCount
}

func TestLifetimeOfConsecutiveSweepsEqualsTruth(t *testing.T) {
	t.Parallel()
	trend, expectedHours := simulateTrend(t, 0)
	assert.InEpsilon(t, expectedHours, *trend.MeanLifetimeHours, 0.1)
}

func TestLifetimesEqualTruth(t *testing.T) {
	t.Parallel()
	trend, expectedHours := simulateTrend(t, 15*time.Minute)
	t.Logf("mean lifetime: truth %.3f h, trend %.3f h (%.3f to %.3f)", expectedHours, *trend.MeanLifetimeHours, *trend.MinMeanLifetimeHours, *trend.MaxMeanLifetimeHours)
	assert.InEpsilon(t, expectedHours, *trend.MinMeanLifetimeHours, 0.07)
	assert.InEpsilon(t, expectedHours, *trend.MeanLifetimeHours, 0.1)
	assert.Greater(t, *trend.MaxMeanLifetimeHours, 1.4*expectedHours)
	require.Len(t, trend.Lifetimes, 3)
	for _, row := range trend.Lifetimes {
		assert.InDelta(t, math.Exp(-row.AgeHours/expectedHours), *row.Survival, 0.1, row.AgeSnapshots)
	}
}
