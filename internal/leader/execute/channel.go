package execute

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// An exclusive channel is the channel of a past open batch that probers renew at its
// members and that expires at every other peer. Such a peer then lacks the channel's first
// sequences, and cannot relay a later batch on it. docs/hidden-relays.md has the argument.

const (
	// The pool has minChannelCount to maxChannelCount channels. An abandoned batch
	// makes one unusable, and its replacement takes expiryWaitTime.
	minChannelCount = 5
	maxChannelCount = 6
	// expiryWaitTime is gossip.ChannelExpiry on a peer's slowest permitted clock.
	expiryWaitTime = gossip.ChannelExpiry + gossip.ChannelExpiry/maxClockDriftInverse
	// The pool gets a new channel every maxRotationInterval, or after minRotationInterval
	// if the reachable peers have changed.
	minRotationInterval = 30 * time.Second
	maxRotationInterval = 2 * time.Minute
	// maxSequenceCount keeps the pool and two removed channels within gossip.MaxHeldMessages.
	maxSequenceCount = gossip.MaxHeldMessages / (maxChannelCount + 2)
	// waitSaveInterval is the part of the wait for expiry that a leader change can lose.
	waitSaveInterval = time.Second
)

// channel is a channel that is exclusive, or will be.
type channel struct {
	channelRecord
	// exclusiveAt is when the channel has expired at all peers but its members.
	exclusiveAt time.Time
	// renewedAt is when the latest flight on the channel started.
	renewedAt time.Time
	// lapsed holds the members at which the channel has expired too, and gapped those that
	// have stopped relaying on it because they missed a sequence.
	lapsed, gapped bitset.BitSet
}

// channelRecord is the saved part of a channel.
type channelRecord struct {
	Sweep    measurement.SweepID
	NextSlot measurement.Slot
	Members  *measurement.Membership
	// Echoless holds the members that did not echo the open batch either.
	Echoless *bitset.BitSet
	// IsControl is true if the channel can serve before the control test has passed.
	// ControlPeer is then set, unless gossip reached no peer.
	IsControl   bool
	ControlPeer *measurement.PeerIndex
	// RemainingWait is the time from the save to exclusiveAt. A new leader waits for all
	// of it, because it cannot bound the age of the record without trusting a wall clock.
	RemainingWait time.Duration
	RenewalCount  uint32
}

// chooseChannel returns the exclusive channel that suits the next batch best. It returns
// nil if there is none, or if the pool needs an open batch.
func (e *Executor) chooseChannel(now time.Time) *channel {
	if !slices.ContainsFunc(e.flights, (*flight).canProvideChannel) && e.needsChannel(now) {
		return nil
	}
	var best *channel
	var bestMismatchCount int
	for _, c := range e.channels {
		if c.exclusiveAt.Sub(now) > e.preparationTime || e.needsControl() && !e.canControl(c) {
			continue
		}
		if mismatchCount := e.countMismatches(c); best == nil || mismatchCount < bestMismatchCount {
			best, bestMismatchCount = c, mismatchCount
		}
	}
	return best
}

// isChannelImminent reports whether an open batch would delay the first one on a channel.
func (e *Executor) isChannelImminent(now time.Time) bool {
	if len(e.channels) == 0 {
		return false
	}
	wait := e.channels[0].exclusiveAt.Sub(now) - e.preparationTime
	return wait > 0 && wait < gossip.FloodWindow
}

// countMismatches counts the listed peers that are reachable and cannot use c, and those
// that can relay on it unobserved.
func (e *Executor) countMismatches(c *channel) int {
	count := 0
	for peer, listed := range e.placement.roster.Listed {
		if listed && e.placement.isAvailable(peer) != c.isUsableAt(peer) {
			count++
		}
	}
	return count
}

func (c *channel) isUsableAt(peer int) bool {
	return c.Members.Contains(measurement.PeerIndex(peer)) && !c.lapsed.Test(uint(peer)) && !c.gapped.Test(uint(peer))
}

// isMajority reports whether peerCount exceeds half of the members.
func (c *channel) isMajority(peerCount int) bool {
	return 2*peerCount > c.Members.PeerCount-len(c.Members.Excluded)
}

func (e *Executor) needsChannel(now time.Time) bool {
	if len(e.channels) < minChannelCount || e.needsControl() && !slices.ContainsFunc(e.channels, e.canControl) {
		return e.sweep.Settings.ExclusiveChannels
	}
	newest := e.channels[len(e.channels)-1]
	age := now.Sub(newest.exclusiveAt) + expiryWaitTime
	return age > maxRotationInterval || age > minRotationInterval && e.countMismatches(newest) > 0
}

// canProvideChannel reports whether f is an open batch that this leader has released.
func (f *flight) canProvideChannel() bool {
	return f.Batch.Members == nil && f.release != nil && !f.restored
}

