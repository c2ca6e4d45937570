package delay

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

// newSparseModel returns a network in which the fit has about as many parameters as links.
func newSparseModel() sweepModel {
	model := newSweepModel()
	model.peerCount, model.linkCount, model.regionCount, model.batchCount, model.oppositeShare = 38, 56, 3, 50, 0.95
	return model
}

func TestSmallMapsReachRequiredCoverage(t *testing.T) {
	for name, hostLag := range map[string]float64{"low lag": 0.2, "host lag": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := newSparseModel()
			model.hostLag = hostLag
			var failedSeeds []uint64
			for seed := range uint64(100) {
				sweep := generateSweep(model, seed)
				if sweep.measureAccuracy(sweep.estimateDelays(t)).coverage < 0.95 {
					failedSeeds = append(failedSeeds, seed)
				}
			}
			assert.LessOrEqual(t, len(failedSeeds), 1, "seeds with a coverage under 95%%: %v", failedSeeds)
		})
	}
}

// addStalls delays a share of the answers, and of the echoes at both probers, as a busy machine does.
func (s *syntheticSweep) addStalls(share, meanDuration float64) {
	drawStall := func() measurement.Microseconds {
		if s.random.Float64() >= share {
			return 0
		}
		return measurement.Microseconds(1000 * meanDuration * s.random.ExpFloat64())
	}
	for _, result := range s.results {
		echoStalls, hitStalls := make([]measurement.Microseconds, s.peerCount), make([]measurement.Microseconds, s.peerCount)
		for peer := range s.peerCount {
			echoStalls[peer], hitStalls[peer] = drawStall(), drawStall()
		}
		for _, observation := range result.Observations {
			for index := range observation.Peers {
				record := &observation.Peers[index]
				if record.RoundTrip += drawStall(); record.EchoAt != 0 {
					record.EchoAt += echoStalls[record.Peer]
				}
			}
			for index, hit := range observation.Hits {
				observation.Hits[index].At += hitStalls[hit.Peer]
			}
		}
	}
}

func TestRareStallsKeepTheCoverageOfSmallMapsWithoutJitter(t *testing.T) {
	t.Parallel()
	model := newSparseModel()
	model.peerCount, model.jitter, model.hostLag, model.proberLag, model.proofCount = 50, 0, 0.05, 0.02, 3
	for seed := range uint64(30) {
		sweep := generateSweep(model, seed)
		sweep.addStalls(0.05, 3)
		measured := sweep.measureAccuracy(sweep.estimateDelays(t))
		assert.GreaterOrEqual(t, measured.coverage, 0.95, "seed %d", seed)
		assert.Less(t, measured.medianHalfWidth, 10.0, "seed %d", seed)
	}
}

func TestJitterIsUnbiasedWithFewConnections(t *testing.T) {
	const seedCount = 20
	model := newSparseModel()
	meanJitter := 0.0
	for seed := range uint64(seedCount) {
		meanJitter += estimateJitter(generateSweep(model, seed).buildEstimator().roundTripChanges) / seedCount
	}
	assert.InEpsilon(t, model.jitter, meanJitter, 0.05)
}

func TestProofsOfOneFrameAreOneSample(t *testing.T) {
	const layerOffset = 6 // generateSweep uses the layers below it
	sweep := generateSweep(newSparseModel(), 1)
	expected := sweep.estimateDelays(t)
	for _, result := range sweep.results {
		for _, observation := range result.Observations {
			for _, hit := range slices.Clone(observation.Hits) {
				hit.Layer += layerOffset
				observation.Hits = append(observation.Hits, hit)
			}
		}
	}
	for index, transits := range sweep.links {
		repeated := transits[0]
		repeated.Layer += layerOffset
		sweep.links[index] = append(transits, repeated)
	}
	require.Equal(t, expected, sweep.estimateDelays(t))
}

func TestNegativeTransitsGiveWideBoundsAndAPositiveEstimate(t *testing.T) {
	sweep := generateSweep(newSweepModel(), 1)
	for _, transit := range sweep.links[0] {
		for _, observation := range sweep.results[transit.Batch].Observations {
			for index := range observation.Peers {
				if record := &observation.Peers[index]; record.Peer == transit.Source && record.EchoAt != 0 {
					record.EchoAt += 500_000
				}
			}
		}
	}
	delay := sweep.estimateDelays(t)[0]
	assert.Zero(t, delay.Lower)
	assert.Greater(t, delay.Estimate, sweep.jitter)
	assert.Greater(t, delay.Upper, sweep.delays[0])
}
