package channel

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// The pool has minChannelCount to maxChannelCount channels. An abandoned batch
	// makes one unusable, and its replacement takes a whole expiry.
	minChannelCount = 4
	maxChannelCount = 6
	// rotationInterval separates the channels that are added because peers came or went.
	rotationInterval = 30 * time.Second
	// maxSequenceCount keeps the pool and two removed channels within gossip.MaxHeldMessages.
	maxSequenceCount  = gossip.MaxHeldMessages / (maxChannelCount + 2)
	silentResultCount = 3
	// saveInterval is the part of the wait for expiry that a leader change can lose.
	saveInterval = 500 * time.Millisecond
	// minUnknownWait is the least estimate of that wait while the expiry is not measured.
	minUnknownWait = 5 * time.Second
)

// Expiry bounds the time after which peers drop an idle channel.
type Expiry struct {
	// Longest is 0 until it is measured.
	Shortest, Longest time.Duration
}

// Pool holds the channels of one sweep.
type Pool struct {
	Issuer    *grant.Issuer
	Placement *fleet.Placement
	// Tested holds the peers that may become members.
	Tested *bitset.BitSet
	// The owner keeps Expiry and HitReserve, that of budget.Guard, current.
	Expiry     Expiry
	HitReserve time.Duration

	// channels is ordered by age.
	channels []*Channel
	// silent holds the peers that did not echo the latest open batch.
	silent bitset.BitSet
	// echolessCounts holds, by peer, the results in which it held a batch and has never echoed, or -1.
	echolessCounts []int8
	renewal        *renewal
	// renewalEnds holds, by peer, a time after which no renewal has arrived, if that is after startedAt.
	renewalEnds                   []time.Time
	startedAt, renewedAt, savedAt time.Time
}

// Start takes over the records that an earlier leader saved before savedBefore.
func (p *Pool) Start(records []Record, savedBefore time.Time) {
	if p.startedAt = savedBefore; len(records) > 0 {
		p.startedAt = savedBefore.Add(timing.GrantLifetime)
	}
	for _, record := range records {
		p.channels = append(p.channels, &Channel{Record: record, idleSince: savedBefore.Add(-record.IdleTime)})
	}
}

// ListRelaying returns the peers that should be members. A silent one would add nothing, and
// void every proof once it left.
func (p *Pool) ListRelaying() *bitset.BitSet {
	relaying := p.Placement.Available.Intersection(p.Tested)
	for peer, count := range p.echolessCounts {
		if count == silentResultCount {
			relaying.Clear(uint(peer))
		}
	}
	return relaying
}

// NeedsChannel reports whether the pool should get the channel of another open batch,
// besides pendingCount that it will get.
func (p *Pool) NeedsChannel(pendingCount int, now time.Time) bool {
	freshCount := pendingCount
	for _, c := range p.channels {
		if c.RenewalCount < maxRenewalCount*2/3 && c.NextSlot.ReleaseSequence < maxSequenceCount*2/3 {
			freshCount++
		}
	}
	if freshCount < minChannelCount || pendingCount > 0 {
		return freshCount < minChannelCount
	}
	newest := p.channels[len(p.channels)-1]
	isFree := p.GetWait(p.channels[0], now) > minUnknownWait // every batch is open anyway
	return (isFree || now.Sub(newest.idleSince) > max(rotationInterval, p.Expiry.Longest/2)) && newest.countMismatches(p.ListRelaying()) > 0 &&
		(len(p.channels) < maxChannelCount || p.GetWait(p.channels[1], now) <= 0)
}

// AddChannel adds the channel of an open batch, which was written between startedAt and idleSince.
func (p *Pool) AddChannel(nextSlot measurement.Slot, startedAt, idleSince, now time.Time) {
	if len(p.channels) == 0 {
		p.renewedAt = startedAt
	}
	added := &Channel{Record: Record{NextSlot: nextSlot}, idleSince: idleSince, refreshedAt: startedAt}
	p.channels = append(p.channels[max(0, len(p.channels)+1-maxChannelCount):], added)
	p.saveChannels(now)
}

// GetWait returns the time until c has expired at all peers but its members. While the
// expiry is not measured, it is a positive estimate.
func (p *Pool) GetWait(c *Channel, now time.Time) time.Duration {
	expiry := cmp.Or(p.Expiry.Longest, gossip.ChannelExpiry)
	wait := c.idleSince.Add(p.HitReserve + expiry + expiry/timing.MaxClockDriftInverse).Sub(now)
	if p.Expiry.Longest == 0 || c.Members == nil {
		return max(wait, minUnknownWait)
	}
	return wait
}

