package execute

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
)

// flight is a batch in execution. It is staged, released, checked, closed and
// finished, in that order. An abandoned flight or a renewal goes from staging to finished.
type flight struct {
	flightRecord
	watch *control.Watch
	shape measurement.Shape
	peers []peerProgress
	// grants have writes that can still arrive.
	grants map[budget.GrantID]*grant
	// release is nil before the release.
	release *budget.Release
	// requestedAt is when the plan was requested. It is zero once staging is complete.
	requestedAt time.Time
	// progressAt is when a peer last confirmed a write or the release.
	plannedAt, progressAt time.Time
	// earliestReleaseAt is when the channel of an exclusive batch becomes exclusive.
	earliestReleaseAt time.Time
	// lastWriteEndAt is the latest time at which a closed write can have arrived.
	lastWriteEndAt time.Time
	// echoless holds the peers that held the release and did not echo. It is nil without a result.
	echoless *bitset.BitSet
	// checkAt is when the check is due, or started. It is zero until the release has spread.
	checkAt time.Time
	// restored is true if an earlier leader released the flight.
	restored         bool
	earlyHits        []measurement.Probe
	observations     []*measurement.Observation
	closed, finished bool
}

// flightRecord is the saved part of a flight.
type flightRecord struct {
	Batch     measurement.Batch
	Slot      measurement.Slot
	IsRenewal bool
	// Unstaged lists the peers that had not confirmed staging at the release, or the
	// previous release on the channel. The release is never injected at them.
	Unstaged []measurement.PeerIndex
	// Checks holds the check that each prober was sent, by prober name.
	Checks map[string]checkRecord
}

type checkRecord struct {
	Incarnation uint64
	Cutoff      time.Duration
}

// peerProgress is the state of one peer in one flight.
type peerProgress struct {
	// pending is the latest grant with an unsettled write to the peer, or nil.
	pending *grant
	// delivered holds the layers whose versions the peer has processed.
	delivered        measurement.LayerMask
	staged, released bool
	// queried is true once the peer has answered a write without messages.
	queried bool
	// straggled is true if the release was injected because no echo arrived.
	straggled bool
}

func (f *flight) isChecked() bool { return !f.Batch.CheckedAt.IsZero() }

func (f *flight) getAllLayers() measurement.LayerMask {
	return measurement.LayerMask(uint64(1)<<len(f.Batch.Layers) - 1)
}

// measureShape returns the shape that the plan really has. The budget rests on
// it, and not on the planner's compliance with the requested shape.
func (f *flight) measureShape() measurement.Shape {
	shape := measurement.Shape{LayerCount: len(f.Batch.Layers)}
	sinkRoleCounts := make([]int, len(f.peers))
	for _, layer := range f.Batch.Layers {
		for _, sink := range layer.Sinks {
			sinkRoleCounts[sink]++
			shape.SinkRoleLimit = max(shape.SinkRoleLimit, sinkRoleCounts[sink])
		}
	}
	return shape
}

// repeatCommands queues again everything that m may have missed of the flight.
func (f *flight) repeatCommands(m *member) {
	command := m.getCommand()
	command.Watches = append(command.Watches, f.watch)
	for _, g := range f.grants {
		if g.isHeldBy(m) {
			command.Grants = append(command.Grants, &g.Grant)
		}
	}
	f.sendCheck(m)
}

func (f *flight) sendCheck(m *member) {
	if check, found := f.Checks[m.Name]; found && check.Incarnation == m.Incarnation && !f.closed {
		m.getCommand().Checks = append(m.getCommand().Checks, control.Check{Batch: f.Batch.ID, Cutoff: check.Cutoff, PeerCount: f.Batch.PeerCount})
	}
}
