// Package pair fills, renews and seeds the channel pairs of a sweep, and offers them to the engine.
//
// A hidden relay that holds the fill of a pair blocks every marker on its filled channel, and any other cannot
// relay on its control channel. docs/hidden-relays.md has the argument.
package pair

import (
	"errors"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// maxGossipCount limits the messages between a pair's fill and its seed, so that a non-expiring relay does not evict the pair.
	maxGossipCount = 3500
	// After evictionCount messages, a relay with the usual pool is about to evict a channel.
	evictionCount = gossip.MaxHeldMessages - 100
	// maxPairCount pairs and the ordinary channels fit into gossip.MaxHeldMessages.
	maxPairCount = 160
	// pairCreditTime is the time of one credit that each pair gets for each renewal of its two channels. Batches get half of it.
	pairCreditTime = 4 * time.Second
	// One channel in seededPairInverse is reserved for the pairs that have a seed and no control batch.
	seededPairInverse = 6
	// The renewals of many channels start up to renewalLead before the expiry.
	renewalLead = 6 * time.Second
	// controlRetention is how long a control channel outlasts the plan of the batch on its filled channel.
	controlRetention = 30 * time.Second
	// minPostSeedCount messages follow a pair's seed before the first batch on its control channel. A relay whose
	// full pool has evicted the fill, and so has accepted the seed, has then evicted the control channel too.
	minPostSeedCount = 10
	// reviewInterval is the time between two searches for unused pairs that many peers have lost.
	reviewInterval = time.Second
	// lostChannelWait is the PairStatus.ControlIn of a control channel that can have no further batch.
	lostChannelWait = 24 * time.Hour
)

// pairState is the stage of a pair. A pair passes through the states in order, or is discarded.
type pairState uint8

const (
	pairStarted pairState = iota // its head is released
	pairFilled                   // its body is released
	pairSeeding                  // the seed of its filled channel can still reach a peer
	pairSeeded
	pairUsed // its filled channel has a batch
)

// pair is a filled channel and its control channel. The pool has the control channel from the head on, and the filled one from the seed on.
type pair struct {
	Head
	State pairState
	// Frames, FilledAt and IgnoreDuration are those of measurement.Pair.
	Frames         [2][]measurement.Key
	FilledAt       time.Time
	IgnoreDuration time.Duration
	// FilledUntil follows the last write and the last echo of the frames. SeededUntil is set from pairSeeded on.
	FilledUntil, SeededUntil, UsedAt channel.Time
	// GossipCount is Set.gossipCount before the head.
	GossipCount int
	// PostSeedCount counts the messages of the releases after SeededUntil, until it reaches minPostSeedCount.
	PostSeedCount int
	// HasControlBatch is true once a batch on the control channel is planned, and HasControlRelease once one is released.
	HasControlBatch, HasControlRelease bool
}

func (r *pair) getID() measurement.PairID { return measurement.PairID(r.FilledChannel) }

type setRecord struct {
	// Pairs is ordered by age.
	Pairs []*pair
	// HasFilled is true once the fills have met a demand, which was FirstDemand.
	HasFilled   bool
	FirstDemand int
	// Unpaired is ordered by age. UnpairedCount also counts those that are used or discarded.
	Unpaired      []*unpairedChannel `cbor:",omitempty"`
	UnpairedCount int                `cbor:",omitempty"`
}

// Set follows the channel pairs of a sweep from their fills to their batches. It is the source of their frames.
type Set struct {
	*source.Base
	record setRecord
	ignore ignoreTest
	// gossipCount counts the messages of all releases. It is saved.
	gossipCount int
	// extraCount is the number of pairs by which the running fills exceed the demand.
	extraCount int
	// reviewedAt is when Step last looked for failed renewals.
	reviewedAt time.Time
	// queued is the layout of the latest frame that was queued.
	queued *layout
}

// Start takes over the pairs of an earlier leader if areUsable. The pool must have started.
func (s *Set) Start(saved map[string][]byte, areUsable bool) error {
	if s.ignore.pool = s.Pool; !areUsable {
		changes := s.Pool.Issuer.Changes
		changes[state.PairsKey], changes[state.IgnoreKey], changes[state.GossipKey] = nil, nil, nil
		return nil
	}
	err := errors.Join(state.DecodeValue(saved, state.PairsKey, &s.record), state.DecodeValue(saved, state.IgnoreKey, &s.ignore.record),
		state.DecodeValue(saved, state.GossipKey, &s.gossipCount))
	for _, r := range s.record.Pairs {
		for id, owner := range map[uint64]channel.Owner{r.ControlChannel: controlOwner{s, r}, r.FilledChannel: filledOwner{s, r}} {
			if c := s.Pool.FindChannel(id); c != nil {
				c.Owner = owner
			}
		}
	}
	for _, u := range s.record.Unpaired {
		if c := s.Pool.FindChannel(u.Channel); c != nil {
			c.Owner = unpairedOwner{s, u}
		}
	}
	return err
}

