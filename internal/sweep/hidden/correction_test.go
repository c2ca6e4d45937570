package hidden

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Clocks 0 and 1 share hits, and so do 2 and 3. Only transits connect the two groups, and a tenth of those lag.
func TestCorrectionsRecoverTheErrorsOfClocksInTwoRegions(t *testing.T) {
	errors, random := []float64{9, 6, -4, -11}, rand.New(rand.NewPCG(1, 2))
	timeRelay := func(region int, at float64) (r relayTimes) {
		for clock := 2 * region; clock < 2*region+2; clock++ {
			r.addTime(clockTime{clock, at + errors[clock] + 2*random.NormFloat64()})
		}
		return r
	}
	var fit correctionFit
	for range 20 {
		var hits []relayTimes
		for index := range 40 {
			hits = append(hits, timeRelay(index%2, 500))
		}
		comparisons := compareSharedHits(hits)
		for index := range 10 {
			lag := float64(index/9) * 200
			comparisons = append(comparisons, compareTransit(timeRelay(index%2, 100), timeRelay(1-index%2, 150+lag), 50)...)
		}
		fit.addBatch(comparisons, len(errors))
	}
	assert.InDeltaSlice(t, errors, fit.corrections, 1)
}
