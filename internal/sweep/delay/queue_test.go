package delay

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

const noQueue = -1

// addQueues passes the readings, after their path, through FIFO queues that need serviceTime for each.
func (s *syntheticSweep) addQueues(serviceTime float64, selectQueue func(prober int) int) {
	for _, result := range s.results {
		queues := map[int][]*measurement.Microseconds{}
		for prober, observation := range result.Observations {
			queue := selectQueue(prober)
			for index, record := range observation.Peers {
				if record.EchoAt != 0 {
					queues[queue] = append(queues[queue], &observation.Peers[index].EchoAt)
				}
			}
			for index := range observation.Hits {
				queues[queue] = append(queues[queue], &observation.Hits[index].At)
			}
		}
		delete(queues, noQueue)
		for _, readings := range queues {
			slices.SortFunc(readings, func(a, b *measurement.Microseconds) int { return cmp.Compare(*a, *b) })
			var servedAt measurement.Microseconds
			for _, at := range readings {
				servedAt = max(servedAt, *at) + measurement.Microseconds(1000*serviceTime)
				*at = servedAt
			}
		}
	}
}

// newTimingModel gives each link two proofs in waves, and then two in timing batches.
func newTimingModel() sweepModel {
	model := newSweepModel()
	model.regionCount, model.batchCount, model.timingBatchCount, model.proofCount = 3, 40, 20, 4
	return model
}

func TestQueuesWidenTheBoundsUnlessMarkersAreDeferred(t *testing.T) {
	selectRegionQueue := func(regionCount int) func(int) int {
		return func(prober int) int {
			if region := prober / probersPerRegion; region < regionCount {
				return region
			}
			return noQueue
		}
	}
	for name, testCase := range map[string]struct {
		releaseWork, serviceTime float64
		selectQueue              func(prober int) int
	}{
		"before the path":               {100, 0, selectRegionQueue(0)},
		"long before the path":          {200, 0, selectRegionQueue(0)},
		"after the path":                {0, 0.08, func(int) int { return 0 }},
		"long after the path":           {0, 0.15, func(int) int { return 0 }},
		"at each prober":                {0, 0.5, func(prober int) int { return prober }},
		"long at each prober":           {0, 0.9, func(prober int) int { return prober }},
		"at the probers of one region":  {0, 0.25, selectRegionQueue(1)},
		"at the probers of two regions": {0, 0.25, selectRegionQueue(2)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			measureModel := func(model sweepModel, seed uint64) accuracy {
				model.releaseWork = testCase.releaseWork
				sweep := generateSweep(model, seed)
				sweep.addQueues(testCase.serviceTime, testCase.selectQueue)
				measured := sweep.measureAccuracy(sweep.estimateDelays(t))
				t.Logf("%s, %d timing batches: %+.3f", name, model.timingBatchCount, measured)
				assert.GreaterOrEqual(t, measured.coverage, 0.95)
				return measured
			}
			waveModel := newSweepModel()
			waveModel.batchCount, waveModel.regionCount = 30, 3
			for seed := range uint64(2) {
				assert.Greater(t, measureModel(waveModel, seed).medianError, 3.0)
			}
			deferred := measureModel(newTimingModel(), 1)
			assert.Less(t, deferred.medianError, 1.5)
			assert.Less(t, deferred.medianHalfWidth, 6.0)
		})
	}
}

func TestDetourThroughAHiddenRelayDoesNotSetTheDelay(t *testing.T) {
	model := newTimingModel()
	model.releaseWork = 40
	sweep := generateSweep(model, 1)
	for _, result := range sweep.results[:model.batchCount-model.timingBatchCount] {
		result.Batch.Members = &measurement.Membership{PeerCount: model.peerCount}
	}
	slowest := slices.Index(sweep.delays, slices.Max(sweep.delays))
	for _, transit := range sweep.links[slowest][2:] {
		sweep.lengthenTransit(transit, -150_000)
	}
	delay := sweep.estimateDelays(t)[slowest]
	assert.InDelta(t, sweep.delays[slowest], delay.Estimate, 20)
	assert.Greater(t, delay.Upper, sweep.delays[slowest])
}

