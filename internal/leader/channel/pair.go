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
	// PreparationTime is the usual time from the start of a sweep with channel pairs to its instant.
	PreparationTime = 830 * time.Second
	// maxGossipCount limits the messages between a pair's fill and its seed, so that a non-expiring relay does not evict the pair.
	maxGossipCount = 3500
	// maxPairCount pairs and the ordinary channels fit into gossip.MaxHeldMessages.
	maxPairCount = 160
	// pairCreditTime is the time of one credit that each pair gets for each renewal of its two channels.
	pairCreditTime = 3 * time.Second
	// controlRetention is how long a control channel outlasts the plan of the batch on its filled channel.
	controlRetention = 30 * time.Second
	// minPostSeedCount messages follow a pair's seed before the first batch on its control channel. A relay whose
	// full pool has evicted the fill, and so has accepted the seed, has then evicted the control channel too.
	minPostSeedCount = 10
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
	FilledUntil, SeededUntil, UsedAt poolTime
	// GossipCount is poolRecord.GossipCount before the head.
	GossipCount int
	// PostSeedCount counts the messages of the releases after SeededUntil, until it reaches minPostSeedCount.
	PostSeedCount int
	// HasControlBatch is true once a batch on the control channel is planned, and HasControlRelease once one is released.
	HasControlBatch, HasControlRelease bool
}

func (r *pair) getID() measurement.PairID { return measurement.PairID(r.FilledChannel) }

type pairsRecord struct {
	// Pairs is ordered by age.
	Pairs []*pair
	// HasFilled is true once the fills have met a demand.
	HasFilled bool
}

// Pairs follows the channel pairs of a sweep from their fills to their batches.
type Pairs struct {
	Pool   *Pool
	Ignore IgnoreTest
	record pairsRecord
}

// Start takes over the pairs of an earlier leader if areUsable. The pool must have started.
func (s *Pairs) Start(saved map[string][]byte, areUsable bool) error {
	if s.Ignore.Pool = s.Pool; !areUsable {
		s.Pool.Issuer.Changes[state.PairsKey], s.Pool.Issuer.Changes[state.IgnoreKey] = nil, nil
		return nil
	}
	if err := state.DecodeValue(saved, state.PairsKey, &s.record); err != nil {
		return err
	}
	for _, c := range s.Pool.channels {
		c.pair = s.findPair(c.NextSlot.Channel)
	}
	return state.DecodeValue(saved, state.IgnoreKey, &s.Ignore.record)
}

func (s *Pairs) saveRecord(now time.Time) {
	s.Pool.Issuer.Changes[state.PairsKey] = &s.record
	s.Pool.saveClock(now)
}

// findPair returns the pair that has the channel with the given ID, or nil.
func (s *Pairs) findPair(id uint64) *pair {
	if index := slices.IndexFunc(s.record.Pairs, func(r *pair) bool { return r.FilledChannel == id || r.ControlChannel == id }); index >= 0 {
		return s.record.Pairs[index]
	}
	return nil
}

func (s *Pairs) listPairs(state pairState) []*pair {
	return slices.DeleteFunc(slices.Clone(s.record.Pairs), func(r *pair) bool { return r.State != state })
}

func (s *Pairs) discardPair(r *pair, now time.Time) {
	s.record.Pairs = slices.DeleteFunc(s.record.Pairs, func(other *pair) bool { return other == r })
	s.Pool.RemoveChannel(r.ControlChannel, now)
	s.Pool.RemoveChannel(r.FilledChannel, now)
	s.saveRecord(now)
}

// DiscardFill discards the pairs of which frame has the head or the body.
func (s *Pairs) DiscardFill(frame *Frame, now time.Time) {
	for _, key := range frame.Keys {
		if r := s.findPair(key.Channel); r != nil && frame.IsFill() {
			s.discardPair(r, now)
		}
	}
}

