// Package plan assigns the roles of a batch's layers so that a sweep needs few
// batches. It performs no I/O and draws no conclusion: a poor plan costs time,
// never a wrong link. docs/planning.md describes the method.
package plan

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// Proof requests one probe of a pair, which is planned around as a link.
type Proof struct {
	// Probe is the link in its preferred direction.
	measurement.Probe
	// Weight, unless 0, scales the value of the request.
	Weight float32
	// Strict requires that the marker can reach no other sink over a known link.
	// Otherwise the probe may be part of a star.
	Strict bool
	// HasFailed is true if a probe in flight has failed. The next does not rely on the link's delay.
	HasFailed bool
	// Direction states whether the direction of Probe matters.
	Direction Direction
}

// Direction states whether a proof loses value if its source and sink are exchanged.
type Direction uint8

// The values of Direction. The planner may reverse a probe unless its direction is required.
const (
	DirectionAny Direction = iota
	DirectionPreferred
	DirectionRequired
)

// Request is the input for planning one batch. The planner modifies none of it.
// Table must not shrink between the requests to one planner.
type Request struct {
	Table *pairs.Table
	// Constraints limits the layers and sink roles. A peer beyond the end of SinkRoleLimits is no sink.
	measurement.Constraints
	// Budget is the sweep's limit of marked messages, or 0 if it is unknown.
	Budget int
	// Blocked holds the peers that must be blockers in every layer. It may be nil.
	Blocked pairs.Set
	// InFlight holds the plans whose results are not yet in Table, oldest first.
	InFlight []measurement.Plan
	// EarlyHits is parallel to InFlight, or shorter. It holds the markers that sinks
	// have echoed so far, duplicates allowed. They are unsaved and only guide planning.
	EarlyHits [][]measurement.Probe
	// Timing may be nil. No marker can then cross a known link other than a target.
	Timing *Timing
	// Discover asks for layers that decide undecided pairs.
	Discover bool
	// IsDiscovery is true while links are still being found. The last undecided pairs then do not
	// displace the proofs of the highest weight. Later they go first, because they need a horizon.
	IsDiscovery bool
	// Proofs holds at most one request for each link. The caller leaves out the
	// requests that a target of an in-flight plan already serves.
	Proofs []Proof
	// Optional holds requests for other candidates of Table. They get only what the other work leaves free.
	Optional []Proof
	// Doubtful holds candidates without a request that are probably no links. They are planned as
	// undecided pairs.
	Doubtful []measurement.Probe
}

// Planner plans the batches of one sweep, on one goroutine at a time.
type Planner interface {
	// PlanLayers returns at most request.Shape.LayerCount layers, or none if no
	// layer is useful now. Each Layer.Targets lists the proof requests that it serves.
	PlanLayers(request *Request) []measurement.Layer
}
