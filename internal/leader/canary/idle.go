package canary

import (
	"time"

	"gossipmap/internal/measurement"
)

// A non-expiring relay with a finite expiry loses a canary that is idle for longer. A test that has passed
// therefore covers only the batches whose channel was once idle for as long as the canaries were.

const (
	// firstGroup holds the canaries that set that time. The others add only the non-expiring relays with few links.
	firstGroup measurement.CanaryMask = 1<<measurement.MaxCanaryBurst - 1
	// usualBurstDelay covers the spread of a seed, the wait for a turn and the writes of a burst.
	usualBurstDelay = 3500 * time.Millisecond
)

// getIdleTime returns the longest time for which one of canaries can have been idle at a non-expiring relay.
func (t *Test) getIdleTime(canaries measurement.CanaryMask, at time.Time) (longest time.Duration) {
	for index, c := range t.record.Channels {
		if canaries>>index&1 != 0 {
			longest = max(longest, t.Pool.Anchor.Convert(at).Sub(c.RelayedAt))
		}
	}
	return longest
}

// recordInjection takes a burst whose versions have reached their sources by endedAt.
func (t *Test) recordInjection(canaries measurement.CanaryMask, endedAt time.Time) {
	t.record.Injected, t.record.IdleTime = t.record.Injected|canaries, max(t.record.IdleTime, t.getIdleTime(canaries&firstGroup, endedAt))
}

// GetRequiredIdleTime is an estimate until firstGroup has been injected. Only the second proofs wait for that.
func (t *Test) GetRequiredIdleTime() time.Duration {
	if t.IsEnabled && !t.instant.IsZero() && (t.roles == nil || t.getActiveCanaries()&firstGroup&^t.record.Injected != 0) {
		return max(t.record.IdleTime, t.getLifetime()+usualBurstDelay)
	}
	return t.record.IdleTime
}

// SetInstant takes the cluster time after which exclusive batches are second proofs, or zero if there is none.
func (t *Test) SetInstant(instant time.Time) { t.instant = instant }

// CoversSecondProofs reports whether the canaries so far cover every exclusive batch since the instant.
// It is true during a burst, whose end can lengthen their idle time again.
func (t *Test) CoversSecondProofs() bool {
	return t.instant.IsZero() || t.record.IsInjecting ||
		!t.Pool.HasUseBelow(t.record.IdleTime, t.instant)
}
