package channel

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// PreparationTime is the usual time from the first fill until that channel is seeded again.
	PreparationTime = gossip.ChannelExpiry + measurement.IgnoreDuration + 20*time.Second
	// discoveryTime is the last part of that wait. It has no fills, so that open batches can run.
	discoveryTime = time.Minute
	// After maxGossipedCount further messages, a peer may have evicted a filled channel.
	// Fills take at most half of them.
	maxGossipedCount = gossip.MaxHeldMessages * 3 / 4
	// maxSeededCount limits the buffer, and the reused channels in the pool unless the buffer is large.
	maxSeededCount = 2 * maxChannelCount
	// Batches use channels several times faster than seeds provide them, and the risk of a reopened link grows with the number
	// of links and the time between their proofs. So the engine waits for one seeded channel per linksPerBufferedChannel links.
	linksPerBufferedChannel = 500
	// renewalCreditTime is the time of one credit that is allotted to each renewal of a reused channel. Batches and control channels get about half of it.
	renewalCreditTime = 2400 * time.Millisecond
)

// filledChannel is a channel whose first sequences all peers have got as blockers.
type filledChannel struct {
	measurement.Fill
	ID uint64
	// RelayedUntil follows the last write and the last echo of the fill.
	RelayedUntil poolTime
	// GossipedCount is supplyRecord.GossipedCount before the fill.
	GossipedCount int
	// Unfilled holds the tested peers that no observation shows with the whole fill. It is nil until the fill
	// has a result. A peer that is tested later is in no baseline, and so has no published link.
	Unfilled *bitset.BitSet
}

type supplyRecord struct {
	// BaselineCount counts the baselines that precede the fills. No fill starts while it is 0.
	BaselineCount int
	// Channels is ordered by age.
	Channels []*filledChannel
	// GossipedCount counts the messages of all releases.
	GossipedCount int
	// IsBuffering is true from the first fill until the pool has had BufferSize channels.
	BufferSize  int
	IsBuffering bool
	// HasSeeded is true once a channel has been seeded again.
	HasSeeded bool `cbor:",omitempty"`
}

// Supply prepares reused channels. It fills a channel with blockers, and waits until the peers with
// a measured expiry accept it again. A peer with a longer expiry then ignores the channel or still
// holds the blockers, so it relays nothing when the pool seeds and uses the channel again.
//
// A fill is a single batch. A peer that joined between two would keep the second one staged,
// and relay it on top of the batch that closes its gap.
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

// ChooseBufferSize returns the number of seeded channels for which the engine waits. It is 0 unless they
// have room for two passes of passLayerCount layers, because a buffer that runs out only delays the later seeds.
func ChooseBufferSize(linkCount, passLayerCount, budget int) int {
	const releaseCount = 2 // of the second seed, and of the batch
	size := min(linkCount/linksPerBufferedChannel, maxSeededCount)
	if size <= minChannelCount || size*(budget-releaseCount) < 2*passLayerCount {
		return 0
	}
	return size
}

// StartFills discards the channels from before the latest baseline. It returns false if that is not new.
func (s *Supply) StartFills(baselineCount, bufferSize int, now time.Time) bool {
	if s.record.BaselineCount == baselineCount {
		return false
	}
	s.record = supplyRecord{BaselineCount: baselineCount, BufferSize: bufferSize}
	s.Pool.RemoveAllChannels(now)
	s.saveRecord(now)
	return true
}

// GetWait returns the time until the next channel can be seeded again.
func (s *Supply) GetWait(now time.Time) time.Duration { return s.getSeedWait(0, now) }

// getSeedWait is GetWait for the channel at index, or for the last one if there are fewer.
func (s *Supply) getSeedWait(index int, now time.Time) time.Duration {
	if len(s.record.Channels) == 0 {
		return PreparationTime
	}
	ignoreTime := measurement.IgnoreDuration + measurement.IgnoreDuration/timing.MaxClockDriftInverse
	return max(0, s.record.Channels[min(index, len(s.record.Channels)-1)].RelayedUntil+s.Pool.getLongestExpiry()+timing.MinHitReserve+ignoreTime-s.Pool.readClock(now))
}

