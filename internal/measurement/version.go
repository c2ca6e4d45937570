package measurement

import (
	"encoding/binary"

	"gossipmap/gossip"
)

// Role is the function of one peer in one layer.
type Role uint8

// The roles. A source holds a marker, a sink a decoy, any other peer a blocker.
const (
	RoleBlocker Role = iota
	RoleSource
	RoleSink
)

const (
	levelCount = 256
	// baseRank is the rank of a decoy at level 0. All levels together span half of
	// the replacement bump, and adjacent ones differ even at a bump of 1%.
	baseRank = 2 * 100 * levelCount
	// tagLength holds the peer index, the channel and the sequence.
	tagLength = 4 + 8 + 4
)

// Rank returns the rank of the role's version. A marker replaces a decoy of the
// same or a lower level, and no other replacement is possible.
func (r Role) Rank(rules gossip.Rules, level uint8) uint32 {
	bump := uint64(rules.ReplaceBumpPercent)
	decoyRank := baseRank + uint64(level)*bump
	switch r {
	case RoleSource:
		return uint32((decoyRank*(100+bump) + 99) / 100)
	case RoleSink:
		return uint32(decoyRank)
	default:
		return uint32(baseRank + levelCount*bump)
	}
}

// Slot locates the conflict keys of a batch: its release, and then one for each layer.
type Slot struct {
	Channel uint64
	// ReleaseSequence is 0 for an open batch, which is the first on its channel.
	ReleaseSequence uint32
}

// NewRelease returns the message that makes peers relay what is staged in the slot.
func (s Slot) NewRelease() gossip.Message {
	return gossip.Message{Channel: s.Channel, Sequence: s.ReleaseSequence, Rank: baseRank}
}

// NewVersion returns the version that peer holds in one layer. No other version has its tag.
func (s Slot) NewVersion(rules gossip.Rules, layerIndex int, peer PeerIndex, role Role, level uint8) gossip.Message {
	sequence := s.ReleaseSequence + 1 + uint32(layerIndex)
	var data [tagLength]byte
	binary.BigEndian.PutUint32(data[:], uint32(peer))
	binary.BigEndian.PutUint64(data[4:], s.Channel)
	binary.BigEndian.PutUint32(data[4+8:], sequence)
	tag, _ := gossip.NewTag(data[:]) // tagLength is within MaxTagLength
	return gossip.Message{Channel: s.Channel, Sequence: sequence, Rank: role.Rank(rules, level), Tag: tag}
}

// ParseVersionOwner returns the peer for which NewVersion created message.
func ParseVersionOwner(message *gossip.Message) (PeerIndex, bool) {
	data := message.Tag.Bytes()
	if len(data) != tagLength {
		return 0, false
	}
	owner := PeerIndex(binary.BigEndian.Uint32(data))
	return owner, owner >= 0
}
