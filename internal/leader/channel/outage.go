package channel

import (
	"slices"
	"time"
)

// The age of a fill or a canary must never be understated, so it is measured in cluster time and
// not on the pool's clock. A new leader's cluster time can come from wall clocks, and so can lag
// that of its predecessor. Only the monotonic clock of a prober that has outlived both shows by how much.

// RetainSavedClocks prepares AccountForOutage if the pool, its canaries and its pairs have started with any channel.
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
		for _, r := range p.Pairs.record.Pairs {
			r.FilledUntil -= shortestOutage
		}
		p.Pairs.Ignore.record.RelayedUntil -= shortestOutage
		p.subtractClockLag(max(0, saved.ClusterTime.Sub(p.Anchor.Convert(savedAt))+uncertainty))
	} else {
		p.discardUndatedChannels(now)
	}
	p.Pairs.saveRecord(now)
	p.Pairs.Ignore.saveRecord(now)
	p.Canaries.saveRecord()
}

// SkipSeed keeps the seed of an earlier leader, whose release time is not corrected, from adding canaries.
func (t *CanaryTest) SkipSeed(seed Relay) {
	t.record.LastSeed = max(t.record.LastSeed, seed.Slot.Channel)
}

func (p *Pool) subtractClockLag(lag time.Duration) {
	for _, r := range p.Pairs.record.Pairs {
		r.FilledAt = r.FilledAt.Add(-lag)
	}
	p.Pairs.Ignore.record.ReleasedAt = p.Pairs.Ignore.record.ReleasedAt.Add(-lag)
	for index, c := range p.Canaries.record.Channels {
		p.Canaries.record.Channels[index].RelayedAt = c.RelayedAt.Add(-lag)
	}
}

func (p *Pool) discardUndatedChannels(now time.Time) {
	for _, r := range slices.Clone(p.Pairs.record.Pairs) {
		p.Pairs.discardPair(r, now)
	}
	p.Pairs.Ignore.restart(now)
	if len(p.Canaries.record.Channels) > 0 && !p.Canaries.HasPassed() {
		p.Canaries.Restart()
	}
}
