package budgettest

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"gossipmap/internal/measurement"
)

// The schedules from firstTimingSeed on have timing batches. From firstMixedSeed on, ordinary layers precede the deferred ones.
const firstTimingSeed, firstMixedSeed = 1 << 20, 1 << 21

func TestBudgetHoldsWithDeferredMarkers(t *testing.T) {
	for _, firstSeed := range []uint64{firstTimingSeed, firstMixedSeed} {
		for seed := range *seedCount / 4 {
			t.Run(strconv.FormatUint(firstSeed+seed, 10), func(t *testing.T) {
				t.Parallel()
				runSchedule(t, firstSeed+seed, seed%3 != 0, float64(seed%5/4), 0)
			})
		}
	}
}

// deferMarkers turns most plans into timing batches, in which some of the sinks are the sources. Random
// levels leave decoys unreplaced, and let markers travel along chains of sinks.
func deferMarkers(plan measurement.Plan, isMixed bool, random *rand.Rand) measurement.Plan {
	if random.IntN(3) == 0 {
		return plan
	}
	plan.MarkerWindow = drawDuration(random, 100*time.Millisecond, 4*time.Second)
	for index, ordinary := range plan.Layers {
		if isMixed && index < len(plan.Layers)-1 {
			continue
		}
		layer := measurement.Layer{IsDeferred: true}
		for _, peer := range ordinary.Sinks {
			if level := uint8(random.Uint32()); random.IntN(2) == 0 {
				layer.Sources, layer.SourceLevels = append(layer.Sources, peer), append(layer.SourceLevels, level)
			} else {
				layer.Sinks, layer.SinkLevels = append(layer.Sinks, peer), append(layer.SinkLevels, level)
			}
		}
		plan.Layers[index] = layer
	}
	return plan
}
