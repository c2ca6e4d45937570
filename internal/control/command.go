// Package control is the protocol between probers and coordinators.
//
// A prober keeps one connection to every coordinator and starts each with a
// Hello. Only the leader answers. Its first Command opens a session, in which
// the prober sends Reports. All messages are idempotent, and both sides repeat
// their state at the start of a session, so a lost connection loses nothing.
//
// A field of type time.Duration that names a moment is a reading of a monotonic
// clock: the prober's, unless its comment says otherwise.
package control

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// Command is a message from the leader. The prober applies its fields in order.
type Command struct {
	// Term fences leaders: a prober ignores a term lower than the highest it has seen.
	Term uint64
	// SentAt is a reading of the leader's monotonic clock, which heartbeats return.
	SentAt time.Duration
	// Rejection explains why the coordinator refuses the connection.
	Rejection string `cbor:",omitempty"`
	Scope     *Scope `cbor:",omitempty"`
	// IsFleetSteady lets a prober leave the queries of Checks to the probers that have staged the peers.
	IsFleetSteady bool `cbor:",omitempty"`
	// CutRound precedes the assignments, because a peer offers its messages to a new connection at once.
	CutRound *CutRound `cbor:",omitempty"`
	// Assignments describes the peers that are new in the next Shard.
	Assignments []Assignment `cbor:",omitempty"`
	// Live names the assigned entries that have accepted a connection of any prober.
	Live []measurement.PeerIndex `cbor:",omitempty"`
	// Shard holds all peers to which the prober keeps a connection.
	Shard        *bitset.BitSet              `cbor:",omitempty"`
	Watches      []*Watch                    `cbor:",omitempty"`
	Grants       []*Grant                    `cbor:",omitempty"`
	Standing     *StandingGrant              `cbor:",omitempty"`
	Checks       []Check                     `cbor:",omitempty"`
	CutTasks     []CutTask                   `cbor:",omitempty"`
	Acknowledged []measurement.ObservationID `cbor:",omitempty"`
}

// Scope names the running sweep, or 0, and its active batches. The prober
// discards its state of all others.
type Scope struct {
	Sweep measurement.SweepID
	// SweepStartedAt is measurement.Sweep.StartedAt, with nanoseconds. It distinguishes sweeps
	// with the same ID, which a cluster assigns again after a restore or the loss of its store.
	SweepStartedAt time.Time
	// ClusterID is the upper half of the number of each channel of this cluster.
	ClusterID uint32
	// Parameters is protocol.Preparation.Parameters.
	Parameters []byte
	Batches    []measurement.BatchID
	// StagedVersions are versions that no peer may relay.
	StagedVersions []gossip.Message
	// ClockOrigin is the cluster time at which the prober's clock read zero.
	ClockOrigin time.Time
}

// Assignment is the directory entry of one peer.
type Assignment struct {
	_     struct{} `cbor:",toarray"`
	Peer  measurement.PeerIndex
	Entry gossip.DirectoryEntry
	// IsDeferred is true if another prober dials the entry first, or has done so.
	IsDeferred bool
}

// Watch makes the prober record the echoes of a batch on all its connections. A further
// Watch of the same batch adds peers.
type Watch struct {
	measurement.Slot
	Batch      measurement.BatchID
	LayerCount int
	// The last PaddingCount layers have only blockers, and are no part of the observation.
	PaddingCount int `cbor:",omitempty"`
	// Ranks holds LayerCount ranks for each of Peers.
	Peers []measurement.PeerIndex
	Ranks []uint32
	// FirstKey, unless nil, starts a frame that ends with the release. The prober reports only the echoes of it that lack the release.
	FirstKey *measurement.Key `cbor:",omitempty"`
}

// GrantID identifies a grant. IDs increase over all sweeps of one store.
type GrantID uint64

// Grant permits some writes. A prober sends no marked message without a grant, and uses
// a grant at most once.
type Grant struct {
	ID GrantID
	// Batch is 0 if the writes are exchanges, which take their content from Payloads.
	Batch    measurement.BatchID
	Payloads []*Payload `cbor:",omitempty"`
	// The prober spreads the writes so that their answers arrive by AnswerBy, if that leaves time.
	AnswerBy time.Duration `cbor:",omitempty"`
	// No frame is sent after the lease ends at Deadline, or before NotBefore. A release of a batch is sent so that it arrives then.
	NotBefore, Deadline time.Duration
	Writes              []Write
	// With Markers, each write has one layer, in which it replaces its peer's decoy by that peer's marker.
	Markers map[measurement.PeerIndex]Marker `cbor:",omitempty"`
}

// Marker is a deferred marker of a timing batch.
type Marker struct {
	_     struct{} `cbor:",toarray"`
	Level uint8
	// DueAt is when the marker should reach its peer, or 0 if it repeats a stalled write.
	DueAt time.Duration
}

// Payload is the content of an exchange: marked messages, then a query of at most
// gossip.MaxVersionsPerQuery versions. Either may be empty.
type Payload struct {
	Messages, Query []gossip.Message
}

// Write is a part of a Grant for one peer. In a batch, a query for the release and for
// all of the peer's versions follows its messages. It may have no messages.
type Write struct {
	_       struct{} `cbor:",toarray"`
	Peer    measurement.PeerIndex
	Layers  measurement.LayerMask
	Release bool
	// PayloadIndex is an index of Grant.Payloads.
	PayloadIndex int
	// A frame has at most FrameSize messages, and waits for the answer to the one before it.
	FrameSize int
	// A frame also waits until the prober's messages to the peer that are unanswered, or were
	// answered in the last flood window, are at most Allowance with it.
	Allowance int
}

// Check makes the prober query every peer for its own versions and then submit
// its observation.
type Check struct {
	Batch measurement.BatchID
	// Cutoff is the time of the latest heartbeat that the leader had received
	// before it sent any prober this check. Earlier echoes precede all queries.
	Cutoff time.Duration
	// PeerCount and HorizonBatches are those of the batch.
	PeerCount      int
	HorizonBatches []measurement.BatchID
	// NotBefore and AnswerBy apply to the queries as those of a Grant do to its writes.
	NotBefore, AnswerBy time.Duration
	// StagedMarkers lists the markers for which their sinks are asked too.
	StagedMarkers []StagedMarker `cbor:",omitempty"`
}

// StagedMarker is the marker of a target whose sink has a gap in the channel, and so echoes nothing.
type StagedMarker struct {
	_     struct{} `cbor:",toarray"`
	Probe measurement.Probe
	Layer uint8
	Rank  uint32
}

// split returns commands that have the effect of c, each with one element of its lists.
func (c *Command) split() []*Command {
	parts := []*Command{{Scope: c.Scope, CutRound: c.CutRound}}
	for assignments := range slices.Chunk(c.Assignments, 1) {
		parts = append(parts, &Command{Assignments: assignments})
	}
	parts = append(parts, &Command{Live: c.Live, Shard: c.Shard})
	for watches := range slices.Chunk(c.Watches, 1) {
		parts = append(parts, &Command{Watches: watches})
	}
	for grants := range slices.Chunk(c.Grants, 1) {
		parts = append(parts, &Command{Grants: grants})
	}
	parts = append(parts, &Command{Standing: c.Standing, IsFleetSteady: c.IsFleetSteady, Checks: c.Checks, CutTasks: c.CutTasks, Acknowledged: c.Acknowledged})
	for _, part := range parts {
		part.Term, part.SentAt = c.Term, c.SentAt
	}
	return parts
}
