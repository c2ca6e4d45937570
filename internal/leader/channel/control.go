package channel

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// A control channel starts before the fills, and is then only renewed until the proofs are complete. A hidden
// peer that has lost a fill, by a restart or by eviction, has lost the control channels too, and so cannot relay on them.

// controlChannelCount allows for abandoned batches, each of which ends its channel.
const controlChannelCount = minChannelCount

// listChannels returns a new list of either the control channels or the others.
func (p *Pool) listChannels(isControl bool) []*Channel {
	return slices.DeleteFunc(slices.Clone(p.channels), func(c *Channel) bool { return c.IsControl != isControl })
}

// HasControlChannel reports whether the pool has a control channel.
func (p *Pool) HasControlChannel() bool { return len(p.listChannels(true)) > 0 }

// LacksControlChannels reports whether further control channels must start before the first fill.
// Once a channel has been seeded again, a new control channel would not cover its proofs.
func (s *Supply) LacksControlChannels() bool {
	if s.record.BaselineCount < measurement.MinFillRoundCount { // the round ends before its instant
		return false
	}
	return len(s.record.Channels) == 0 && !s.record.HasSeeded && len(s.Pool.listChannels(true)) < controlChannelCount
}

// addControlChannel takes the release of the fill that starts a control channel.
func (s *Supply) addControlChannel(slot measurement.Slot, plan *measurement.Plan, now time.Time) {
	s.Pool.addRecord(Record{NextSlot: measurement.Slot{Channel: slot.Channel, ReleaseSequence: 1 + uint32(len(plan.Layers))}, IsControl: true}, now)
	s.Pool.ReserveChannel(now)
}
