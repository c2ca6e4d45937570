package source

import (
	"time"

	"gossipmap/internal/measurement"
)

// Kind is the purpose of a batch. It is saved, so a new one goes last.
type Kind uint8

// The kinds from KindCanarySeed on are frames: lists of blockers that a prober injects in one piece.
const (
	// KindProbe has the layers of a plan.
	KindProbe Kind = iota
	// KindSeed is the lone release of a new channel.
	KindSeed
	KindCanarySeed
	// KindTruncation tests a flood limit. KindGapStart does too, and frames of KindGap continue its first and its last channel.
	KindTruncation
	KindGapStart
	KindGap
	// KindFill has parts of the fills of channel pairs, and KindPairSeed their seeds. KindFiller only adds to the pools of hidden peers.
	KindFill
	KindPairSeed
	KindFiller
)

// IsFrame reports whether a batch of the kind has Record.Keys.
func (k Kind) IsFrame() bool { return k >= KindCanarySeed }

// IsFloodTest reports whether the kind belongs to the flood test.
func (k Kind) IsFloodTest() bool { return k >= KindTruncation && k <= KindGap }

// IsAtomic reports whether a frame starts at many origins, is never shortened, and is not injected once it has spread.
// Its last key confirms it. Any other frame starts at few origins, and its first key confirms it.
func (k Kind) IsAtomic() bool { return k >= KindFill }

// frameOriginInverse is low enough for a short wave. A hidden peer shows only if it is the first to deliver a frame to some peer.
const frameOriginInverse = 300

// CountFrameOrigins returns the number of peers, among peerCount, at which a frame starts unless it is atomic.
func CountFrameOrigins(peerCount uint) int { return 1 + int(peerCount)/frameOriginInverse }

// State is the stage of a batch. A batch passes through the states in order, except
// that any state can skip to Finished. A batch without layers does so once it has spread.
type State uint8

// The states of a batch.
const (
	Queued          State = iota
	Staging               // the peers get their versions
	Spreading             // some peers have not confirmed the release
	AwaitingHits          // markers are in flight
	Checking              // the probers' observations are due
	Saving                // the result is being saved
	AwaitingHorizon       // the check of a later batch will confirm its absences
	Finished              // it is kept until its messages have settled
)

// Record is the saved part of an Entry.
type Record struct {
	Batch measurement.Batch
	Kind  Kind
	// Slot has the key whose echo confirms the release.
	Slot measurement.Slot
	// Keys replaces the release of a frame. IsContinued is true if later releases use its first channel.
	Keys        []measurement.Key `cbor:",omitempty"`
	IsContinued bool              `cbor:",omitempty"`
	HasSpread   bool
	// IsVoid is true if the batch was released and must have no result.
	IsVoid bool
}

// Entry is the part of a batch that sources see.
type Entry struct {
	Record
	State     State
	EnteredAt time.Time
	// IsRestored is true for the batch of an earlier leader.
	IsRestored bool
}

// CountMessages returns the number of keys that the release adds to the pool of a hidden peer.
func (e *Entry) CountMessages() int { return max(1, len(e.Keys)) + len(e.Batch.Layers) }
