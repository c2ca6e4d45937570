package channel

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// fillSequenceCount is the least length of a filled channel. A shorter one loses its vanished
	// members sooner, and a longer one needs fewer seeds.
	fillSequenceCount = 72
	// A supply has up to maxSupplySequenceCount sequences.
	maxSupplySequenceCount = gossip.MaxHeldMessages / 2
	// After maxGossipedCount further messages, a peer may have evicted a filled channel.
	maxGossipedCount = gossip.MaxHeldMessages * 3 / 4
	// PreparationTime is the usual time from the first fill until that channel is seeded again.
	PreparationTime = gossip.ChannelExpiry + measurement.IgnoreDuration + 20*time.Second
)

// filledChannel is a channel whose first sequences all peers have got as blockers.
type filledChannel struct {
	measurement.Fill
	ID uint64
	// RelayedUntil follows the last write and the last echo of the fill.
	RelayedUntil poolTime
	// GossipedCount is supplyRecord.GossipedCount before the fill.
	GossipedCount int
	// PlannedCount is Fill.SequenceCount with the unreleased batches.
	PlannedCount uint32
}

type supplyRecord struct {
	// Channels is ordered by age.
	Channels []*filledChannel
	// RemainingCount is the number of sequences that have yet to be filled.
	RemainingCount int
	// GossipedCount counts the messages of all releases.
	GossipedCount int
}

// Supply prepares reused channels. It fills a channel with blockers, and waits until the peers with
// a measured expiry accept it again. A peer with a longer expiry then ignores the channel or still
// holds the blockers, so it relays nothing when the pool seeds and uses the channel again.
type Supply struct {
	Pool   *Pool
	record supplyRecord
}

// Start takes over the supply of an earlier leader if isUsable.
func (s *Supply) Start(saved map[string][]byte, isUsable bool) error {
	if !isUsable {
		s.Pool.Issuer.Changes[state.SupplyKey] = nil
		return nil
	}
	return state.DecodeValue(saved, state.SupplyKey, &s.record)
}

func (s *Supply) saveRecord(now time.Time) {
	s.Pool.Issuer.Changes[state.SupplyKey] = &s.record
	s.Pool.saveClock(now)
}

// GetWait returns the time until the next channel can be seeded again.
func (s *Supply) GetWait(now time.Time) time.Duration {
	if len(s.record.Channels) == 0 || s.record.Channels[0].SequenceCount < fillSequenceCount {
		return PreparationTime
	}
	ignoreTime := measurement.IgnoreDuration + measurement.IgnoreDuration/timing.MaxClockDriftInverse
	return max(0, s.record.Channels[0].RelayedUntil+s.Pool.getLongestExpiry()+timing.MinHitReserve+ignoreTime-s.Pool.readClock(now))
}

// NeedsFill reports whether the next batch should be a fill. A supply that is used up starts again.
func (s *Supply) NeedsFill(now time.Time) bool {
	if len(s.record.Channels) == 0 && s.Pool.IsEmpty() {
		s.record.RemainingCount = maxSupplySequenceCount
	} else if s.GetWait(now) == 0 {
		s.record.RemainingCount = 0
	}
	return s.record.RemainingCount > 0 || s.findUnfinishedChannel() != nil
}

func (s *Supply) findUnfinishedChannel() *filledChannel {
	if count := len(s.record.Channels); count > 0 && s.record.Channels[count-1].PlannedCount < fillSequenceCount {
		return s.record.Channels[count-1]
	}
	return nil
}

// TakeFillSlot returns the slot for a batch of blockers. The first on each channel is a seed.
func (s *Supply) TakeFillSlot(maxLayerCount int, allocateChannel func() uint64, now time.Time) (slot measurement.Slot, layerCount int) {
	c, layerCount := s.findUnfinishedChannel(), maxLayerCount
	if c == nil {
		c = &filledChannel{ID: allocateChannel(), GossipedCount: s.record.GossipedCount}
		s.record.Channels, layerCount = append(s.record.Channels, c), 0
	}
	slot = measurement.Slot{Channel: c.ID, ReleaseSequence: c.PlannedCount}
	c.PlannedCount, s.record.RemainingCount = c.PlannedCount+1+uint32(layerCount), s.record.RemainingCount-1-layerCount
	s.saveRecord(now)
	return slot, layerCount
}

func (s *Supply) findChannel(id uint64) *filledChannel {
	if index := slices.IndexFunc(s.record.Channels, func(c *filledChannel) bool { return c.ID == id }); index >= 0 {
		return s.record.Channels[index]
	}
	return nil
}

// GetNextChannel returns the channel to which GetWait refers, once that is 0.
func (s *Supply) GetNextChannel() uint64 { return s.record.Channels[0].ID }

// RecordRelease takes every release. That of a second seed moves its channel to the pool.
func (s *Supply) RecordRelease(slot measurement.Slot, layerCount int, now time.Time) {
	if len(s.record.Channels) == 0 {
		return
	}
	s.record.GossipedCount += 1 + layerCount
	released := s.findChannel(slot.Channel)
	isSecondSeed := released != nil && slot.ReleaseSequence < released.SequenceCount
	switch {
	case released == nil:
	case !isSecondSeed:
		released.Fill = measurement.Fill{SequenceCount: slot.ReleaseSequence + 1 + uint32(layerCount), ReleasedAt: s.Pool.Anchor.Convert(now)}
		released.RelayedUntil = s.Pool.readClock(now)
	default:
		s.Pool.AddChannel(measurement.Slot{Channel: slot.Channel, ReleaseSequence: 1}, &released.Fill, now)
	}
	s.record.Channels = slices.DeleteFunc(s.record.Channels, func(c *filledChannel) bool {
		return c == released && isSecondSeed || s.record.GossipedCount-c.GossipedCount > maxGossipedCount
	})
	s.saveRecord(now)
}

// Step takes the released batches that can still cause a message, and the channels of the
// unreleased ones. It drops a channel whose fill has been abandoned.
func (s *Supply) Step(relays []Relay, unreleased []uint64, now time.Time) {
	for _, relay := range relays {
		if c := s.findChannel(relay.Slot.Channel); c != nil {
			c.RelayedUntil = max(c.RelayedUntil, s.Pool.readClock(relay.SpreadEndedAt), s.Pool.readClock(relay.WritesEndedAt))
		}
	}
	count := len(s.record.Channels)
	s.record.Channels = slices.DeleteFunc(s.record.Channels, func(c *filledChannel) bool {
		return c.PlannedCount > c.SequenceCount && !slices.Contains(unreleased, c.ID)
	})
	if len(s.record.Channels) < count || count > 0 && s.Pool.readClock(now)-s.Pool.record.SavedAt > saveInterval {
		s.saveRecord(now)
	}
}
