package channel

import (
	"slices"
	"time"
)

// The age of a fill or a canary must never be understated, so it is measured in cluster time and
// not on the pool's clock. A new leader's cluster time can come from wall clocks, and so can lag
// that of its predecessor. Only the monotonic clock of a prober that has outlived both shows by how much.

// RetainSavedClocks prepares AccountForOutage if the pool, its canaries and its supply have started with any channel.
func (p *Pool) RetainSavedClocks() {
	if p.hasAnyChannel() {
		p.predecessor = new(p.record)
	}
}

// AccountForOutage corrects the saved times for the period without a leader, or discards the
// fills and the canaries if its length is unknown. Only its first call has an effect, and must precede
// this leader's first release and first save.
func (p *Pool) AccountForOutage(now time.Time) {
	saved := p.predecessor
	if p.predecessor = nil; saved == nil {
		return
	}
	if savedAt, uncertainty, isKnown := p.Issuer.Fleet.DateReadings(saved.ProberClocks); isKnown {
		shortestOutage := max(0, saved.SavedAt-p.readClock(savedAt)-uncertainty)
		for _, c := range p.Supply.record.Channels {
			c.RelayedUntil -= shortestOutage
		}
		p.subtractClockLag(max(0, saved.ClusterTime.Sub(p.Anchor.Convert(savedAt))+uncertainty), now)
	} else {
		p.discardUndatedChannels(now)
	}
	p.Supply.saveRecord(now)
	p.Canaries.saveRecord()
}

// SkipSeed keeps the seed of an earlier leader, whose release time is not corrected, from adding canaries.
func (t *CanaryTest) SkipSeed(seed Relay) {
	t.record.LastSeed = max(t.record.LastSeed, seed.Slot.Channel)
}

func (p *Pool) subtractClockLag(lag time.Duration, now time.Time) {
	for _, c := range p.Supply.record.Channels {
		c.ReleasedAt = c.ReleasedAt.Add(-lag)
	}
	for _, c := range p.channels {
		if c.Fill != nil {
			c.Fill.ReleasedAt = c.Fill.ReleasedAt.Add(-lag)
			p.saveChannel(c, now)
		}
	}
	for index, c := range p.Canaries.record.Channels {
		p.Canaries.record.Channels[index].RelayedAt = c.RelayedAt.Add(-lag)
	}
}

func (p *Pool) discardUndatedChannels(now time.Time) {
	p.Supply.record.Channels = nil
	for _, c := range slices.Clone(p.channels) {
		if c.Fill != nil || c.IsControl && !p.Supply.record.HasSeeded { // new fills follow new control channels
			p.RemoveChannel(c.NextSlot.Channel, now)
		}
	}
	if len(p.Canaries.record.Channels) > 0 && !p.Canaries.HasPassed() {
		p.Canaries.Restart()
	}
}
