package channel

import (
	"slices"
	"time"
)

// channelUse is the release of an exclusive batch.
type channelUse struct {
	// At is a cluster time, and IdleTime was then the channel's Record.LongestIdleTime.
	At       time.Time
	IdleTime time.Duration
}

// getIdleWait returns the time from at until c has been idle for Pool.GetRequiredIdleTime.
func (p *Pool) getIdleWait(c *Channel, at Time) time.Duration {
	required := p.GetRequiredIdleTime()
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
	c.LongestIdleTime = max(c.LongestIdleTime, p.ReadClock(now)-c.RelayedUntil)
	p.record.Uses = slices.DeleteFunc(p.record.Uses, func(use channelUse) bool { return use.IdleTime >= c.LongestIdleTime })
	p.record.Uses = append(p.record.Uses, channelUse{p.Anchor.Convert(now), c.LongestIdleTime})
}

// HasBeenUsed reports whether an exclusive batch has been released.
func (p *Pool) HasBeenUsed() bool { return len(p.record.Uses) > 0 }

// HasUseBelow reports whether a batch from the cluster time since on had a channel that was never idle for idleTime.
func (p *Pool) HasUseBelow(idleTime time.Duration, since time.Time) bool {
	return slices.ContainsFunc(p.record.Uses, func(use channelUse) bool { return use.IdleTime < idleTime && !use.At.Before(since) })
}
