package delay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
)

// A sweep withholds a link with StatusChanged. Probers mark no stall under 1.5 s as inexact.
func TestKnownBugStalledEchoMakesStableLinkLookChanged(t *testing.T) {
	model := newSweepModel()
	model.peerCount, model.linkCount = 100, 600
	const seedCount = 10
	changedCount := 0
	for seed := range uint64(seedCount) {
		sweep := generateSweep(model, seed)
		stalled := sweep.links[0][0] // the link's only sample before the instant
		for _, observation := range sweep.results[stalled.Batch].Observations {
			for index := range observation.Hits {
				if hit := &observation.Hits[index]; hit.Peer == stalled.Sink && hit.Source == stalled.Source {
					hit.At += 900_000
				}
			}
		}
		result, err := sweep.buildEstimator().EstimateLinks(sweep.links, time.Unix(int64(model.batchCount/2), 0))
		require.NoError(t, err)
		if result.Links[0].Status == StatusChanged {
			changedCount++
		}
	}
	knownbug.RequireSymptom(t, "map-14", changedCount > 0, "a link with a constant delay is changed in %d of %d sweeps", changedCount, seedCount)
}
