package deferred

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
)

func newMonitor(jitter time.Duration, releaseLag, markerLag measurement.Microseconds) *LagMonitor {
	var monitor LagMonitor
	monitor.AddJitter(jitter)
	monitor.AddResult(&measurement.Result{Batch: &measurement.Batch{}, Observations: []*measurement.Observation{{ReleaseLag: releaseLag, MarkerLag: markerLag}}})
	return &monitor
}

// The lower limits above 0 are the means at which replays of real runs reached a half-width of 6 ms.
func TestPredictedSampleCountFollowsTheLag(t *testing.T) {
	for name, testCase := range map[string]struct {
		monitor            *LagMonitor
		minCount, maxCount float64
	}{
		"no lag, jitter measured too low": {newMonitor(1800*time.Microsecond, 6900, 0), 0, 0},
		"jitter hides the lag":            {newMonitor(10*time.Millisecond, 36_000, 0), 0, 0},
		"mild lag":                        {newMonitor(2140*time.Microsecond, 7700, 6200), 1.3, 1.7},
		"heavy lag":                       {newMonitor(2*time.Millisecond, 30_700, 6400), 1.6, 1.9},
		"noisy windows":                   {newMonitor(2500*time.Microsecond, 30_300, 9600), 1.9, 2.4},
	} {
		assert.GreaterOrEqual(t, testCase.monitor.PredictSampleCount(), testCase.minCount, name)
		assert.LessOrEqual(t, testCase.monitor.PredictSampleCount(), testCase.maxCount, name)
	}
}

func TestOnlyAReachableWidthRequiresFurtherSamples(t *testing.T) {
	monitor := newMonitor(2*time.Millisecond, 30_000, 6400)
	assert.Greater(t, monitor.ExtrapolateSampleCount(1.8, 6.3, 6), 1.9)
	assert.LessOrEqual(t, monitor.ExtrapolateSampleCount(1.8, 20, 6), 1.8)
	assert.Greater(t, monitor.ExtrapolateSampleCount(0, 20, 6), 1.6)
}
