package sweep_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
)

func isTimingResult(event measurement.Event) bool {
	return event.Result != nil && event.Result.Batch.IsTiming()
}

func TestOnlyNoisyTimingAddsTimingBatchesAndTheyEnd(t *testing.T) {
	t.Parallel()
	run, random := startRunWithSettings(t, sweeptest.NewRandomNetwork(400, 1200, 1), keepSettings), rand.New(rand.NewPCG(1, 1))
	finishRun(t, run)
	require.False(t, slices.ContainsFunc(run.Events, isTimingResult))
	quietDuration := run.Elapsed
	for _, event := range run.Events {
		if event.Result == nil {
			continue
		}
		for _, observation := range event.Result.Observations {
			for index := range observation.Hits {
				observation.Hits[index].At += measurement.Microseconds(random.IntN(60_000))
			}
		}
	}
	require.NoError(t, run.ReplaceEngine())
	finishRun(t, run)
	assert.True(t, slices.ContainsFunc(run.Events, isTimingResult))
	assert.Less(t, run.Elapsed, quietDuration*3/2)
}