// Step follows the released batches that can still cause a message, and discards the pairs that have no further use.
func (s *Pairs) Step(relays []Relay, now time.Time) {
	p := s.Pool
	for _, relay := range relays {
		r := s.findPair(relay.Slot.Channel)
		endedAt := max(p.readClock(relay.SpreadEndedAt), p.readClock(relay.WritesEndedAt))
		if r != nil && r.State <= pairFilled && endedAt > r.FilledUntil && !relay.IsSettled {
			r.FilledUntil = endedAt
			s.saveRecord(now)
		}
	}
	for _, r := range slices.Clone(s.record.Pairs) {
		if !s.isUseful(r, now) {
			s.discardPair(r, now)
		} else if filled := p.findChannel(r.FilledChannel); r.State == pairSeeding && !filled.IsRelaying {
			r.State, r.SeededUntil = pairSeeded, filled.RelayedUntil+p.EchoUncertainty+p.HitReserve
			s.saveRecord(now)
		}
	}
	s.Ignore.Step(relays, now)
}

func (s *Pairs) isUseful(r *pair, now time.Time) bool {
	p := s.Pool
	hasControl, budget := p.findChannel(r.ControlChannel) != nil, p.Issuer.Ledger.Limit
	switch r.State {
	case pairStarted:
		return hasControl && r.BlockerCount == countBlockers(budget) && p.readClock(now)-r.FilledUntil < p.Expiry.Shortest*4/5
	case pairFilled:
		return hasControl && r.BlockerCount+2 <= budget && p.record.GossipCount-r.GossipCount <= maxGossipCount
	case pairSeeding, pairSeeded:
		return (hasControl || r.HasControlRelease) && r.BlockerCount+2 <= budget && p.findChannel(r.FilledChannel) != nil
	default:
		return hasControl && p.readClock(now)-r.UsedAt < controlRetention
	}
}

// describePair returns the facts of a seeded pair.
func (s *Pairs) describePair(r *pair) *measurement.Pair {
	return &measurement.Pair{
		ControlChannel: r.ControlChannel, FilledChannel: r.FilledChannel, Frames: r.Frames, FilledAt: r.FilledAt,
		SeededUntil: s.Pool.convertToClusterTime(r.SeededUntil), IgnoreDuration: r.IgnoreDuration,
	}
}

// getExclusiveTime returns when the filled channel of r has expired at every hidden peer that has accepted a seed by seededUntil.
func (s *Pairs) getExclusiveTime(r *pair, seededUntil poolTime, ignoreDuration time.Duration) poolTime {
	facts := measurement.Pair{FilledAt: r.FilledAt, SeededUntil: s.Pool.convertToClusterTime(seededUntil), IgnoreDuration: ignoreDuration}
	expiry := max(facts.GetLongestExpiry(), s.Pool.getLongestExpiry())
	return seededUntil + expiry + expiry/timing.MaxClockDriftInverse + 1
}

// getReadyTimes returns when each channel of r can have a batch. Before pairSeeded they are estimates, and later than at.
func (s *Pairs) getReadyTimes(r *pair, at poolTime) (control, filled poolTime) {
	if r.State >= pairSeeded {
		return r.SeededUntil + 1, s.getExclusiveTime(r, r.SeededUntil, r.IgnoreDuration)
	}
	seededUntil := max(at, s.getSeedTime(r)) + timing.WaveTime + timing.MinHitReserve
	return seededUntil, s.getExclusiveTime(r, seededUntil, s.Ignore.estimateDuration())
}

// GetLayerCount returns the most layers that a batch can have on every pair.
func (s *Pairs) GetLayerCount() int {
	count := countBlockers(s.Pool.Issuer.Ledger.Limit)
	for _, r := range s.record.Pairs {
		count = min(count, r.BlockerCount)
	}
	return countLayers(count)
}

// CountGossipLeft returns the messages that may be released before the oldest unseeded pair is seeded, besides the seeds of the pairs.
func (s *Pairs) CountGossipLeft() int {
	index := slices.IndexFunc(s.record.Pairs, func(r *pair) bool { return r.State <= pairFilled })
	if index < 0 {
		return maxGossipCount
	}
	return maxGossipCount - (s.Pool.record.GossipCount - s.record.Pairs[index].GossipCount) - (len(s.record.Pairs) - index)
}

