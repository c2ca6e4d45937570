package control

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// CutRound starts a round of cut layers at a prober, and ends the previous one. A new session gets it again.
type CutRound struct {
	Number uint32
	// Parameters is that of protocol.RoundPreparer.PrepareRound.
	Parameters []byte
	LayerCount int
	// Peers lists, in ascending order, the peers that have versions.
	Peers        []measurement.PeerIndex
	IsDelayRound bool `cbor:",omitempty"`
}

// CutTaskKind selects the call of a CutTask.
type CutTaskKind uint8

// The kinds of task.
const (
	// CutWrite withholds Withheld, if any, then sends Messages and asks for Query.
	CutWrite CutTaskKind = iota
	// CutQueryReceipts asks for the receipts of Others, or of all other versions of the round.
	CutQueryReceipts
	// CutMeasureDelays runs a delay layer with the neighbors Others.
	CutMeasureDelays
)

// CutTask is one call on the connection to Peer, in the latest CutRound. It is sent once, and is the only permission to write in a round.
type CutTask struct {
	ID   uint32
	Peer measurement.PeerIndex
	Kind CutTaskKind
	// The call starts between NotBefore and Deadline, or not at all.
	NotBefore, Deadline       time.Duration
	Withheld, Messages, Query []gossip.CutMessage `cbor:",omitempty"`
	// Own is the peer's version, and Others holds the numbers of versions of the same kind and layer.
	Own    gossip.CutMessage       `cbor:",omitzero"`
	Others []measurement.PeerIndex `cbor:",omitempty"`
}

// CutReport holds what has happened in a round since the previous report.
type CutReport struct {
	// SweepStartedAt is that of the Scope.
	SweepStartedAt time.Time
	Round          uint32
	Echoes         []CutEcho   `cbor:",omitempty"`
	Results        []CutResult `cbor:",omitempty"`
}

// CutEcho states that Peer has relayed a message. If the kind has a version for each peer, it is that of Peer.
type CutEcho struct {
	_     struct{} `cbor:",toarray"`
	Peer  measurement.PeerIndex
	Layer uint8
	Kind  gossip.CutKind
}

// CutStatus is the end of a task.
type CutStatus uint8

// The statuses of a task.
const (
	CutAnswered CutStatus = iota
	// CutNotSent: nothing but a withholding has reached the peer.
	CutNotSent
	// CutFailed: the task has no valid answer, and its frames can still arrive.
	CutFailed
)

// CutResult ends the task with ID.
type CutResult struct {
	ID     uint32
	Peer   measurement.PeerIndex
	Status CutStatus
	// Bit i of Held is CutTask.Query[i].
	Held     uint64                    `cbor:",omitempty"`
	Received []measurement.PeerIndex   `cbor:",omitempty"`
	Samples  []measurement.DelaySample `cbor:",omitempty"`
}