// retainChannel adds the channel of f to the pool, if it is needed there. No message of f
// can still be stored, and its members are the peers that confirmed it.
func (e *Executor) retainChannel(f *flight, now time.Time) {
	if !f.canProvideChannel() || f.echoless == nil || len(f.Batch.Unconfirmed) == f.Batch.PeerCount || !e.needsChannel(now) {
		return
	}
	lastStoreAt := clock.GetLater(e.pacer.GetSettleTime(f.release), f.lastWriteEndAt.Add(e.sweep.Settings.MaxLinkDelay))
	c := &channel{
		channelRecord: channelRecord{
			Sweep: e.sweep.ID, NextSlot: f.Slot, Echoless: f.echoless,
			Members: &measurement.Membership{PeerCount: f.Batch.PeerCount, Excluded: f.Batch.Unconfirmed},
		},
		exclusiveAt: lastStoreAt.Add(expiryWaitTime), renewedAt: f.plannedAt,
	}
	c.NextSlot.ReleaseSequence = 1 + uint32(len(f.Batch.Layers))
	// Every second channel is a control, so that an abandoned batch does not delay the test.
	if e.needsControl() && (len(e.channels) == 0 || !e.canControl(e.channels[len(e.channels)-1])) {
		e.makeControl(c, f)
	}
	e.channels = append(e.channels[max(0, len(e.channels)+1-maxChannelCount):], c)
	e.saveChannels(now)
}

// takeSlot returns the next slot of c, for a batch of layerCount layers.
func (e *Executor) takeSlot(c *channel, layerCount int, now time.Time) measurement.Slot {
	slot := c.NextSlot
	if c.NextSlot.ReleaseSequence += 1 + uint32(layerCount); c.NextSlot.ReleaseSequence >= maxSequenceCount {
		e.removeChannel(slot.Channel, now)
	}
	e.saveChannels(now)
	return slot
}

// recordLapses notes the members that have processed all versions of f and do not hold them.
func (e *Executor) recordLapses(f *flight, now time.Time) {
	c := e.findChannel(f.Slot.Channel)
	if c == nil {
		return
	}
	for peer, progress := range f.peers {
		if progress.delivered == f.getAllLayers() {
			c.lapsed.SetTo(uint(peer), !progress.staged)
		}
	}
	if c.isMajority(int(c.lapsed.Count())) {
		e.removeChannel(f.Slot.Channel, now)
	}
}

// recordEchoes applies the observations of f, which is about to be closed, to the pool.
func (e *Executor) recordEchoes(f *flight, now time.Time) {
	var holding, echoed bitset.BitSet
	for _, observation := range f.observations {
		for _, record := range observation.Peers {
			if record.EchoAt != 0 {
				echoed.Set(uint(record.Peer))
			} else if record.Held != 0 {
				holding.Set(uint(record.Peer))
			}
		}
	}
	f.echoless = holding.Difference(&echoed)
	c := e.findChannel(f.Slot.Channel)
	if c == nil {
		return
	}
	if c.gapped = *f.echoless.Difference(c.Echoless); c.gapped.Count() > echoed.Count() {
		e.removeChannel(f.Slot.Channel, now)
	} else if echoed.Any() && c.hasPassedControl(f) {
		e.counters.ControlledSweep = e.sweep.ID
	}
}

func (e *Executor) findChannel(id uint64) *channel {
	if index := slices.IndexFunc(e.channels, func(c *channel) bool { return c.NextSlot.Channel == id }); index >= 0 {
		return e.channels[index]
	}
	return nil
}

// removeChannel removes the channel with the given ID, if the pool has it.
func (e *Executor) removeChannel(id uint64, now time.Time) {
	if removed := e.findChannel(id); removed != nil {
		e.channels = slices.DeleteFunc(e.channels, func(c *channel) bool { return c == removed })
		e.saveChannels(now)
	}
}

// saveRemainingWaits keeps channelRecord.RemainingWait current.
func (e *Executor) saveRemainingWaits(now time.Time) {
	if now.Sub(e.channelsSavedAt) > waitSaveInterval && slices.ContainsFunc(e.channels, func(c *channel) bool { return c.RemainingWait > 0 }) {
		e.saveChannels(now)
	}
}

func (e *Executor) saveChannels(now time.Time) {
	records := make([]channelRecord, len(e.channels))
	for index, c := range e.channels {
		c.RemainingWait = max(0, c.exclusiveAt.Sub(now))
		records[index] = c.channelRecord
	}
	e.stateChanges[channelsKey], e.channelsSavedAt = records, now
}

func (e *Executor) restoreChannels(records []channelRecord, savedBefore time.Time) {
	for _, record := range records {
		if record.Sweep == e.sweep.ID {
			e.channels = append(e.channels, &channel{channelRecord: record, exclusiveAt: savedBefore.Add(record.RemainingWait)})
		}
	}
}
