package delay

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
)

// addRouteDelays lengthens the prober connections of every fifth peer in results.
func addRouteDelays(results []*measurement.Result, toPeer, toProber measurement.Microseconds) {
	for _, result := range results {
		for _, observation := range result.Observations {
			for index := range observation.Peers {
				if record := &observation.Peers[index]; record.Peer%5 == 0 {
					if record.RoundTrip += toPeer + toProber; record.EchoAt != 0 {
						record.EchoAt += toProber
					}
				}
			}
			for index := range observation.Hits {
				if hit := &observation.Hits[index]; hit.Peer%5 == 0 {
					hit.At += toProber
				}
			}
		}
	}
}

func TestBoundsCoverDelaysAcrossARouteChange(t *testing.T) {
	for name, change := range map[string]struct {
		firstBatch, endBatch int
		toPeer, toProber     measurement.Microseconds
	}{
		"rise":             {60, 120, 30_000, 30_000},
		"fall":             {0, 60, 30_000, 30_000},
		"temporary rise":   {30, 90, 30_000, 30_000},
		"return path only": {60, 120, 0, 30_000},
		"small rise":       {60, 120, 10_000, 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := newSweepModel()
			model.peerCount, model.linkCount = 200, 800
			for seed := range uint64(3) {
				sweep := generateSweep(model, seed)
				addRouteDelays(sweep.results[change.firstBatch:change.endBatch], change.toPeer, change.toProber)
				actual := sweep.measureAccuracy(sweep.estimateDelays(t))
				t.Logf("seed %d: %+v", seed, actual)
				assert.GreaterOrEqual(t, actual.coverage, 0.95)
			}
		})
	}
}
