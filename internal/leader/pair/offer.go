package pair

import (
	"slices"
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
)

// Offer is a channel that can have the next batch, of up to LayerCount layers.
type Offer struct {
	// Use is nil for an unpaired channel.
	Use        *measurement.PairUse
	LayerCount int
	Choice     *channel.Choice
	// GapPeers and VanishedMembers are those of measurement.Constraints.
	GapPeers, VanishedMembers []measurement.PeerIndex
	// BlockerCount messages follow the release on the filled channel, however few layers the plan of its batch has.
	BlockerCount int
}

// Describe returns the state of the pairs for a batch that is released at releaseAt.
func (s *Set) Describe(releaseAt time.Time) measurement.PairSupply {
	if !s.Sweep.ReusesChannels() {
		return measurement.PairSupply{}
	}
	supply, at, blockerCount := measurement.PairSupply{At: s.Pool.Anchor.Convert(releaseAt), GossipLeft: s.countGossipLeft()}, s.Pool.ReadClock(releaseAt), countBlockers(s.GetLimit())
	for _, r := range s.record.Pairs {
		if blockerCount = min(blockerCount, r.BlockerCount); r.State == pairStarted || r.State == pairUsed {
			continue
		}
		control, filled := s.getReadyTimes(r, at)
		if s.Pool.FindChannel(r.ControlChannel) == nil {
			control = at + lostChannelWait
		}
		supply.Pairs = append(supply.Pairs, measurement.PairStatus{ID: r.getID(), ControlIn: max(0, control-at), FilledIn: max(0, filled-at), HasControlBatch: r.HasControlBatch})
	}
	supply.LayerCount, supply.IsFull = countLayers(blockerCount), !s.hasRoom()
	if supply.UnpairedCount = len(s.record.Unpaired); supply.UnpairedCount > 0 {
		supply.UnpairedIn = s.estimateUnpairedWait(at)
	}
	return supply
}

// countGossipLeft returns the messages that may be queued before the oldest unseeded pair is seeded, besides the seeds of the pairs.
func (s *Set) countGossipLeft() int {
	count := maxGossipCount - s.countQueuedMessages()
	if index := slices.IndexFunc(s.record.Pairs, func(r *pair) bool { return r.State <= pairFilled }); index >= 0 {
		count -= s.gossipCount - s.record.Pairs[index].GossipCount + len(s.record.Pairs) - index
	}
	return max(0, count)
}

func (s *Set) countQueuedMessages() (count int) {
	for _, entry := range s.ListQueued() {
		count += entry.CountMessages()
	}
	return count
}

// FindOffer returns the first of uses that can have a batch at releaseAt, or nil.
func (s *Set) FindOffer(uses []measurement.PairUse, releaseAt, now time.Time) *Offer {
	at := s.Pool.ReadClock(releaseAt)
	for _, use := range uses {
		r := s.findPair(uint64(use.Pair))
		if r == nil || r.State < pairSeeded {
			continue
		}
		controlAt, readyAt := s.getReadyTimes(r, at)
		c := s.Pool.FindChannel(r.FilledChannel)
		if use.IsControl {
			c, readyAt = s.Pool.FindChannel(r.ControlChannel), controlAt
		}
		if c == nil || readyAt > at || use.IsControl && (s.countMissingGossip(r, now) > 0 || s.lacksCredits(r)) {
			continue
		}
		offer := &Offer{Use: &use, LayerCount: countLayers(r.BlockerCount), Choice: s.Pool.OfferChannel(c, releaseAt), BlockerCount: r.BlockerCount}
		if offer.Choice == nil {
			continue
		}
		if use.IsControl {
			offer.GapPeers, offer.VanishedMembers = s.Pool.ListGapPeers(offer.Choice, now), s.listVanishedMembers(r, offer.Choice, releaseAt)
		}
		return offer
	}
	return nil
}

// listVanishedMembers returns Offer.VanishedMembers for control, which is the control channel of r.
func (s *Set) listVanishedMembers(r *pair, control *channel.Choice, releaseAt time.Time) []measurement.PeerIndex {
	members := control.Members
	if c := s.Pool.FindChannel(r.FilledChannel); c != nil {
		if filled := s.Pool.OfferChannel(c, releaseAt); filled != nil {
			members = members.Union(filled.Members)
		}
	}
	return channel.ListIndexes(members.Difference(&s.Pool.Placement.Available))
}

// lacksCredits reports whether stalled writes would leave a batch fewer layers than r has. They end within a minute, and r has only one batch.
func (s *Set) lacksCredits(r *pair) bool {
	return s.Pool.Issuer.GetCommonCapacity(s.Pool.Placement) < min(countLayers(r.BlockerCount), s.GetLimit())
}

// countMissingGossip returns the messages that must be queued before the first batch on the control channel of r.
func (s *Set) countMissingGossip(r *pair, now time.Time) int {
	if s.Pool.ReadClock(now) <= r.SeededUntil {
		return minPostSeedCount
	}
	return max(0, minPostSeedCount-r.PostSeedCount-s.countQueuedMessages())
}

// controlOwner and filledOwner implement channel.Owner for the two channels of a pair.
type (
	controlOwner struct {
		set  *Set
		pair *pair
	}
	filledOwner controlOwner
)

func (o controlOwner) GetEarliestRelease() channel.Time { return o.pair.SeededUntil + 1 }

func (controlOwner) GetHiddenExpiry() channel.Time { return 0 }

func (controlOwner) HasFilled(measurement.PeerIndex) bool { return false }

// CanRelease is false if a batch on whose messages the offer relied was abandoned.
func (o controlOwner) CanRelease() bool { return o.pair.PostSeedCount >= minPostSeedCount }

func (o controlOwner) RecordPlan(_ int, now time.Time) bool {
	o.pair.HasControlBatch = true
	o.set.saveRecord(now)
	return true
}

func (o controlOwner) RecordRelease(history *measurement.ChannelHistory, now time.Time) {
	history.Pair, o.pair.HasControlRelease = o.set.describePair(o.pair), true
	o.set.saveRecord(now)
}

func (o filledOwner) GetEarliestRelease() channel.Time { return o.GetHiddenExpiry() }

func (o filledOwner) GetHiddenExpiry() channel.Time {
	if o.pair.State < pairSeeded {
		return 0
	}
	return o.set.getExclusiveTime(o.pair, o.pair.SeededUntil, o.pair.IgnoreDuration)
}

// HasFilled is false for a peer that lacks the control channel, whose start was in the same frames.
func (o filledOwner) HasFilled(peer measurement.PeerIndex) bool {
	control := o.set.Pool.FindChannel(o.pair.ControlChannel)
	return control == nil || control.Confirmed.Test(uint(peer))
}

func (filledOwner) CanRelease() bool { return true }

func (o filledOwner) RecordPlan(layerCount int, now time.Time) bool {
	if layerCount > countLayers(o.pair.BlockerCount) {
		return false
	}
	o.pair.State, o.pair.UsedAt = pairUsed, o.set.Pool.ReadClock(now)
	o.set.Pool.RemoveChannel(o.pair.FilledChannel, now)
	o.set.saveRecord(now)
	return true
}

func (o filledOwner) RecordRelease(history *measurement.ChannelHistory, _ time.Time) {
	history.Pair = o.set.describePair(o.pair)
	history.RelayedUntil = history.Pair.SeededUntil
}