// HasTimes implements channel.ClockUser.
func (s *Set) HasTimes() bool {
	return len(s.record.Pairs)+len(s.record.Unpaired) > 0 || len(s.ignore.record.Channels) > 0
}

// CorrectTimes implements channel.ClockUser.
func (s *Set) CorrectTimes(clockLag time.Duration, now time.Time) {
	for _, r := range s.record.Pairs {
		r.FilledAt = r.FilledAt.Add(-clockLag)
	}
	for _, tested := range s.ignore.record.Channels {
		tested.ReleasedAt = tested.ReleasedAt.Add(-clockLag)
	}
	s.saveRecord(now)
	s.ignore.saveRecord(now)
}

// DiscardTimes implements channel.ClockUser.
func (s *Set) DiscardTimes(now time.Time) {
	for _, r := range slices.Clone(s.record.Pairs) {
		s.discardPair(r, now)
	}
	s.discardUnpaired(func(*unpairedChannel) bool { return true }, now)
	s.record.UnpairedCount = 0
	s.ignore.restart(len(s.ignore.record.Channels), now)
}

func (s *Set) saveRecord(now time.Time) {
	s.Pool.Issuer.Changes[state.PairsKey] = &s.record
	s.Pool.SaveClock(now)
}

// findPair returns the pair that has the channel with the given ID, or nil.
func (s *Set) findPair(id uint64) *pair {
	if index := slices.IndexFunc(s.record.Pairs, func(r *pair) bool { return r.FilledChannel == id || r.ControlChannel == id }); index >= 0 {
		return s.record.Pairs[index]
	}
	return nil
}

func (s *Set) listPairs(state pairState) []*pair {
	return slices.DeleteFunc(slices.Clone(s.record.Pairs), func(r *pair) bool { return r.State != state })
}

func (s *Set) discardPair(r *pair, now time.Time) {
	s.record.Pairs = slices.DeleteFunc(s.record.Pairs, func(other *pair) bool { return other == r })
	s.Pool.RemoveChannel(r.ControlChannel, now)
	s.Pool.RemoveChannel(r.FilledChannel, now)
	s.saveRecord(now)
}

// discardFill discards the pairs of which frame has the head or the body.
func (s *Set) discardFill(frame *source.Entry, now time.Time) {
	for _, key := range frame.Keys {
		if r := s.findPair(key.Channel); r != nil {
			s.discardPair(r, now)
		}
	}
}

// Step follows the released batches that can still cause a message, and discards the pairs that have no further use.
func (s *Set) Step(relays []channel.Relay, now time.Time) {
	p := s.Pool
	for _, relay := range relays {
		r := s.findPair(relay.Slot.Channel)
		endedAt := max(p.ReadClock(relay.SpreadEndedAt), p.ReadClock(relay.WritesEndedAt))
		if r != nil && r.State <= pairFilled && endedAt > r.FilledUntil && !relay.IsSettled {
			r.FilledUntil = endedAt
			s.saveRecord(now)
		}
	}
	s.removeProbedControlChannels(now)
	isReviewDue := now.Sub(s.reviewedAt) > reviewInterval
	if isReviewDue {
		s.reviewedAt = now
	}
	for _, r := range slices.Clone(s.record.Pairs) {
		if !s.isUseful(r, now) || isReviewDue && !r.HasControlBatch && (p.HasFailedRenewals(r.ControlChannel, now) || p.HasFailedRenewals(r.FilledChannel, now)) {
			if r.State != pairUsed {
				s.Logger.Warn("discarding an unused channel pair", "pair", r.getID(), "has_control_channel", p.FindChannel(r.ControlChannel) != nil)
			}
			s.discardPair(r, now)
		} else if filled := p.FindChannel(r.FilledChannel); r.State == pairSeeding && !filled.IsRelaying {
			r.State, r.SeededUntil = pairSeeded, filled.RelayedUntil+p.EchoUncertainty+p.HitReserve
			s.saveRecord(now)
		}
	}
	s.stepUnpaired(relays, now)
	s.ignore.step(relays, now)
	for _, r := range s.record.Pairs { // a repeated test shortens the wait, unless a batch has stated the earlier bound
		if r.State >= pairSeeding && r.State < pairUsed && !r.HasControlRelease && r.IgnoreDuration < s.ignore.estimateDuration() {
			r.IgnoreDuration = s.ignore.estimateDuration()
			s.saveRecord(now)
		}
	}
}

