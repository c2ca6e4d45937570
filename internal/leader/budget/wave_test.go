package budget

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaveBoundGivesAllPeersTheRiskOfOne(t *testing.T) {
	const jitter, slack, trialCount = 10 * time.Millisecond, 30 * time.Millisecond, 20_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, step := range []time.Duration{0, time.Millisecond, 100 * time.Millisecond} {
		delays, lateCount := make([]time.Duration, 100), 0
		for index := range delays {
			delays[index] = time.Duration(index) * step
		}
		bound := BoundWave(delays, jitter)
		for range trialCount {
			for _, delay := range delays {
				if delay+time.Duration(random.ExpFloat64()*float64(jitter)) > bound+slack {
					lateCount++
				}
			}
		}
		require.InDelta(t, 0.05, float64(lateCount)/trialCount, 0.006, "step %s", step)
		require.Equal(t, delays[len(delays)-1], BoundWave(delays, 0))
	}
}
