package delay

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
)

// addProcessingTimes delays each hit, equally in both of its readings, by 2 ms plus
// an exponential time with the given mean.
func addProcessingTimes(results []*measurement.Result, mean float64) {
	for _, result := range results {
		for _, observation := range result.Observations {
			for index, hit := range observation.Hits {
				random := rand.New(rand.NewPCG(uint64(result.Batch.ID), uint64(hit.Peer)))
				observation.Hits[index].At += measurement.Microseconds(1000 * (2 + mean*random.ExpFloat64()))
			}
		}
	}
}

func TestAnnounceBoundsIncludeProcessingTime(t *testing.T) {
	for _, mean := range []float64{0, 15, 100} {
		model := newSweepModel()
		model.announcedShare = 0.7
		sweep := generateSweep(model, 1)
		addProcessingTimes(sweep.results, mean)
		actual := sweep.measureAccuracy(sweep.estimateDelays(t))
		t.Logf("mean processing time %g ms: %+v", mean, actual)
		assert.GreaterOrEqual(t, actual.coverage, 0.95)
		assert.LessOrEqual(t, actual.medianHalfWidth, 60+3*mean)
	}
}
