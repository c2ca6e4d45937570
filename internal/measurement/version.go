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
	// MarkerRank is the rank of a marker at level 0. All levels together span less than 1%
	// of it, and adjacent decoys differ at any bump up to 1,000%.
	MarkerRank = 1 << 20
	levelStep  = 16
	// BlockerRank is above that of every decoy, and replaces none.
	BlockerRank = MarkerRank - levelStep
	// tagLength holds the peer index, the channel and the sequence.
	tagLength = 4 + 8 + 4
)

// Rank returns the rank of the role's version at a peer with the given rules. A marker
// replaces a decoy of the same or a lower level, and nothing else replaces a peer's own version.
func (r Role) Rank(rules gossip.Rules, level uint8) uint32 {
	markerRank := MarkerRank + levelStep*uint32(level)
	switch r {
	case RoleSource:
		return markerRank
	case RoleSink:
		return markerRank * 100 / uint32(100+rules.ReplaceBumpPercent)
	default:
		return BlockerRank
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
	return gossip.Message{Channel: s.Channel, Sequence: s.ReleaseSequence, Rank: BlockerRank}
}

// NewVersion returns the version that peer holds in one layer. No other version has its tag.
func (s Slot) NewVersion(rules gossip.Rules, layerIndex int, peer PeerIndex, role Role, level uint8) gossip.Message {
	return s.NewRankedVersion(layerIndex, peer, role.Rank(rules, level))
}

// NewRankedVersion is NewVersion for a known rank.
func (s Slot) NewRankedVersion(layerIndex int, peer PeerIndex, rank uint32) gossip.Message {
	sequence := s.ReleaseSequence + 1 + uint32(layerIndex)
	var data [tagLength]byte
	binary.BigEndian.PutUint32(data[:], uint32(peer))
	binary.BigEndian.PutUint64(data[4:], s.Channel)
	binary.BigEndian.PutUint32(data[4+8:], sequence)
	tag, _ := gossip.NewTag(data[:]) // tagLength is within MaxTagLength
	return gossip.Message{Channel: s.Channel, Sequence: sequence, Rank: rank, Tag: tag}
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
