package delay

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFewDeferredPairsKeepTheMeanJitter(t *testing.T) {
	t.Parallel()
	model := newSweepModel()
	model.peerCount, model.linkCount, model.timingBatchCount, model.oppositeShare = 1000, 800, model.batchCount, 1
	model.hostLag, model.proberLag = 0, 0
	const seedCount = 5
	meanJitter := 0.0
	for seed := range uint64(seedCount) {
		sweep := generateSweep(model, seed)
		estimator := sweep.buildEstimator()
		fit, err := estimator.fitOffsets(estimator.collectSamples(sweep.links))
		require.NoError(t, err)
		t.Logf("seed %d: jitter %.2f ms", seed, fit.jitter)
		meanJitter += fit.jitter / seedCount
	}
	assert.InEpsilon(t, model.jitter, meanJitter, 0.1)
}