// ChooseChannel returns the channel that suits a batch in leadTime best. Without one, it
// returns the shortest wait.
func (p *Pool) ChooseChannel(leadTime time.Duration, now time.Time) (best *Channel, wait time.Duration) {
	wait, reachable := cmp.Or(p.Expiry.Longest, gossip.ChannelExpiry), p.ListRelaying()
	for _, c := range p.channels {
		if wait = min(wait, max(0, p.GetWait(c, now)-leadTime)); p.GetWait(c, now) > leadTime {
			continue
		}
		if best == nil || c.countMismatches(reachable) < best.countMismatches(reachable) {
			best = c
		}
	}
	return best, wait
}

// TakeSlot returns the next slot of c, for a batch of layerCount layers, or false if c has left the pool.
func (p *Pool) TakeSlot(c *Channel, layerCount int, now time.Time) (measurement.Slot, bool) {
	slot := c.NextSlot
	if p.findChannel(slot.Channel) == nil {
		return slot, false
	}
	c.HasBatches, c.refreshedAt = true, now
	if c.NextSlot.ReleaseSequence += 1 + uint32(layerCount); c.NextSlot.ReleaseSequence >= maxSequenceCount {
		p.RemoveChannel(slot.Channel, now)
	}
	p.saveChannels(now)
	return slot, true
}

// RecordLapses notes the peers that have processed their versions on the channel and do not hold them.
func (p *Pool) RecordLapses(id uint64, lapsed *bitset.BitSet, now time.Time) {
	if c := p.findChannel(id); c != nil {
		if c.lapsed = *lapsed; 2*lapsed.Count() > c.Members.Count() {
			p.RemoveChannel(id, now)
		}
	}
}

// RecordResult notes the peers that held a batch of the channel and did not relay it.
func (p *Pool) RecordResult(id uint64, result *measurement.Result, now time.Time) {
	var echoless, echoed bitset.BitSet
	// listenerCounts holds, by peer, the probers that have heard other peers relay the batch.
	listenerCounts := make([]uint8, result.Batch.PeerCount)
	for _, observation := range result.Observations {
		isListener := slices.ContainsFunc(observation.Peers, func(record measurement.PeerRecord) bool { return record.EchoAt != 0 })
		for _, record := range observation.Peers {
			if isListener {
				listenerCounts[record.Peer]++
			}
			if record.EchoAt != 0 {
				echoed.Set(uint(record.Peer))
			} else if record.Held != 0 {
				echoless.Set(uint(record.Peer))
			}
		}
	}
	p.echolessCounts = append(p.echolessCounts, make([]int8, max(0, result.Batch.PeerCount-len(p.echolessCounts)))...)
	isInformative := result.Batch.Members == nil && echoless.DifferenceCardinality(&echoed) < echoed.Count()
	for peer, count := range p.echolessCounts {
		if echoed.Test(uint(peer)) {
			p.echolessCounts[peer] = -1
		} else if echoless.Test(uint(peer)) && count >= 0 && listenerCounts[peer] > 1 && isInformative {
			p.echolessCounts[peer] = min(count+1, silentResultCount)
		}
	}
	if echoless.InPlaceDifference(&echoed); result.Batch.Members == nil {
		p.silent = echoless
	} else if c := p.findChannel(id); c != nil {
		if c.gapped = *echoless.Difference(&p.silent); c.gapped.Count() > echoed.Count() {
			p.RemoveChannel(id, now)
		}
	}
}

// IsSilent reports whether peer has never relayed, although it has held several open batches.
func (p *Pool) IsSilent(peer measurement.PeerIndex) bool {
	return int(peer) < len(p.echolessCounts) && p.echolessCounts[peer] == silentResultCount
}

func (p *Pool) findChannel(id uint64) *Channel {
	if index := slices.IndexFunc(p.channels, func(c *Channel) bool { return c.NextSlot.Channel == id }); index >= 0 {
		return p.channels[index]
	}
	return nil
}

// RemoveChannel removes the channel with the given ID, if the pool has it.
func (p *Pool) RemoveChannel(id uint64, now time.Time) {
	if removed := p.findChannel(id); removed != nil {
		p.channels = slices.DeleteFunc(p.channels, func(c *Channel) bool { return c == removed })
		p.saveChannels(now)
	}
}

// RemoveAllChannels empties the pool.
func (p *Pool) RemoveAllChannels(now time.Time) {
	p.channels, p.renewal = nil, nil
	p.saveChannels(now)
}

// Step renews the channels, and keeps Record.IdleTime current.
func (p *Pool) Step(now time.Time) {
	p.stepRenewal(now)
	if now.Sub(p.savedAt) > saveInterval && slices.ContainsFunc(p.channels, func(c *Channel) bool { return p.GetWait(c, p.savedAt) > 0 }) {
		p.saveChannels(now)
	}
}

func (p *Pool) saveChannels(now time.Time) {
	records := make([]Record, len(p.channels))
	for index, c := range p.channels {
		c.IdleTime = now.Sub(c.idleSince)
		records[index] = c.Record
	}
	p.Issuer.Changes[state.ChannelsKey], p.savedAt = records, now
}
