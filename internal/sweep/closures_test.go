package sweep_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
)

func estimateLikelyFalseLinks(t *testing.T, record measurement.Sweep, run *sweeptest.Run) float64 {
	t.Helper()
	count, err := replayEvents(t, record, run.Events).EstimateLikelyFalseLinks()
	require.NoError(t, err)
	return count
}

// At one closure of each link an hour, most sweeps of 24 links see none.
func TestSmallMapStatesTheRiskOfChurnThatItCannotExclude(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const closureRate, odds = 1.0 / 3600, 24.0 / (28 - 24)
		result := finishRun(t, startRun(t, sweeptest.NewRandomNetwork(8, 24, seed), seed))
		require.Len(t, result.Links, 24)
		risk, instant := 0.0, result.Window.Instant.Time()
		for _, link := range result.Links {
			before, after := instant.Sub(link.Evidence[0].ObservedAt.Time()), link.Evidence[1].ObservedAt.Time().Sub(instant)
			risk += closureRate * before.Seconds() * odds * closureRate * after.Seconds()
		}
		assert.Greater(t, result.Coverage.ExpectedFalseLinks, risk)
	})
}

func TestSweepSamplesChurnInsteadOfWithholdingLinks(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(8, 24, 0)
	unsampled := finishRun(t, startRunWithSettings(t, network, func(s *measurement.Settings) { s.MaxWindow = 100 * time.Second }))
	sampled := finishRun(t, startRunWithSettings(t, network, func(s *measurement.Settings) { s.MaxWindow = time.Hour }))
	assert.NotEmpty(t, unsampled.UncertainLinks)
	assert.Empty(t, sampled.UncertainLinks)
	assert.Equal(t, unsampled.Window.Instant, sampled.Window.Instant)
}
