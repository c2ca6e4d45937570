package delay

import (
	"math/rand/v2"
	"slices"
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

func TestTransitsAreInterpreted(t *testing.T) {
	calculator := announceCalculator{
		offsetFit: &offsetFit{relay: getRelayModel(RelayPushOrAnnounce)}, medianProcessing: 2, maxProcessing: 50, medianWait: 500, maxWait: 700,
	}
	for _, test := range []struct {
		name                      string
		transits                  []float64
		delay, maxError, maxWidth float64
	}{
		{"push and announcement", []float64{92, 770}, 90, 1, 60},
		{"slow push and announcement", []float64{752, 755, 2750}, 750, 1, 60},
		{"only slow pushes", []float64{752, 755}, 750, 700, 750},
		{"few announcements", []float64{770, 775}, 90, 1, 760},
		{"many announcements", []float64{770, 771, 772, 773, 774}, 90, 1, 110},
		{"shortcut beside a slow link", []float64{148, 704, 2609, 2640}, 702, 1, 760},
		{"stalled echo of the source", []float64{-208, 42, 636}, 40, 1, 60},
		{"stalled push", []float64{182, 650}, 50, 130, 200},
		{"stalled announcement", []float64{770, 771, 772, 773, 774, 15000}, 90, 1, 760},
		{"shortcut through a hidden relay", []float64{60, 1310}, 270, 220, 310},
	} {
		actual := calculator.interpretTransits(test.transits, 1)
		assert.True(t, actual.Lower <= test.delay && test.delay <= actual.Upper, "%s: %+v", test.name, actual)
		assert.InDelta(t, test.delay, actual.Estimate, test.maxError, test.name)
		assert.LessOrEqual(t, actual.Upper-actual.Lower, test.maxWidth, test.name)
	}
}

// A hidden node is 20 ms from each end. A marker takes 44 ms, or about 540 ms more for each of its links that announces.
func TestTransitsWithTwoAnnouncementsWidenBounds(t *testing.T) {
	calculator := announceCalculator{
		offsetFit: &offsetFit{relay: getRelayModel(RelayPushOrAnnounce)}, medianProcessing: 2, maxProcessing: 50, medianWait: 500, maxWait: 700,
	}
	for linkDelay, transits := range map[float64][]float64{
		700:  {44, 45, 582, 584, 585, 586, 702, 1122, 1125},
		2000: {44, 582, 584, 585, 586, 1121, 1122, 1125},
	} {
		actual := calculator.interpretTransits(transits, 1)
		assert.True(t, actual.Lower <= linkDelay && linkDelay <= actual.Upper, "delay %g: %+v", linkDelay, actual)
	}
	stalled := append(slices.Repeat([]float64{44}, 10), append(slices.Repeat([]float64{630}, 20), 3000, 9000)...)
	assert.Less(t, calculator.interpretTransits(stalled, 1).Upper, 100.0, "two stalls among 32 transits")
	assert.Less(t, calculator.interpretTransits([]float64{44, 45, 630, 631, 18000, 18500}, 1).Upper, 100.0, "stalls above any link's announcement")
}
