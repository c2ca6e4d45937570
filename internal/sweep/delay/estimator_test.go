package delay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

func TestLinkWithoutReadingsGetsNoEstimate(t *testing.T) {
	estimator := NewEstimator(measurement.Settings{MaxLinkDelay: 3 * time.Second})
	require.Empty(t, estimateDelays(t, estimator, nil))
	result, err := estimator.EstimateLinks([][]Transit{{{Batch: 7, Source: 1, Sink: 2}}}, time.Time{})
	require.NoError(t, err)
	require.Equal(t, []Link{{Status: StatusUnmeasured}}, result.Links)
}

func TestAccuracy(t *testing.T) {
	cases := []struct {
		name                               string
		configure                          func(*sweepModel)
		maxMedianError, maxMedianHalfWidth float64
	}{
		{"default", func(*sweepModel) {}, 2, 6},
		{"small network", func(m *sweepModel) { m.peerCount, m.linkCount, m.batchCount = 600, 2400, 40 }, 2, 6},
		{"restarts", func(m *sweepModel) { m.restarts = true }, 2, 6},
		{"few opposite proofs", func(m *sweepModel) { m.oppositeShare = 0.2 }, 2, 6},
		{"no opposite proofs", func(m *sweepModel) { m.oppositeShare = 0 }, 120, 600},
		{"no opposite proofs in one region", func(m *sweepModel) { m.oppositeShare, m.regionCount = 0, 1 }, 2, 7},
		{"mean degree 2", func(m *sweepModel) { m.linkCount = m.peerCount }, 2, 7},
		{"30 peers", func(m *sweepModel) { m.peerCount, m.linkCount, m.batchCount = 30, 100, 30 }, 2, 12},
		{"long sweep", func(m *sweepModel) { m.peerCount, m.linkCount, m.batchCount = 200, 2000, 900 }, 2, 7},
		{"one proof", func(m *sweepModel) { m.proofCount, m.regionCount = 1, 1 }, 2, 12},
		{"five proofs", func(m *sweepModel) { m.proofCount = 5 }, 1.5, 6},
		{"no noise", func(m *sweepModel) { m.jitter, m.hostLag, m.proberLag = 0, 0, 0 }, 0.05, 0.2},
		{"no noise and three clocks", func(m *sweepModel) { m.jitter, m.hostLag, m.proberLag, m.regionCount, m.medianDelay = 0, 0, 0, 1, 500 }, 0.1, 0.3},
		{"high jitter", func(m *sweepModel) { m.jitter = 10 }, 7, 30},
		{"prober lag", func(m *sweepModel) { m.proberLag = 20 }, 25, 100},
		{"paused probers", func(m *sweepModel) { m.pause = 2000 }, 2, 6},
		{"host lag", func(m *sweepModel) { m.hostLag = 30 }, 40, 250},
		{"one lagging host", func(m *sweepModel) { m.hostLag, m.laggingHostCount = 30, 1 }, 3, 10},
		{"overload with restarts", func(m *sweepModel) { m.hostLag, m.proberLag, m.restarts = 50, 20, true }, 60, 400},
		{"release work of 70 ms", func(m *sweepModel) { m.releaseWork = 70 }, 35, 140},
		{"release work of 80 ms", func(m *sweepModel) { m.releaseWork = 80 }, 40, 160},
		{"release work of 90 ms", func(m *sweepModel) { m.releaseWork = 90 }, 45, 180},
		{"release work of 120 ms", func(m *sweepModel) { m.releaseWork = 120 }, 60, 240},
		{"release work of 200 ms", func(m *sweepModel) { m.releaseWork = 200 }, 100, 400},
		{"release work of 1000 ms", func(m *sweepModel) { m.releaseWork = 1000 }, 500, 2000},
		{"announcements", func(m *sweepModel) { m.announcedShare = 0.7 }, 10, 60},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			model := newSweepModel()
			testCase.configure(&model)
			for seed := range uint64(3) {
				sweep := generateSweep(model, seed)
				delays := sweep.estimateDelays(t)
				for _, delay := range delays {
					require.True(t, 0 <= delay.Lower && delay.Lower <= delay.Estimate && delay.Estimate <= delay.Upper, "%+v", delay)
				}
				measured := sweep.measureAccuracy(delays)
				t.Logf("%s, seed %d: %+.3f", testCase.name, seed, measured)
				assert.GreaterOrEqual(t, measured.coverage, 0.95)
				assert.LessOrEqual(t, measured.medianError, testCase.maxMedianError)
				assert.LessOrEqual(t, measured.medianHalfWidth, testCase.maxMedianHalfWidth)
			}
		})
	}
}