func TestOpenBatchesDoNotOutvoteLongerExclusiveTransits(t *testing.T) {
	for _, openCount := range []int{2, 3, 4} {
		model := newSparseModel()
		model.proofCount = 5
		sweep := generateSweep(model, 1)
		slowest := slices.Index(sweep.delays, slices.Max(sweep.delays))
		for _, transit := range sweep.links[slowest][:openCount] {
			sweep.lengthenTransit(transit, -40_000)
		}
		for _, transit := range sweep.links[slowest][openCount:] {
			sweep.results[transit.Batch].Batch.Members = &measurement.Membership{PeerCount: model.peerCount}
		}
		delay := sweep.estimateDelays(t)[slowest]
		assert.Greater(t, delay.Upper, sweep.delays[slowest], "openCount %d", openCount)
		if openCount < model.proofCount-1 {
			assert.InDelta(t, sweep.delays[slowest], delay.Estimate, 6, "openCount %d", openCount)
		}
	}
}

func TestEpisodesOfLagWidenOnlyTheirOwnSamples(t *testing.T) {
	model := newTimingModel()
	sweep := generateSweep(model, 1)
	for _, result := range sweep.results[model.batchCount-model.timingBatchCount:] {
		for _, observation := range result.Observations {
			for index, hit := range observation.Hits {
				if hit.At < 1000*(markerStart+markerWindow/3) {
					observation.Hits[index].At += measurement.Microseconds(sweep.random.IntN(40_000))
				}
			}
		}
	}
	measured := sweep.measureAccuracy(sweep.estimateDelays(t))
	assert.GreaterOrEqual(t, measured.coverage, 0.95)
	assert.Less(t, measured.medianHalfWidth, 6.0)
}

func TestFewDeferredSamplesKeepTheCoverage(t *testing.T) {
	for _, timingBatchCount := range []int{1, 10, 11} {
		model := newTimingModel()
		model.releaseWork, model.timingBatchCount = 100, timingBatchCount
		sweep := generateSweep(model, 1)
		assert.GreaterOrEqual(t, sweep.measureAccuracy(sweep.estimateDelays(t)).coverage, 0.95, "timingBatchCount %d", timingBatchCount)
	}
}

func TestShortQueuesKeepTheCoverageWithoutJitter(t *testing.T) {
	t.Parallel()
	for _, model := range []sweepModel{newSweepModel(), newTimingModel()} {
		model.jitter, model.hostLag, model.proberLag = 0, 0, 0
		sweep := generateSweep(model, 1)
		sweep.addQueues(0.04, func(int) int { return 0 })
		measured := sweep.measureAccuracy(sweep.estimateDelays(t))
		assert.GreaterOrEqual(t, measured.coverage, 0.99, "timingBatchCount %d", model.timingBatchCount)
	}
}

func TestEpisodesAreFoundInWaves(t *testing.T) {
	t.Parallel()
	const laggingBatch = 3
	model := newSweepModel()
	model.batchCount = 10
	sweep := generateSweep(model, 1)
	for _, observation := range sweep.results[laggingBatch].Observations {
		for index := range observation.Hits {
			observation.Hits[index].At += measurement.Microseconds(sweep.random.IntN(40_000))
		}
	}
	estimator := sweep.buildEstimator()
	fit, err := estimator.fitOffsets(estimator.collectSamples(sweep.links))
	require.NoError(t, err)
	for batch, samples := range fit.batchSamples {
		var levels []float64
		for _, timing := range samples {
			levels = append(levels, float64(timing.episodeLevel))
		}
		assert.Equal(t, batch == laggingBatch, computeQuantile(levels, 0.5) > 2, "batch %d", batch)
	}
}