// GetPreparationTime returns the wait for the seeds that the engine's batches need, or 0 if those may run.
func (s *Supply) GetPreparationTime(now time.Time) time.Duration {
	switch {
	case s.record.IsBuffering && len(s.record.Channels) > 0:
		return max(timing.LeaderTick, s.getSeedWait(max(0, s.record.BufferSize-s.Pool.countProofChannels()-1), now))
	case s.isFilling(now):
		return s.GetWait(now)
	}
	return 0
}

// GetLaterWait returns the usual waits of the required fill rounds after the current one, or after the first while none has started.
func (s *Supply) GetLaterWait() time.Duration {
	return time.Duration(s.countLaterRounds()) * PreparationTime
}

func (s *Supply) countLaterRounds() int {
	return max(0, measurement.MinFillRoundCount-max(1, s.record.BaselineCount))
}

// GetMinRemainingWait returns a lower bound of the time until the last required fill round has an exclusive channel.
// Each round waits for the expiry twice: after a fill, and after its second seed. An unmeasured expiry counts as 0.
func (s *Supply) GetMinRemainingWait(now time.Time) time.Duration {
	expiry := s.Pool.Expiry.Longest
	roundWait := 2*expiry + measurement.IgnoreDuration
	laterWait := time.Duration(s.countLaterRounds()) * roundWait
	switch {
	case s.record.HasSeeded || !s.Pool.IsEmpty():
		return laterWait
	case len(s.record.Channels) == 0:
		return roundWait + laterWait
	}
	return s.GetWait(now) + expiry + laterWait
}

// IsBufferHalfFull reports whether the sweep buffers channels, and the pool has over half of them.
func (s *Supply) IsBufferHalfFull() bool {
	return s.record.BufferSize > 0 && 2*s.Pool.countProofChannels() > s.record.BufferSize
}

// isFilling reports whether no channel will be exclusive for so long that other batches should wait.
func (s *Supply) isFilling(now time.Time) bool {
	return s.record.BaselineCount > 0 && s.Pool.IsEmpty() && s.GetWait(now) > discoveryTime
}

// NeedsFill reports whether a fill is due, at least interval after the previous one. A supply that is used up starts again.
func (s *Supply) NeedsFill(interval time.Duration, now time.Time) bool {
	channels := s.record.Channels
	return s.isFilling(now) && (len(channels) == 0 && s.Pool.readClock(now)-s.Pool.record.ReservedAt > interval ||
		len(channels) > 0 && s.record.GossipedCount-channels[0].GossipedCount < maxGossipedCount/2 && s.Pool.readClock(now)-channels[len(channels)-1].RelayedUntil > interval)
}

// NeedsSeed returns the channel that is due for its second seed, if there is one.
func (s *Supply) NeedsSeed(now time.Time) (id uint64, isDue bool) {
	isPoolFull := s.Pool.countProofChannels() >= s.getPoolLimit() // a later seed would lengthen its wait
	for s.GetWait(now) == 0 && (isPoolFull || !s.isWorthSeeding(s.record.Channels[0], now)) {
		s.removeChannel(s.record.Channels[0].ID, now)
	}
	if s.GetWait(now) > 0 {
		return 0, false
	}
	return s.record.Channels[0].ID, true
}

// getPoolLimit leaves room above a large buffer for the seeds that fall due while open batches run.
// It is lower if the renewals would exceed the budget, because the control channels would then expire too.
func (s *Supply) getPoolLimit() int {
	renewableCount := int(time.Duration(s.Pool.Issuer.Ledger.Limit-1) * s.Pool.Expiry.Shortest / renewalCreditTime) // the witness keeps one credit
	return min(max(minChannelCount, renewableCount), max(maxSeededCount, s.record.BufferSize*3/2))
}

