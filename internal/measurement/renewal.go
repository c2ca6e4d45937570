package measurement

import (
	"time"

	"gossipmap/gossip"
)

const (
	// renewalSequenceCount leaves room for two batches of 20 layers among a channel's staged messages. Further
	// renewals replace earlier ones, with a rank that is higher by more than any bump.
	renewalSequenceCount = gossip.MaxStagedPerChannel - 2*20
	// RenewalRankShift is the logarithm of the ratio of two such ranks.
	RenewalRankShift = 4
	renewalRankCount = 32 / RenewalRankShift
	// MaxRenewalCount is the number of renewals that a channel can have.
	MaxRenewalCount = renewalRankCount * renewalSequenceCount
	// FirstRenewalSequence is above every sequence that is released.
	FirstRenewalSequence = 2 * gossip.MaxHeldMessages
)

// RenewalID names a message that stays staged, and so only postpones the expiry of its channel.
type RenewalID struct {
	_       struct{} `cbor:",toarray"`
	Channel uint64
	// Index is below MaxRenewalCount. A peer stores a renewal if it has stored none with the same or a higher Index.
	Index uint32
	// ReplacesFirst is true if replacements come before new sequences, so that a peer can hold many such channels.
	ReplacesFirst bool
}

// NewMessage returns the renewal.
func (r RenewalID) NewMessage() gossip.Message {
	sequence, level := r.Index%renewalSequenceCount, r.Index/renewalSequenceCount
	if r.ReplacesFirst {
		sequence, level = r.Index/renewalRankCount, r.Index%renewalRankCount
	}
	return gossip.Message{Channel: r.Channel, Sequence: FirstRenewalSequence + sequence, Rank: 1 << (level * RenewalRankShift)}
}

// PresencePeriod is the length of cluster time that has one presence message.
const PresencePeriod = 5 * time.Second

// GetPresencePeriod returns the number of the PresencePeriod that contains at.
func GetPresencePeriod(at time.Time) int64 { return at.UnixNano() / int64(PresencePeriod) }

// NewPresenceMessage returns a message that all clusters know. It stays staged, on a channel of the unused cluster id 0.
func NewPresenceMessage(period int64) gossip.Message {
	return gossip.Message{Channel: uint64(uint32(period)), Sequence: 1 << 16, Rank: 1_000_000}
}
