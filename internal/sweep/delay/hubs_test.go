package delay

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// generateHubSweep returns a sweep of deferred samples, in which one of 4 hubs is the source of each.
func generateHubSweep(seed uint64) *syntheticSweep {
	model := newSweepModel()
	model.hubCount, model.linkCount, model.regionCount, model.batchCount, model.proofCount, model.oppositeShare = 4, 2000, 1, 8, 4, 0
	model.timingBatchCount, model.hostLag, model.proberLag = model.batchCount, 0, 0
	return generateSweep(model, seed)
}

func TestEchoesThatSamplesShareGiveNoQuietPeriod(t *testing.T) {
	t.Parallel()
	var pairs []samplePair
	for index := range 4096 {
		newSample := func(batch int, residual float64) *sample {
			return &sample{relayedAt: float32(1000*batch + 200*(index%2)), transit: 20 + float64(index)/100 + residual}
		}
		pairs = append(pairs, samplePair{first: newSample(0, 0), second: newSample(1, 2)})
	}
	assert.InDelta(t, 2, newEpisodeFinder(pairs, len(pairs)/pairsPerPeriod).refineLevels(), 1e-3)
}

func TestFitStatesTheErrorOfTheLegsOfHubs(t *testing.T) {
	t.Parallel()
	sweep := generateHubSweep(1)
	estimator := sweep.buildEstimator()
	fit, err := estimator.fitOffsets(estimator.collectSamples(sweep.links))
	require.NoError(t, err)
	for hub, connections := range fit.model.registry.peerConnections[:sweep.hubCount] {
		priorWeight := 0.0
		for _, connection := range connections {
			priorWeight += math.Pow(legAsymmetryDeviation*fit.model.getLeg(connection), -2)
		}
		// No sample has the opposite direction, so only the priors limit the error that all legs of a hub share.
		deviation := math.Sqrt(fit.computeErrorVariance([]term{{int32(fit.model.knotCount) + connections[0], 1}}))
		assert.Greater(t, deviation, 0.8/math.Sqrt(priorWeight), hub)
	}
}
