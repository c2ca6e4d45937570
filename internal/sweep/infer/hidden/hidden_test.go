package hidden

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
)

func TestBasePassCountKeepsGeometricSurvivorsBelowTheLimit(t *testing.T) {
	const sweepCount, limit = 200, 0.05
	random := rand.New(rand.NewPCG(1, 1))
	for _, passProbability := range []float64{0.2, 0.5, 0.7} {
		for _, falsePairCount := range []int{10, 1000} {
			survivorSum := 0.0
			for range sweepCount {
				margins := make([]int, falsePairCount)
				for index := range margins {
					for random.Float64() < passProbability {
						margins[index]++
					}
				}
				survivorSum += float64(falsePairCount) * math.Pow(passProbability, float64(fitTail(margins).chooseBasePassCount()))
			}
			assert.Less(t, survivorSum/sweepCount, limit, "%d pairs at probability %g", falsePairCount, passProbability)
		}
	}
}

func TestSharedRelayNeedsMoreCommonPartnersThanChance(t *testing.T) {
	hasSharedRelay := func(partnerCount, commonCount int) bool {
		graph := intermittenceGraph{partners: make([][]measurement.PeerIndex, 3000), longestRuns: make([][3]int, 2)}
		for index := range partnerCount {
			graph.addPartner(0, measurement.PeerIndex(2+index), 1)
			graph.addPartner(1, measurement.PeerIndex(2+index+partnerCount-commonCount), 1)
		}
		return graph.hasSharedRelay(&infer.History{A: 0, B: 1})
	}
	assert.False(t, hasSharedRelay(3, 0))
	assert.True(t, hasSharedRelay(3, 1))
	assert.False(t, hasSharedRelay(30, 2))
	assert.True(t, hasSharedRelay(30, 4))
}