// isWorthSeeding reports whether the fill of c has spread, and c would be exclusive sooner than a new fill.
func (s *Supply) isWorthSeeding(c *filledChannel, now time.Time) bool {
	return s.hasSpread(c.Unfilled) && c.GetLongestExpiry(s.Pool.Anchor.Convert(now))-s.Pool.getLongestExpiry() < PreparationTime
}

// hasSpread reports whether a fill has a result, which shows it at most of the relaying peers.
func (s *Supply) hasSpread(unfilled *bitset.BitSet) bool {
	relaying := s.Pool.ListRelaying()
	return unfilled != nil && 2*relaying.IntersectionCardinality(unfilled) < relaying.Count()
}

// recordFill takes the result of the fill of a channel, and discards the channel unless the fill has spread.
func (s *Supply) recordFill(id uint64, result *measurement.Result, now time.Time) {
	unfilled := s.Pool.Tested.Clone()
	for _, observation := range result.Observations {
		for _, record := range observation.Peers {
			if (record.Held | record.Echoed).Count() == len(result.Batch.Layers) {
				unfilled.Clear(uint(record.Peer))
			}
		}
	}
	if c := s.findChannel(id); c != nil {
		c.Unfilled = unfilled
		s.saveRecord(now)
	}
	if !s.hasSpread(unfilled) {
		s.Pool.RemoveChannel(id, now)
	}
}

func (s *Supply) findChannel(id uint64) *filledChannel {
	if index := slices.IndexFunc(s.record.Channels, func(c *filledChannel) bool { return c.ID == id }); index >= 0 {
		return s.record.Channels[index]
	}
	return nil
}

func (s *Supply) removeChannel(id uint64, now time.Time) {
	if removed := s.findChannel(id); removed != nil {
		s.record.Channels = slices.DeleteFunc(s.record.Channels, func(c *filledChannel) bool { return c == removed })
		s.saveRecord(now)
	}
}

// RecordRelease takes every release. That of a second seed moves its channel to the pool.
func (s *Supply) RecordRelease(slot measurement.Slot, plan *measurement.Plan, now time.Time) {
	if seeded := s.findChannel(slot.Channel); seeded != nil {
		s.Pool.AddChannel(measurement.Slot{Channel: slot.Channel, ReleaseSequence: 1}, &seeded.Fill, now)
		s.Pool.findChannel(slot.Channel).Unfilled = seeded.Unfilled
		s.record.HasSeeded, s.record.IsBuffering = true, s.record.IsBuffering && s.Pool.countProofChannels() < min(s.record.BufferSize, s.getPoolLimit())
		s.removeChannel(slot.Channel, now)
	} else if plan.IsFill && plan.IsControl {
		s.addControlChannel(slot, plan, now)
	} else if plan.IsFill {
		s.record.IsBuffering = s.record.BufferSize > 0
		fill := measurement.Fill{SequenceCount: 1 + uint32(len(plan.Layers)), ReleasedAt: s.Pool.Anchor.Convert(now)}
		s.record.Channels = append(s.record.Channels, &filledChannel{Fill: fill, ID: slot.Channel, RelayedUntil: s.Pool.readClock(now), GossipedCount: s.record.GossipedCount})
	}
	if len(s.record.Channels) > 0 {
		s.record.GossipedCount += 1 + len(plan.Layers)
		s.record.Channels = slices.DeleteFunc(s.record.Channels, func(c *filledChannel) bool { return s.record.GossipedCount-c.GossipedCount > maxGossipedCount })
		s.saveRecord(now)
	}
}

// RecordRelays takes the released batches that can still cause a message.
func (s *Supply) RecordRelays(relays []Relay) {
	for _, relay := range relays {
		if c := s.findChannel(relay.Slot.Channel); c != nil {
			c.RelayedUntil = max(c.RelayedUntil, s.Pool.readClock(relay.SpreadEndedAt), s.Pool.readClock(relay.WritesEndedAt))
		}
	}
}
