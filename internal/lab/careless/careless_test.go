package careless_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/snapshot"
)

func newScenario(linksPerHour float64) *scenario.Scenario {
	config := scenario.NewDefault()
	config.Network.Peers, config.Network.Links, config.Mapper.Probers = 100, 300, 6
	config.Network.Churn.LinksPerHour = linksPerHour
	config.Mapper.ReusedChannels = false
	return config
}

// runRealMapper requires that the real mapper passes every condition on config.
func runRealMapper(t *testing.T, config *scenario.Scenario) *simulator.Result {
	t.Helper()
	result, err := simulator.Run(t.Context(), config, simulator.Options{})
	require.NoError(t, err)
	require.NotNil(t, result.Sweeps[0].Score, result.Sweeps[0].Reason)
	require.Empty(t, result.Sweeps[0].Score.ListFailures())
	return result
}

func countClosedLinks(history *truth.Truth) int {
	return len(slices.DeleteFunc(slices.Clone(history.Links), func(link truth.Link) bool { return link.Down.IsZero() }))
}

func TestCrossTalkCreatesFalseLinks(t *testing.T) {
	t.Parallel()
	config := newScenario(0)
	runRealMapper(t, config)
	runOnBothNetworks(t, config, func(t *testing.T, f *fixture) {
		published := f.mapper.MapWithoutProofs()
		report := score.Evaluate(published, f.readTruth(), score.Options{})
		t.Logf("%d of %d links are false", report.NeverLinkedCount, report.LinkCount)
		assert.Greater(t, report.NeverLinkedCount, report.LinkCount/10)
		assert.Contains(t, report.ListBrokenPromises()[0], "false links")
	})
}

func TestFloodingDisconnectsProberAndPeers(t *testing.T) {
	t.Parallel()
	config := newScenario(0)
	assert.Zero(t, countClosedLinks(runRealMapper(t, config).Truth))
	runOnBothNetworks(t, config, func(t *testing.T, f *fixture) {
		published := f.mapper.MapWithoutBudget()
		require.Eventually(t, func() bool { return f.mapper.CountDisconnects() > 0 && countClosedLinks(f.readTruth()) > 0 },
			conditionTimeout, pollInterval)
		counters, history := f.readCounters(), f.readTruth()
		t.Logf("%d of %d links closed; counters: %+v", countClosedLinks(history), len(history.Links), counters)
		violations := score.ListBudgetViolations(counters)
		assert.Len(t, violations, 4, "drops, disconnects and both peak rates")
		assert.Subset(t, score.Evaluate(published, history, score.Options{Counters: &counters}).ListBrokenPromises(), violations)
	})
}

// The careless sweep takes about ten minutes, so this test runs in virtual time only.
func TestDriftCreatesGraphThatNeverExisted(t *testing.T) {
	t.Parallel()
	config := newScenario(2)
	assert.Positive(t, countClosedLinks(runRealMapper(t, config).Truth), "links must churn during the real sweep too")

	f := startVirtualNetwork(t, config)
	published, history := f.mapper.MapWithoutInstant(), f.readTruth()
	report := score.Evaluate(published, history, score.Options{})
	t.Logf("%d of %d links are false at the instant", report.FalseLinks.Count, report.LinkCount)
	assert.Positive(t, report.FalseLinks.Count)
	assert.Zero(t, report.NeverLinkedCount, "there is no cross-talk")
	assert.Empty(t, score.ListBudgetViolations(f.readCounters()))
	// The set of open links grows only when one opens, so those moments cover all others.
	for _, link := range history.Links[config.Network.Links-1:] {
		published.Window.Instant = snapshot.NewTime(link.Up)
		require.Positive(t, score.Evaluate(published, history, score.Options{}).FalseLinks.Count, "the map existed at %v", link.Up)
	}
}
