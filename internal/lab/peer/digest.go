package peer

import (
	"time"

	"gossipmap/gossip"
)

// digestSequenceCount covers a batch at the default flood limit.
const digestSequenceCount = 10

// Digest summarizes the first sequences of a peer's most recently active channel
// without pointers. The simulator tests frames against an array of digests, which
// fits in the processor cache where the pools do not. The zero value holds nothing.
type Digest struct {
	channel              uint64
	expiresAt            time.Duration
	heldMask, stagedMask uint16
	ranks                [digestSequenceCount]uint32
	stagedTagPrefixes    [digestSequenceCount]tagPrefix
}

type tagPrefix [4]byte

func getTagPrefix(tag *gossip.Tag) (prefix tagPrefix) {
	copy(prefix[:], tag.Bytes())
	return prefix
}

// ComputeDigest returns the digest of the current pool.
func (p *Peer) ComputeDigest() Digest {
	if len(p.channels) == 0 {
		return Digest{}
	}
	latest := &p.channels[len(p.channels)-1]
	digest := Digest{channel: latest.id, expiresAt: latest.expiresAt}
	for index, key := range latest.keys {
		if key.sequence >= digestSequenceCount {
			break
		}
		digest.heldMask |= 1 << key.sequence
		digest.ranks[key.sequence] = key.rank
		if index >= latest.releasedCount {
			digest.stagedMask |= 1 << key.sequence
			digest.stagedTagPrefixes[key.sequence] = getTagPrefix(&latest.payloads[index].tag)
		}
	}
	return digest
}

// IsRedundant returns true only if receiving messages at the future time arrival
// has no effect, provided that the channel is not evicted before then. Later
// stores cannot invalidate that, because a held rank only increases.
func (d *Digest) IsRedundant(rules gossip.Rules, arrival time.Duration, messages []gossip.Message) bool {
	for index := range messages {
		message := &messages[index]
		sequence := message.Sequence
		isHeld := message.Channel == d.channel && arrival < d.expiresAt && d.heldMask>>sequence&1 != 0
		if !isHeld || rules.CanReplace(message.Rank, d.ranks[sequence]) {
			return false
		}
		// A duplicate of a staged version excludes its sender from the relay.
		if d.stagedMask>>sequence&1 != 0 && message.Rank == d.ranks[sequence] && getTagPrefix(&message.Tag) == d.stagedTagPrefixes[sequence] {
			return false
		}
	}
	return true
}
