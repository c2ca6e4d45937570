package channel

import (
	"slices"
	"time"
)

// The age of a fill or a canary must never be understated, so it is measured in cluster time and
// not on the pool's clock. A new leader's cluster time can come from wall clocks, and so can lag
// that of its predecessor. Only the monotonic clock of a prober that has outlived both shows by how much.

// ClockUser saves times of the pool's clock, and cluster times, for channels of its own.
type ClockUser interface {
	// HasTimes reports whether it has saved any.
	HasTimes() bool
	// CorrectTimes takes an upper bound of the lag of cluster time.
	CorrectTimes(clockLag time.Duration, now time.Time)
	// DiscardTimes replaces CorrectTimes if that bound is unknown.
	DiscardTimes(now time.Time)
}

// RetainSavedClocks prepares AccountForOutage. The pool and its ClockUsers must have started.
func (p *Pool) RetainSavedClocks() {
	if p.hasTimes() {
		p.predecessor = new(p.record)
	}
}

func (p *Pool) hasTimes() bool {
	return len(p.channels) > 0 || slices.ContainsFunc(p.ClockUsers, ClockUser.HasTimes)
}

// AccountForOutage advances the pool's clock by a lower bound of the time without a leader, and lets the ClockUsers correct their times.
// Only its first call has an effect, and must precede this leader's first release and first save.
func (p *Pool) AccountForOutage(now time.Time) {
	saved := p.predecessor
	if p.predecessor = nil; saved == nil {
		return
	}
	savedAt, uncertainty, isKnown := p.Issuer.Fleet.DateReadings(saved.ProberClocks)
	clockLag := max(0, saved.ClusterTime.Sub(p.Anchor.Convert(savedAt))+uncertainty)
	if isKnown { // without clockLag, a saved time could become an earlier cluster time than a batch has stated
		p.origin = p.origin.Add(-max(0, saved.SavedAt-p.ReadClock(savedAt)-uncertainty-clockLag))
	}
	for _, user := range p.ClockUsers {
		if isKnown {
			user.CorrectTimes(clockLag, now)
		} else {
			user.DiscardTimes(now)
		}
	}
	p.SaveClock(now)
}