// A bias accumulates along a path, and so distorts broadcast times. The model is
// dense, so that many proofs share the echo of their source.
func TestEstimatesAreUnbiased(t *testing.T) {
	model := newSweepModel()
	model.batchCount = 20
	sweep := generateSweep(model, 1)
	signedErrors := make([]float64, model.linkCount)
	for index, delay := range sweep.estimateDelays(t) {
		signedErrors[index] = delay.Estimate - sweep.delays[index]
	}
	assert.InDelta(t, 0, computeQuantile(signedErrors, 0.5), 0.1)
}

func TestEstimateIsDeterministic(t *testing.T) {
	sweep := generateSweep(newSweepModel(), 1)
	estimator := sweep.buildEstimator()
	expected := estimateDelays(t, estimator, sweep.links)
	require.Equal(t, expected, estimateDelays(t, estimator, sweep.links))
	require.Equal(t, expected, sweep.estimateDelays(t))
}

func TestUnconfirmedSourceGivesOnlyAnUpperBound(t *testing.T) {
	sweep := generateSweep(newSweepModel(), 1)
	for _, transit := range sweep.links[0] {
		sweep.results[transit.Batch].Batch.Unconfirmed = []measurement.PeerIndex{transit.Source}
	}
	delay := sweep.estimateDelays(t)[0]
	assert.Zero(t, delay.Lower)
	assert.InDelta(t, sweep.delays[0]+10, delay.Upper, 10)
}

func TestPeerIndexesOutsideTheBatchAreIgnored(t *testing.T) {
	sweep := generateSweep(newSweepModel(), 1)
	expected := sweep.estimateDelays(t)
	observation := sweep.results[0].Observations[0]
	for _, peer := range []measurement.PeerIndex{-1, 1 << 30} {
		observation.Peers = append(observation.Peers, measurement.PeerRecord{Peer: peer, EchoAt: 1, RoundTrip: 1})
		observation.Hits = append(observation.Hits, measurement.Hit{Peer: peer}, measurement.Hit{Source: peer})
	}
	require.Equal(t, expected, sweep.estimateDelays(t))
}

func BenchmarkFullSize(b *testing.B) { benchmarkEstimator(b, 15_000, 130_000) }
func BenchmarkLarge(b *testing.B)    { benchmarkEstimator(b, 100_000, 1_000_000) }

func benchmarkEstimator(b *testing.B, peerCount, linkCount int) {
	b.Helper()
	model := newSweepModel()
	model.peerCount, model.linkCount, model.regionCount, model.batchCount = peerCount, linkCount, 20, 60
	sweep := generateSweep(model, 1)
	b.Run("AddResult", func(b *testing.B) {
		for b.Loop() {
			sweep.buildEstimator()
		}
		b.ReportMetric(toMilliseconds(b.Elapsed())/float64(b.N*model.batchCount), "ms/batch")
	})
	b.Run("Estimate", func(b *testing.B) {
		estimator := sweep.buildEstimator()
		for b.Loop() {
			b.ReportMetric(sweep.measureAccuracy(estimateDelays(b, estimator, sweep.links)).coverage, "coverage")
		}
	})
}
