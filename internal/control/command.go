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
	"math/bits"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
)

// Command is a message from the leader. The prober applies its fields in order.
type Command struct {
	// Term fences leaders: a prober ignores a term lower than the highest it has seen.
	Term uint64
	// SentAt is a reading of the leader's monotonic clock, which heartbeats return.
	SentAt time.Duration
	// Rejection explains why the coordinator refuses the connection.
	Rejection    string                      `cbor:",omitempty"`
	Scope        *Scope                      `cbor:",omitempty"`
	Shard        *Shard                      `cbor:",omitempty"`
	Watches      []*Watch                    `cbor:",omitempty"`
	Grants       []*Grant                    `cbor:",omitempty"`
	Checks       []Check                     `cbor:",omitempty"`
	Acknowledged []measurement.ObservationID `cbor:",omitempty"`
}

// Scope names the running sweep, or 0, and its active batches. The prober
// discards its state of all others.
type Scope struct {
	Sweep   measurement.SweepID
	Rules   gossip.Rules
	Batches []measurement.BatchID
	// ClockOrigin is the cluster time at which the prober's clock read zero.
	ClockOrigin time.Time
}

// Shard lists all peers to which the prober keeps a connection.
type Shard struct {
	Peers map[measurement.PeerIndex]gossip.DirectoryEntry
}

// Watch makes the prober record the echoes of a batch on all its connections.
type Watch struct {
	measurement.Slot
	Batch  measurement.BatchID
	Layers []LayerRoles
}

// LayerRoles holds the roles of one layer as sets of peer indexes.
type LayerRoles struct {
	Sources, Sinks *bitset.BitSet
	// Levels is indexed by peer.
	Levels []uint8
}

// NewWatch encodes the roles of batch.
func NewWatch(batch *measurement.Batch, slot measurement.Slot) *Watch {
	watch := &Watch{Batch: batch.ID, Slot: slot}
	for _, layer := range batch.Layers {
		watch.Layers = append(watch.Layers, LayerRoles{
			Sources: newPeerSet(layer.Sources), Sinks: newPeerSet(layer.Sinks), Levels: layer.GetLevels(batch.PeerCount),
		})
	}
	return watch
}

func newPeerSet(peers []measurement.PeerIndex) *bitset.BitSet {
	set := bitset.New(0)
	for _, peer := range peers {
		set.Set(uint(peer))
	}
	return set
}

// GetRole returns the role of peer in one layer.
func (w *Watch) GetRole(layerIndex int, peer measurement.PeerIndex) measurement.Role {
	switch roles := w.Layers[layerIndex]; {
	case roles.Sources.Test(uint(peer)):
		return measurement.RoleSource
	case roles.Sinks.Test(uint(peer)):
		return measurement.RoleSink
	default:
		return measurement.RoleBlocker
	}
}

// GetLevel returns the level of peer in one layer.
func (w *Watch) GetLevel(layerIndex int, peer measurement.PeerIndex) uint8 {
	if levels := w.Layers[layerIndex].Levels; int(peer) < len(levels) {
		return levels[peer]
	}
	return 0
}

// Grant permits one write to each of some peers. A prober sends no marked
// message without a grant, and uses a grant at most once.
type Grant struct {
	ID    budget.GrantID
	Batch measurement.BatchID
	// Deadline is the end of the lease. The prober checks it before each write.
	Deadline time.Duration
	Writes   []Write
}

// Write is the part of a Grant for one peer. A query for the release and for all
// of the peer's versions follows its messages. It may have no messages.
type Write struct {
	_       struct{} `cbor:",toarray"`
	Peer    measurement.PeerIndex
	Layers  measurement.LayerMask
	Release bool
}

// CountMessages returns the number of credits that the write needs.
func (w Write) CountMessages() int {
	count := bits.OnesCount32(uint32(w.Layers))
	if w.Release {
		count++
	}
	return count
}

// Check makes the prober query every peer for its own versions and then submit
// its observation.
type Check struct {
	Batch measurement.BatchID
	// Cutoff is the time of the latest heartbeat that the leader had received
	// before it sent any prober this check. Earlier echoes precede all queries.
	Cutoff time.Duration
	// PeerCount is that of the batch. The observation omits peers that joined later.
	PeerCount int
}
