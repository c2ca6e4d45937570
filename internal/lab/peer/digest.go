package peer

import (
	"math"
	"time"

	"gossipmap/gossip"
)

// digestSequenceCount makes a Digest two cache lines. A batch of up to 8 messages reads only the first.
const digestSequenceCount = 24

// Digest recognizes future frames that can have no effect on a peer. The simulator
// tests frames against an array of digests, which fits in the processor cache
// where the pools do not. The zero value recognizes none.
//
// Invariant: from validFrom until validUntil, the peer holds the sequenceCount
// sequences from firstSequence, none is staged, and no rank below the
// corresponding element of minRanks replaces one. Or else it ignores the channel.
type Digest struct {
	channel                      uint64
	validFrom, validUntil        time.Duration
	firstSequence, sequenceCount uint32
	minRanks                     [digestSequenceCount]uint32
}

// IsRedundant returns true only if receiving messages at the time arrival has no effect.
func (d *Digest) IsRedundant(arrival time.Duration, messages []gossip.Message) bool {
	if arrival < d.validFrom || arrival >= d.validUntil {
		return false
	}
	for index := range messages {
		message := &messages[index]
		if !d.coversKey(message) || message.Rank >= d.minRanks[message.Sequence-d.firstSequence] {
			return false
		}
	}
	return true
}

// Prefetch reads the first cache line. See eventqueue.Queue.Prefetch.
func (d *Digest) Prefetch() int { return int(d.sequenceCount) }

func (d *Digest) coversKey(message *gossip.Message) bool {
	return message.Channel == d.channel && message.Sequence-d.firstSequence < d.sequenceCount
}

// RecordFrame notes, at the time now, that p is certain to receive the non-empty
// frame at arrival, and before any frame with that arrival that is tested later.
func (d *Digest) RecordFrame(p *Peer, now, arrival time.Duration, frame []gossip.Message) {
	first := &frame[0]
	isCovered := d.coversKey(first) && d.coversKey(&frame[len(frame)-1]) && arrival < d.validUntil
	if isCovered && (arrival >= d.validFrom || first.Sequence > d.firstSequence) {
		return
	}
	target, ignoreEnd := p.predictChannel(now, first.Channel)
	if arrival < ignoreEnd {
		d.channel, d.validFrom, d.validUntil, d.firstSequence, d.sequenceCount = first.Channel, now, ignoreEnd, first.Sequence, digestSequenceCount
		for index := range d.minRanks {
			d.minRanks[index] = math.MaxUint32
		}
	}
	if target == nil || int(first.Sequence) > target.releasedCount {
		return
	}
	d.channel, d.validFrom, d.validUntil, d.firstSequence = first.Channel, arrival, target.expiresAt, first.Sequence
	held := target.keys[first.Sequence:]
	for d.sequenceCount = 0; d.sequenceCount < digestSequenceCount; d.sequenceCount++ {
		sequence, minRank := d.firstSequence+d.sequenceCount, int64(-1)
		if len(held) > 0 && held[0].sequence == sequence {
			minRank, held = (int64(held[0].rank)*int64(100+p.rules.ReplaceBumpPercent)+99)/100, held[1:]
		}
		if len(frame) > 0 && frame[0].Channel == d.channel && frame[0].Sequence == sequence {
			// Stored or not, a version leaves nothing that its rank can replace. Only rank 0 replaces itself.
			rank := int64(frame[0].Rank)
			minRank, frame = max(minRank, rank+min(rank, 1)), frame[1:]
		}
		if minRank < 0 {
			return
		}
		d.minRanks[d.sequenceCount] = uint32(min(minRank, math.MaxUint32))
	}
}

// predictChannel returns a channel whose versions and expiry time are lower bounds
// for the future. It returns nil for a channel that is close to eviction, or ignored until ignoreEnd.
func (p *Peer) predictChannel(now time.Duration, id uint64) (predicted *channel, ignoreEnd time.Duration) {
	p.advanceTime(now)
	switch index := p.findChannel(id); {
	case index < 0 && p.now < p.getIgnoreEnd(id):
		return nil, p.getIgnoreEnd(id)
	case p.rules.PoolSize < gossip.MaxHeldMessages:
		return nil, 0 // the frames in flight can evict any channel of a small pool
	case index < 0:
		return &channel{expiresAt: p.getExpiryTime()}, 0
	case p.heldCount > p.rules.PoolSize/2 && index <= len(p.channels)/2:
		return nil, 0
	default:
		return p.channels[index].channel, 0
	}
}
