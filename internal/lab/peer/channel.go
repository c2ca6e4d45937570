package peer

import (
	"slices"
	"time"

	"gossipmap/gossip"
)

// initialChannelCapacity fits a batch at the default flood limit.
const initialChannelCapacity = 9

// channel holds at most one version for each sequence. keys and payloads are
// parallel and ordered by sequence. Rejecting a version usually reads only keys.
type channel struct {
	id        uint64
	expiresAt time.Duration
	// releasedCount is the lowest missing sequence. Versions at lower indexes have
	// been relayed, and the others are staged.
	releasedCount int
	keys          []versionKey
	payloads      []versionPayload
	// laterSenders holds, by sequence, the further senders of a staged version.
	laterSenders map[uint32][]ConnectionID
	// keys and payloads start in these arrays, so that a channel is one contiguous allocation.
	initialKeys     [initialChannelCapacity]versionKey
	initialPayloads [initialChannelCapacity]versionPayload
}

type versionKey struct{ sequence, rank uint32 }

type versionPayload struct {
	firstSender ConnectionID
	tag         gossip.Tag
}

// newChannel returns an empty channel. It reuses spare unless that is nil.
func newChannel(id uint64, spare *channel) *channel {
	c := spare
	if c == nil {
		c = &channel{}
		c.keys, c.payloads = c.initialKeys[:], c.initialPayloads[:]
	}
	c.id, c.releasedCount, c.keys, c.payloads, c.laterSenders = id, 0, c.keys[:0], c.payloads[:0], nil
	return c
}

// findSequence returns the index of sequence, or the index at which to insert it.
func (c *channel) findSequence(sequence uint32) (index int, isHeld bool) {
	if int(sequence) < c.releasedCount {
		return int(sequence), true
	}
	for index = c.releasedCount; index < len(c.keys); index++ {
		if c.keys[index].sequence >= sequence {
			return index, c.keys[index].sequence == sequence
		}
	}
	return index, false
}

func (c *channel) isSameVersion(index int, message *gossip.Message) bool {
	return c.keys[index].rank == message.Rank && c.payloads[index].tag == message.Tag
}

// insertVersion stores the first version of a sequence. It returns false if that
// would exceed the staging limit.
func (c *channel) insertVersion(index int, sender ConnectionID, message *gossip.Message) bool {
	if int(message.Sequence) > c.releasedCount && len(c.keys)-c.releasedCount >= gossip.MaxStagedPerChannel {
		return false
	}
	c.keys = slices.Insert(c.keys, index, versionKey{})
	c.payloads = slices.Insert(c.payloads, index, versionPayload{})
	c.setVersion(index, sender, message)
	return true
}

func (c *channel) setVersion(index int, sender ConnectionID, message *gossip.Message) {
	c.keys[index] = versionKey{message.Sequence, message.Rank}
	c.payloads[index] = versionPayload{sender, message.Tag}
	if c.laterSenders != nil {
		delete(c.laterSenders, message.Sequence)
	}
}

// addSender records the sender of a duplicate, which matters only while the
// version is staged.
func (c *channel) addSender(index int, sender ConnectionID) {
	if index < c.releasedCount || c.payloads[index].firstSender == sender {
		return
	}
	if c.laterSenders == nil {
		c.laterSenders = map[uint32][]ConnectionID{}
	}
	if sequence := c.keys[index].sequence; !slices.Contains(c.laterSenders[sequence], sender) {
		c.laterSenders[sequence] = append(c.laterSenders[sequence], sender)
	}
}

// releaseFrom is called after a store at index. It returns the end of the range
// from index that must be relayed, which is empty if the version is staged.
func (c *channel) releaseFrom(index int) int {
	if index < c.releasedCount {
		return index + 1
	}
	for c.releasedCount < len(c.keys) && int(c.keys[c.releasedCount].sequence) == c.releasedCount {
		c.releasedCount++
	}
	return max(index, c.releasedCount)
}

func (c *channel) appendToRelay(start, end int, relay *Relay) {
	relay.Messages = slices.Grow(relay.Messages, end-start)
	for index := start; index < end; index++ {
		key, payload := c.keys[index], &c.payloads[index]
		relay.Messages = append(relay.Messages, gossip.Message{Channel: c.id, Sequence: key.sequence, Rank: key.rank, Tag: payload.tag})
		relay.excludeLastMessage(payload.firstSender)
		if c.laterSenders != nil {
			for _, sender := range c.laterSenders[key.sequence] {
				relay.excludeLastMessage(sender)
			}
		}
	}
}