// ListStatuses describes the filled pairs to a batch that is released at releaseAt.
func (s *Pairs) ListStatuses(releaseAt time.Time) (statuses []measurement.PairStatus) {
	at := s.Pool.readClock(releaseAt)
	for _, r := range s.record.Pairs {
		if r.State == pairStarted || r.State == pairUsed {
			continue
		}
		control, filled := s.getReadyTimes(r, at)
		if s.Pool.findChannel(r.ControlChannel) == nil {
			control = at + lostChannelWait
		}
		statuses = append(statuses, measurement.PairStatus{ID: r.getID(), ControlIn: max(0, control-at), FilledIn: max(0, filled-at), HasControlBatch: r.HasControlBatch})
	}
	return statuses
}

// ChooseChannel returns the first of uses that can have a batch at releaseAt, or nil. Batches with queuedCount messages precede that one.
func (s *Pairs) ChooseChannel(uses []measurement.PairUse, queuedCount int, releaseAt, now time.Time) (*Choice, *measurement.PairUse) {
	at, relaying := s.Pool.readClock(releaseAt), s.Pool.ListRelaying()
	for _, use := range uses {
		r := s.findPair(uint64(use.Pair))
		if r == nil || r.State < pairSeeded {
			continue
		}
		controlAt, readyAt := s.getReadyTimes(r, at)
		c := s.Pool.findChannel(r.FilledChannel)
		if use.IsControl {
			c, readyAt = s.Pool.findChannel(r.ControlChannel), controlAt
		}
		if c == nil || readyAt > at || use.IsControl && s.countMissingGossip(r, queuedCount, now) > 0 {
			continue
		}
		if choice := c.newChoice(c.listHolders(at, s.Pool.getChannelLifetime(c)), relaying); choice != nil {
			return choice, &use
		}
	}
	return nil, nil
}

// countMissingGossip returns the messages that must precede the first batch on the control channel of r, besides queuedCount.
func (s *Pairs) countMissingGossip(r *pair, queuedCount int, now time.Time) int {
	if s.Pool.readClock(now) <= r.SeededUntil {
		return minPostSeedCount
	}
	return max(0, minPostSeedCount-r.PostSeedCount-queuedCount)
}

// LacksGossip reports whether c is a control channel whose seed too few messages have followed.
func (c *Channel) LacksGossip() bool { return c.isControl() && c.pair.PostSeedCount < minPostSeedCount }

// ListGapPeers returns measurement.Constraints.GapPeers. It omits a peer that can still hold the channel, because staging would renew it there.
func (p *Pool) ListGapPeers(choice *Choice, now time.Time) []measurement.PeerIndex {
	c := choice.Channel
	holders := c.listHolders(p.readClock(now), p.getChannelLifetime(c))
	if !c.isControl() || holders == nil {
		return nil
	}
	return listIndexes(p.ListRelaying().Difference(choice.Members).Difference(holders).Difference(c.Confirmed))
}

// recordPlan takes a batch on c, which is a channel of a pair.
func (s *Pairs) recordPlan(c *Channel, now time.Time) {
	if c.isFilled() {
		c.pair.State, c.pair.UsedAt = pairUsed, s.Pool.readClock(now)
		s.Pool.RemoveChannel(c.NextSlot.Channel, now)
	} else {
		c.pair.HasControlBatch = true
	}
	s.saveRecord(now)
}

// recordRelease completes the history of a batch on c, which is a channel of a pair.
func (s *Pairs) recordRelease(c *Channel, history *measurement.ChannelHistory, now time.Time) {
	if history.Pair = s.describePair(c.pair); c.isFilled() {
		history.RelayedUntil = history.Pair.SeededUntil
	} else {
		c.pair.HasControlRelease = true
		s.saveRecord(now)
	}
}

// getPairLimit returns the most pairs that the budget can renew. The witness keeps one credit.
func (s *Pairs) getPairLimit() int {
	creditTime := time.Duration(s.Pool.Issuer.Ledger.Limit-1) * min(s.Pool.Expiry.Shortest, gossip.ChannelExpiry)
	return min(maxPairCount, int(creditTime/pairCreditTime))
}
