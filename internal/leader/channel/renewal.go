package channel

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

const (
	// renewalSequenceCount leaves room for two batches among a channel's staged messages. Further
	// renewals replace earlier ones, with a rank that is higher by more than any bump.
	renewalSequenceCount = gossip.MaxStagedPerChannel - 2*pacing.MaxLayerCount
	renewalRankShift     = 4
	maxRenewalCount      = 4 * renewalSequenceCount
	firstRenewalSequence = 2 * maxSequenceCount
	// firstRenewalInterval applies until a shorter expiry would have shown.
	firstRenewalInterval = 10 * time.Second
)

// renewal stages one message on each channel at each of its members, behind a gap that is
// never filled. Storing it postpones the channel's expiry, and nothing is relayed. Its query
// finds the members that lack a channel's first sequence, and so can never relay on it again.
type renewal struct {
	channels []*Channel
	// messages and lacking are parallel to channels. A channel in use needs no message.
	messages [][]gossip.Message
	lacking  []bitset.BitSet
	// payloads is keyed by a mask of channels.
	payloads map[uint8]*control.Payload
	masks    map[measurement.PeerIndex]uint8
	// waiting holds the members without an open or answered write.
	waiting   []measurement.PeerIndex
	openCount int
	// deferred holds the members whose further channels wait for nextPassAt.
	deferred   []measurement.PeerIndex
	nextPassAt time.Time
}

func (p *Pool) stepRenewal(now time.Time) {
	interval := p.Expiry.Shortest / 3 // a channel survives an outage of twice that duration
	if len(p.channels) > 0 && p.Expiry.Longest == 0 {
		interval = min(interval, max(firstRenewalInterval, p.renewedAt.Sub(p.channels[0].idleSince)))
	}
	if len(p.channels) > 0 && now.Sub(p.renewedAt) > interval && p.Tested.Any() && p.Placement.IsStable(now) {
		p.startRenewal(interval, now)
	}
	r := p.renewal
	if r == nil {
		return
	}
	if now.After(r.nextPassAt) {
		r.waiting, r.deferred, r.nextPassAt = append(r.waiting, r.deferred...), nil, now.Add(interval/(maxChannelCount+2))
	}
	if len(r.waiting) > 0 {
		group := p.Issuer.NewGroup(0, func(result grant.Result) { p.applyRenewalResult(r, result) }, now)
		r.waiting = slices.DeleteFunc(r.waiting, func(peer measurement.PeerIndex) bool { return p.renewPeer(group, peer, now) })
	}
	if r.openCount <= p.Placement.GetToleratedCount() {
		p.removeLackingMembers(now)
	}
}

func (p *Pool) startRenewal(interval time.Duration, now time.Time) {
	r := &renewal{
		channels: slices.Clone(p.channels), messages: make([][]gossip.Message, len(p.channels)), lacking: make([]bitset.BitSet, len(p.channels)),
		payloads: map[uint8]*control.Payload{}, masks: map[measurement.PeerIndex]uint8{},
	}
	p.renewalEnds = append(p.renewalEnds, make([]time.Time, len(p.Placement.Roster.Peers)-len(p.renewalEnds))...)
	for index, c := range r.channels {
		if c.Members == nil {
			c.Members = p.ListRelaying()
		}
		if c.RenewalCount == maxRenewalCount {
			p.RemoveChannel(c.NextSlot.Channel, now)
		} else if !c.HasBatches || now.Sub(c.refreshedAt) > interval/2 {
			r.messages[index] = []gossip.Message{{
				Channel: c.NextSlot.Channel, Sequence: firstRenewalSequence + c.RenewalCount%renewalSequenceCount,
				Rank: measurement.BlockerRank << (c.RenewalCount / renewalSequenceCount * renewalRankShift),
			}}
			c.RenewalCount++
		}
		for member := range c.Members.EachSet() {
			peer := measurement.PeerIndex(member)
			if p.hasRested(c, peer, now) {
				r.lacking[index].Set(member)
			} else if r.masks[peer] |= 1 << index; r.masks[peer] == 1<<index {
				r.waiting = append(r.waiting, peer)
			}
		}
	}
	p.renewal, p.renewedAt = r, now
	p.saveChannels(now)
}

// hasRested reports whether c must have expired at a member that renewals no longer reach.
// Batches would keep it alive there, because the member may still relay.
func (p *Pool) hasRested(c *Channel, peer measurement.PeerIndex, now time.Time) bool {
	idleTime := now.Sub(clock.GetLater(p.startedAt, p.renewalEnds[peer]))
	return !c.HasBatches && idleTime > p.Expiry.Longest+p.HitReserve && p.GetWait(c, now) <= 0
}

// renewPeer reports whether it has granted the write.
func (p *Pool) renewPeer(group *grant.Group, peer measurement.PeerIndex, now time.Time) bool {
	r, senders := p.renewal, p.Placement.ListSenders(peer)
	if len(senders) == 0 {
		return false
	}
	// A write takes only the credits that staging and a release leave over.
	mask, allowance := r.masks[peer], max(1, p.Issuer.GetCapacity(peer)-p.Placement.CountWitnessCredits(peer))
	for len(r.getPayload(mask).Messages) > max(1, allowance/4) {
		mask &= mask - 1
	}
	if group.AddExchange(senders[0], control.Write{Peer: peer, Layers: measurement.LayerMask(mask), Allowance: allowance}, r.getPayload(mask)) == nil {
		return false
	}
	r.openCount++
	p.renewalEnds[peer] = clock.GetLater(p.renewalEnds[peer], now) // its result or its stall follows well within an expiry
	return true
}

func (r *renewal) getPayload(mask uint8) *control.Payload {
	if r.payloads[mask] == nil {
		payload := &control.Payload{}
		for index, c := range r.channels {
			if payload.Query = append(payload.Query, measurement.Slot{Channel: c.NextSlot.Channel}.NewRelease()); mask>>index&1 != 0 {
				payload.Messages = append(payload.Messages, r.messages[index]...)
			}
		}
		r.payloads[mask] = payload
	}
	return r.payloads[mask]
}

// applyRenewalResult reads the mask of the write's channels from result.Layers, which an exchange does not use.
func (p *Pool) applyRenewalResult(r *renewal, result grant.Result) {
	peer, endAt := result.Peer, result.LatestAt
	if result.Status == grant.Stalled {
		endAt = endAt.Add(timing.GrantLifetime)
	}
	if p.renewalEnds[peer] = clock.GetLater(p.renewalEnds[peer], endAt); result.HadStalled {
		return
	}
	r.openCount--
	if result.Status == grant.Answered {
		for index := range r.channels {
			if r.masks[peer]>>index&1 != 0 && result.Answer.Held>>index&1 == 0 {
				r.lacking[index].Set(uint(peer))
			}
		}
		r.masks[peer] &^= uint8(result.Layers)
	}
	if r.masks[peer] != 0 {
		r.deferred = append(r.deferred, peer)
	}
}

func (p *Pool) removeLackingMembers(now time.Time) {
	for index, c := range p.renewal.channels {
		if lacking := &p.renewal.lacking[index]; lacking.Len() > 0 {
			if c.Members, *lacking = c.Members.Difference(lacking), (bitset.BitSet{}); 2*c.Members.Count() < p.ListRelaying().Count() {
				p.RemoveChannel(c.NextSlot.Channel, now)
			}
			p.saveChannels(now)
		}
	}
}
