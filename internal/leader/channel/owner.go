package channel

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/measurement"
)

// Owner decides the use of a dedicated channel. The pool renews such a channel, and never chooses it for a batch.
type Owner interface {
	// GetEarliestRelease returns the time before which no batch may be released on the channel.
	GetEarliestRelease() Time
	// GetHiddenExpiry returns the time after which every hidden peer that can relay on the channel has lost it,
	// if that can be later than its lifetime implies, and otherwise 0.
	GetHiddenExpiry() Time
	// HasFilled reports whether peer has received blockers at the sequences of the channel's batch.
	HasFilled(peer measurement.PeerIndex) bool
	// CanRelease is false if the planned batch must be abandoned.
	CanRelease() bool
	// RecordPlan reports whether the channel has room for a batch of layerCount layers, and then takes that batch.
	RecordPlan(layerCount int, now time.Time) bool
	// RecordRelease completes the history of that batch.
	RecordRelease(history *measurement.ChannelHistory, now time.Time)
}

// AddDedicatedChannel adds a channel whose first sequence is being released.
func (p *Pool) AddDedicatedChannel(nextSlot measurement.Slot, owner Owner, now time.Time) {
	p.addChannel(&Channel{Record: Record{NextSlot: nextSlot, Confirmed: &bitset.BitSet{}}, Owner: owner}, now)
}

// OfferChannel returns the members of a batch on the dedicated channel c at releaseAt, or nil if it cannot have one.
func (p *Pool) OfferChannel(c *Channel, releaseAt time.Time) *Choice {
	return c.newChoice(c.listHolders(p.ReadClock(releaseAt), p.getChannelLifetime(c)), p.ListRelaying())
}

// ListGapPeers returns the relaying peers that have never shown the start of a dedicated channel. It omits
// a peer that can still hold the channel, because staging would renew it there.
func (p *Pool) ListGapPeers(choice *Choice, now time.Time) []measurement.PeerIndex {
	c := choice.Channel
	holders := c.listHolders(p.ReadClock(now), p.getChannelLifetime(c))
	if holders == nil {
		return nil
	}
	return ListIndexes(p.ListRelaying().Difference(choice.Members).Difference(holders).Difference(c.Confirmed))
}
