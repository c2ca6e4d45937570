package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/harness/measure"
)

// newSweepResult returns a sweep that is requested at the zero time.
func newSweepResult(duration time.Duration, advanceSeconds ...float64) []measure.SweepResult {
	result := measure.SweepResult{EndedAt: time.Time{}.Add(duration)}
	for _, seconds := range advanceSeconds {
		result.Advances = append(result.Advances, measure.Advance{Seconds: seconds})
	}
	return []measure.SweepResult{result}
}

func TestComputeStallAttributesIntervalsToFaults(t *testing.T) {
	intervals := listIntervals(newSweepResult(time.Minute, 2, 4, 6, 8, 13, 15, 17, 26, 28, 30, 32, 34, 36, 38, 40), time.Time{}, time.Minute)
	faults := []FaultReport{
		{Applied: true, StartSeconds: 5, EndSeconds: 60},
		{Applied: true, StartSeconds: 18, EndSeconds: 19},
		{Applied: true, StartSeconds: 27, EndSeconds: 28},
		{Applied: false},
	}
	for index, expected := range []float64{3, 7, 0, 0} {
		require.InDelta(t, expected, computeStall(intervals, faults[index], faults), 1e-9, "faults[%d]", index)
	}
}

func TestComputeStallExcludesOnlyThePlannedWait(t *testing.T) {
	for name, test := range map[string]struct {
		isIdle                  bool
		expiry                  time.Duration
		outageSeconds, expected float64
	}{
		"gap that outlasts the horizon": {false, time.Minute, 0, 33},
		"planned wait":                  {true, 40 * time.Second, 0, 0},
		"extended wait":                 {true, 30 * time.Second, 0, 10},
		"outage in the wait":            {true, 40 * time.Second, 9, 9},
	} {
		results := newSweepResult(47*time.Second, 2, 4, 6, 8, 43, 45)
		results[0].Advances[3].IsIdle, results[0].Advances[4].OutageSeconds = test.isIdle, test.outageSeconds
		intervals := listIntervals(results, time.Time{}.Add(time.Second), test.expiry)
		require.InDelta(t, test.expected, computeStall(intervals, FaultReport{Applied: true, StartSeconds: 7, EndSeconds: 9}, nil), 1e-9, name)
	}
}

func TestComputeStallCountsASweepWithoutABatch(t *testing.T) {
	intervals := listIntervals(newSweepResult(time.Minute), time.Time{}, time.Minute)
	require.InDelta(t, 60, computeStall(intervals, FaultReport{Applied: true}, nil), 1e-9)
}
