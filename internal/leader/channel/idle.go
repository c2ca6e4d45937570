package channel

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// A keeper with a finite expiry loses a canary that is idle for longer. A test that has passed
// therefore covers only the batches whose channel was once idle for as long as the canaries were.

const (
	// firstGroup holds the canaries that set that time. The others add only the keepers with few links.
	firstGroup measurement.CanaryMask = 1<<measurement.MaxCanaryBurst - 1
	// usualBurstDelay covers the spread of a seed, the wait for a turn and the writes of a burst.
	usualBurstDelay = 3500 * time.Millisecond
)

// channelUse is the release of an exclusive batch.
type channelUse struct {
	// At is a cluster time, and IdleTime was then the channel's Record.LongestIdleTime.
	At       time.Time
	IdleTime time.Duration
}

// getIdleTime returns the longest time for which one of canaries can have been idle at a keeper.
func (t *CanaryTest) getIdleTime(canaries measurement.CanaryMask, at time.Time) (longest time.Duration) {
	for index, c := range t.record.Channels {
		if canaries>>index&1 != 0 {
			longest = max(longest, t.Pool.Anchor.Convert(at).Sub(c.RelayedAt))
		}
	}
	return longest
}

// recordInjection takes a burst whose versions have reached their sources by endedAt.
func (t *CanaryTest) recordInjection(canaries measurement.CanaryMask, endedAt time.Time) {
	t.record.Injected, t.record.IdleTime = t.record.Injected|canaries, max(t.record.IdleTime, t.getIdleTime(canaries&firstGroup, endedAt))
}

// getRequiredIdleTime is an estimate until firstGroup has been injected. Only the second proofs wait for that.
func (t *CanaryTest) getRequiredIdleTime() time.Duration {
	if t.IsEnabled && !t.instant.IsZero() && (t.roles == nil || t.getActiveCanaries()&firstGroup&^t.record.Injected != 0) {
		return max(t.record.IdleTime, t.getLifetime()+usualBurstDelay)
	}
	return t.record.IdleTime
}

// SetInstant takes the cluster time after which exclusive batches are second proofs, or zero if there is none.
func (t *CanaryTest) SetInstant(instant time.Time) { t.instant = instant }

// CoversSecondProofs reports whether the canaries so far cover every exclusive batch since the instant.
// It is true during a burst, whose end can lengthen their idle time again.
func (t *CanaryTest) CoversSecondProofs() bool {
	return t.instant.IsZero() || t.record.IsInjecting ||
		!slices.ContainsFunc(t.Pool.record.Uses, func(use channelUse) bool { return use.IdleTime < t.record.IdleTime && !use.At.Before(t.instant) })
}

// getIdleWait returns the time from at until the canaries cover a batch on c.
func (p *Pool) getIdleWait(c *Channel, at poolTime) time.Duration {
	required := p.Canaries.getRequiredIdleTime()
	switch {
	case c.LongestIdleTime >= required:
		return 0
	case c.IsRelaying:
		return required
	}
	return max(0, c.RelayedUntil+required-at)
}

// recordUse ends an idle period of c.
func (p *Pool) recordUse(c *Channel, now time.Time) {
	c.LongestIdleTime = max(c.LongestIdleTime, p.readClock(now)-c.RelayedUntil)
	p.record.Uses = slices.DeleteFunc(p.record.Uses, func(use channelUse) bool { return use.IdleTime >= c.LongestIdleTime })
	p.record.Uses = append(p.record.Uses, channelUse{p.Anchor.Convert(now), c.LongestIdleTime})
}
