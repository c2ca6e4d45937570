package gossip

import "encoding/binary"

const (
	// MaxCutLayerCount is the largest number of layers in a round.
	MaxCutLayerCount = 3
	// CutSequenceCount is the number of sequences of a layer that a peer can relay, and so its share of the budget.
	CutSequenceCount = 3
	// farCutSequence follows a gap that is never filled.
	farCutSequence = 1 << 16
)

// CutKind is the purpose of a message in a round of cut layers. Messages of one layer and sequence conflict.
// None replaces another, except for CutDelayReplacement.
type CutKind uint8

// The kinds of message.
const (
	// CutOriginClass and CutDelayedClass have sequence 0.
	CutOriginClass CutKind = iota + 1
	CutDelayedClass
	// CutOriginRelease and CutDelayedRelease have sequence 1. A peer that has relayed CutDelayedClass rejects CutOriginRelease.
	CutOriginRelease
	CutDelayedRelease
	// CutVersion has sequence 2. Number is the peer that holds it.
	CutVersion
	// CutTest has one far sequence, so no peer may relay it. Number distinguishes its versions.
	CutTest
	// CutTrigger makes a peer relay what it has left staged without a gap. Each Number has its own far sequence.
	CutTrigger
	// CutDelayVersion has sequence 0, in a round without classes. Number is the peer that holds it.
	CutDelayVersion
	// CutDelayReplacement replaces every CutDelayVersion of its layer.
	CutDelayReplacement
)

// CutMessage is the meaning of a Message in a sweep with cut layers. Number is 0 unless Kind defines it.
type CutMessage struct {
	// Round increases over the sweeps of a cluster. Layer counts from 0 in each round.
	Round  uint32
	Layer  uint8
	Kind   CutKind
	Number uint32
}

// Encode returns the message. Each layer of a round has its own channel.
func (m CutMessage) Encode() Message {
	message := Message{Channel: uint64(m.Round)<<8 | uint64(m.Layer), Sequence: m.getSequence(), Rank: uint32(m.Kind), Tag: Tag{length: 4}}
	binary.BigEndian.PutUint32(message.Tag.data[:], m.Number)
	return message
}

// DecodeCutMessage is the inverse of CutMessage.Encode.
func DecodeCutMessage(message Message) CutMessage {
	return CutMessage{
		Round: uint32(message.Channel >> 8), Layer: uint8(message.Channel), Kind: CutKind(message.Rank), Number: binary.BigEndian.Uint32(message.Tag.data[:]),
	}
}

func (m CutMessage) getSequence() uint32 {
	switch m.Kind {
	case CutOriginRelease, CutDelayedRelease:
		return 1
	case CutVersion:
		return 2
	case CutTest:
		return farCutSequence
	case CutTrigger:
		return farCutSequence + 1 + m.Number
	default:
		return 0
	}
}
