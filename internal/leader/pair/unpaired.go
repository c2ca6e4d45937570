package pair

import (
	"slices"
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// An unpaired channel is a filled channel without a control channel. Non-expiring relays that hold its fill carry no marker of its
// one batch. No proof relies on that: the batch counts as one on an ordinary exclusive channel. journal/dense-relays.md has the reasons.

// usualBatchPeriod includes the share of the seeds. The channels of one lifetime at this period are seeded ahead, and each needs renewals.
const usualBatchPeriod = 1250 * time.Millisecond

// unpairedChannel is a channel whose fill is released. The pool has it from its seed on.
type unpairedChannel struct {
	Channel    uint64
	LayerCount int
	// PeerCount is the roster length at the fill. FilledUntil and GossipCount are as in pair.
	PeerCount   int
	FilledUntil channel.Time
	GossipCount int
	IsSeeded    bool
}

// countUnpairedLayers leaves room for the release, one sink role, and the roles of earlier batches or the renewals.
func countUnpairedLayers(budget int) int { return max(1, min(budget-1-budget/3, pacing.MaxLayerCount)) }

// buildUnpairedFill returns the next fill until the sweep has had the demanded number, or nil. No fill delays the batch of an older channel, or evicts it.
func (s *Set) buildUnpairedFill(demand measurement.ChannelDemand) *layout {
	unpaired := s.record.Unpaired
	isOldestDue := len(unpaired) > 0 && (unpaired[0].IsSeeded && demand.UnpairedIn <= 0 || s.gossipCount-unpaired[0].GossipCount > maxGossipCount)
	if s.record.UnpairedCount >= demand.UnpairedCount || len(s.listPairs(pairStarted)) > 0 || isOldestDue {
		return nil
	}
	frame := &layout{kind: source.KindFill, unpaired: s.AllocateChannel()}
	for sequence := range uint32(filledReleaseSequence + 1 + countUnpairedLayers(s.GetLimit())) {
		frame.keys = append(frame.keys, measurement.Key{Channel: frame.unpaired, Sequence: sequence})
	}
	return frame
}

func (s *Set) getUnpairedSeedTime(u *unpairedChannel) channel.Time {
	return u.FilledUntil + s.ignore.estimateAcceptedAge()
}

// buildUnpairedSeeds returns a frame of seeds that are due in turn, or nil. A frame takes a flood window, so it is full if it can be.
// A seeded channel takes renewals and lacks later joiners, so none is seeded or kept long before the engine needs it.
func (s *Set) buildUnpairedSeeds(turn source.Turn, now time.Time) *layout {
	if turn.Demand.UnpairedIn > s.Pool.GetLifetime()+maxSeedDelay {
		s.discardUnpaired(func(u *unpairedChannel) bool {
			c := s.Pool.FindChannel(u.Channel)
			return c != nil && s.Pool.ReadClock(now)-c.RelayedUntil > 3*s.Pool.GetLifetime()
		}, now)
		return nil
	}
	unseeded := slices.DeleteFunc(slices.Clone(s.record.Unpaired), func(u *unpairedChannel) bool { return u.IsSeeded })
	group, seededCount := unseeded[:min(len(unseeded), s.getMaxLength())], len(s.record.Unpaired)-len(unseeded)
	if len(group) == 0 || s.ignore.record.Result == nil || s.getUnpairedSeedTime(group[len(group)-1]) > s.Pool.ReadClock(turn.ReleaseAt)-timing.WaveTime ||
		s.outlastLifetime(seededCount) {
		return nil
	}
	frame := &layout{kind: source.KindPairSeed}
	for _, u := range slices.Backward(group) {
		frame.keys = append(frame.keys, measurement.Key{Channel: u.Channel})
	}
	return frame
}

// outlastLifetime reports whether the batches of count channels take longer than a new channel needs to become exclusive.
func (s *Set) outlastLifetime(count int) bool {
	return time.Duration(count)*usualBatchPeriod > s.Pool.GetLifetime()
}

func (s *Set) findUnpaired(id uint64) *unpairedChannel {
	if index := slices.IndexFunc(s.record.Unpaired, func(u *unpairedChannel) bool { return u.Channel == id }); index >= 0 {
		return s.record.Unpaired[index]
	}
	return nil
}

// recordUnpairedRelease takes the fill or the seeds that frame has.
func (s *Set) recordUnpairedRelease(frame *layout, now time.Time) {
	for _, key := range frame.keys {
		if u := s.findUnpaired(key.Channel); u != nil {
			u.IsSeeded = true
			s.Pool.AddDedicatedChannel(measurement.Slot{Channel: u.Channel, ReleaseSequence: filledReleaseSequence}, unpairedOwner{s, u}, now)
		}
	}
	if frame.unpaired == 0 {
		return
	}
	if s.record.UnpairedCount == 0 { // the sweep's pairs must follow its discovery, which can use the filled channels of these
		for _, r := range slices.Clone(s.record.Pairs) {
			if s.discardPair(r, now); r.State == pairFilled {
				s.addUnpaired(unpairedChannel{Channel: r.FilledChannel, LayerCount: r.BlockerCount, FilledUntil: r.FilledUntil, GossipCount: r.GossipCount})
			}
		}
	}
	s.addUnpaired(unpairedChannel{
		Channel: frame.unpaired, LayerCount: len(frame.keys) - filledReleaseSequence - 1, FilledUntil: s.Pool.ReadClock(now), GossipCount: s.gossipCount - len(frame.keys),
	})
}

func (s *Set) addUnpaired(u unpairedChannel) {
	u.PeerCount = len(s.Pool.Placement.Roster.Peers)
	s.record.Unpaired, s.record.UnpairedCount = append(s.record.Unpaired, &u), s.record.UnpairedCount+1
}

// stepUnpaired follows the fills among relays, and discards the channels that relays have evicted or that no longer fit the budget.
func (s *Set) stepUnpaired(relays []channel.Relay, now time.Time) {
	for _, relay := range relays {
		endedAt := max(s.Pool.ReadClock(relay.SpreadEndedAt), s.Pool.ReadClock(relay.WritesEndedAt))
		if u := s.findUnpaired(relay.Slot.Channel); u != nil && !u.IsSeeded && endedAt > u.FilledUntil && !relay.IsSettled {
			u.FilledUntil = endedAt
			s.saveRecord(now)
		}
	}
	s.discardUnpaired(func(u *unpairedChannel) bool {
		if u.IsSeeded {
			return u.LayerCount+2 > s.GetLimit() || s.Pool.FindChannel(u.Channel) == nil
		}
		return u.LayerCount+2 > s.GetLimit() || s.gossipCount-u.GossipCount > evictionCount
	}, now)
}

func (s *Set) discardUnpaired(isDiscarded func(*unpairedChannel) bool, now time.Time) {
	s.record.Unpaired = slices.DeleteFunc(s.record.Unpaired, func(u *unpairedChannel) bool {
		if !isDiscarded(u) {
			return false
		}
		s.Pool.RemoveChannel(u.Channel, now)
		s.saveRecord(now)
		return true
	})
}

// estimateUnpairedWait returns the time from at until the oldest unpaired channel can have a batch. There must be one.
func (s *Set) estimateUnpairedWait(at channel.Time) time.Duration {
	u := s.record.Unpaired[0]
	seededUntil := max(at, s.getUnpairedSeedTime(u)) + timing.WaveTime
	if c := s.Pool.FindChannel(u.Channel); c != nil {
		seededUntil = c.RelayedUntil
	}
	return max(0, seededUntil+s.Pool.GetLifetime()-at)
}

// FindUnpairedOffer returns the oldest unpaired channel that can have a batch at releaseAt, or nil.
func (s *Set) FindUnpairedOffer(releaseAt time.Time) *Offer {
	for _, u := range s.record.Unpaired {
		if c := s.Pool.FindChannel(u.Channel); c != nil {
			if choice := s.Pool.OfferChannel(c, releaseAt); choice != nil {
				return &Offer{Choice: choice, LayerCount: u.LayerCount, BlockerCount: u.LayerCount}
			}
		}
	}
	return nil
}

// unpairedOwner implements channel.Owner.
type unpairedOwner struct {
	set     *Set
	channel *unpairedChannel
}

func (unpairedOwner) GetEarliestRelease() channel.Time { return 0 }

func (unpairedOwner) GetHiddenExpiry() channel.Time { return 0 }

func (o unpairedOwner) HasFilled(peer measurement.PeerIndex) bool {
	return int(peer) < o.channel.PeerCount
}

func (unpairedOwner) CanRelease() bool { return true }

func (o unpairedOwner) RecordPlan(layerCount int, now time.Time) bool {
	o.set.discardUnpaired(func(u *unpairedChannel) bool { return u == o.channel }, now)
	return layerCount <= o.channel.LayerCount
}

func (unpairedOwner) RecordRelease(*measurement.ChannelHistory, time.Time) {}
