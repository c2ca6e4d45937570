package budget

import (
	"math"
	"slices"
	"time"

	"gossipmap/internal/timing"
)

// Jitter exceeds slackFactor times its mean in one frame of a million.
const slackFactor = 14

// GetSlack returns the time by which the spacing exceeds the flood window, for a mean jitter.
func GetSlack(jitter time.Duration) time.Duration {
	return max(timing.MinBurstSlack, slackFactor*jitter)
}

// BoundWave returns the time from the start of a release at which its spacing begins.
//
// With exponential jitter, the chance that a peer's burst meets its next one on a link grows by a
// factor of e for each mean jitter by which the peer has echoed later. The result is the delay at which
// one peer would have the chance that all of echoDelays have together.
func BoundWave(echoDelays []time.Duration, jitter time.Duration) time.Duration {
	bound := max(0, slices.Max(echoDelays))
	if jitter > 0 {
		weight := 0.0
		for _, delay := range echoDelays {
			weight += math.Exp(float64(delay-bound) / float64(jitter))
		}
		bound += time.Duration(float64(jitter) * math.Log(max(1, weight)))
	}
	return bound
}