func (s *Set) isUseful(r *pair, now time.Time) bool {
	p := s.Pool
	hasControl, budget := p.FindChannel(r.ControlChannel) != nil, s.GetLimit()
	switch r.State {
	case pairStarted:
		return hasControl && r.BlockerCount == countBlockers(budget) && p.ReadClock(now)-r.FilledUntil < p.Expiry.Shortest*4/5
	case pairFilled:
		return hasControl && r.BlockerCount+2 <= budget && s.gossipCount-r.GossipCount <= maxGossipCount
	case pairSeeding, pairSeeded:
		return (hasControl || r.HasControlRelease) && r.BlockerCount+2 <= budget && p.FindChannel(r.FilledChannel) != nil
	default:
		return hasControl && p.ReadClock(now)-r.UsedAt < controlRetention
	}
}

// describePair returns the facts of a seeded pair.
func (s *Set) describePair(r *pair) *measurement.Pair {
	return &measurement.Pair{
		ControlChannel: r.ControlChannel, FilledChannel: r.FilledChannel, Frames: r.Frames, FilledAt: r.FilledAt,
		SeededUntil: s.Pool.ConvertToClusterTime(r.SeededUntil), IgnoreDuration: r.IgnoreDuration,
	}
}

// getExclusiveTime returns when the filled channel of r has expired at every hidden peer that has accepted a seed by seededUntil.
func (s *Set) getExclusiveTime(r *pair, seededUntil channel.Time, ignoreDuration time.Duration) channel.Time {
	facts := measurement.Pair{FilledAt: r.FilledAt, SeededUntil: s.Pool.ConvertToClusterTime(seededUntil), IgnoreDuration: ignoreDuration}
	expiry := max(facts.GetLongestExpiry(), s.Pool.GetLongestExpiry())
	return seededUntil + expiry + expiry/timing.MaxClockDriftInverse + 1
}

// getReadyTimes returns when each channel of r can have a batch. Before pairSeeded they are estimates, and later than at.
func (s *Set) getReadyTimes(r *pair, at channel.Time) (control, filled channel.Time) {
	if r.State >= pairSeeded {
		return r.SeededUntil + 1, s.getExclusiveTime(r, r.SeededUntil, r.IgnoreDuration)
	}
	seededUntil := max(at, s.getSeedTime(r)) + timing.WaveTime + timing.MinHitReserve
	return seededUntil, s.getExclusiveTime(r, seededUntil, s.ignore.estimateDuration())
}

// getChannelLimit returns the most channels of pairs that the budget can renew. The witness keeps one credit.
func (s *Set) getChannelLimit() int {
	creditTime := time.Duration(s.GetLimit()-1) * (s.Pool.Expiry.Shortest - renewalLead)
	return 2 * min(maxPairCount, int(creditTime/pairCreditTime))
}

// countChannels returns the channels of the pairs that the pool renews.
func (s *Set) countChannels() (controlCount, filledCount int) {
	for _, r := range s.record.Pairs {
		if s.Pool.FindChannel(r.ControlChannel) != nil {
			controlCount++
		}
		if s.Pool.FindChannel(r.FilledChannel) != nil {
			filledCount++
		}
	}
	return controlCount, filledCount
}

// hasRoom reports whether the budget can renew a further pair. A pair has both channels only from its seed to its control batch.
func (s *Set) hasRoom() bool {
	controlCount, _ := s.countChannels()
	return len(s.record.Pairs)+1+min(controlCount+1, max(1, s.getChannelLimit()/seededPairInverse)) <= s.getChannelLimit()
}

// countAffordableSeeds returns the filled channels that the budget can renew besides the present channels.
func (s *Set) countAffordableSeeds() int {
	controlCount, filledCount := s.countChannels()
	return max(0, s.getChannelLimit()-controlCount-filledCount)
}

// removeProbedControlChannels ends the renewals that no batch needs. Only the control channel shows
// which non-expiring peers have the fill, so if there are any, it stays while the budget can renew it.
func (s *Set) removeProbedControlChannels(now time.Time) {
	if s.Pool.NonExpiring.Any() && s.hasRoom() && s.countAffordableSeeds() > 0 {
		return
	}
	for _, r := range s.record.Pairs {
		if r.HasControlRelease {
			s.Pool.RemoveChannel(r.ControlChannel, now)
		}
	}
}
