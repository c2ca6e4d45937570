// Package deferred plans timing batches, whose markers are injected after the release has
// spread, and so are timed outside its wave. docs/delay.md describes the method.
//
// A poor plan costs samples, never a wrong link or a message beyond the budget.
package deferred

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

// Request is the input for planning one timing batch. PlanBatch modifies none of it.
type Request struct {
	measurement.Constraints
	Table *pairs.Table
	// Usable holds the peers that can take a role.
	Usable pairs.Set
	// EstimateDelay returns the delay of a link in ms. It is called concurrently.
	EstimateDelay func(measurement.Probe) float32
	// Proofs are served first. Other links that lack samples fill the remaining roles, unless IsStrict.
	Proofs []plan.Proof
	// IsStrict gives each marker a single sink.
	IsStrict bool
	// Samples and InFlight tell which links lack samples.
	Samples  *Tally
	InFlight []measurement.Plan
	// MaxLayerCount applies in addition to Constraints.
	MaxLayerCount int
	// The marker window lasts LayerTime for each layer, and at least MinWindow.
	LayerTime time.Duration
}

// MinWindow is the time between two waves at the shortest period of releases.
const MinWindow = 850 * time.Millisecond

// PlanBatch returns a timing batch, which has no layers if no link needs one, and the number of Proofs that it serves.
func PlanBatch(request *Request) (planned measurement.Plan, servedCount int) {
	shape := request.Shape
	layerCount := min(shape.LayerCount, request.MaxLayerCount, (shape.LayerCount+shape.SinkRoleLimit)/2)
	if request.SinkRoleCap > 0 {
		layerCount = min(layerCount, request.SinkRoleCap)
	}
	planned.MarkerWindow = max(MinWindow, time.Duration(layerCount)*request.LayerTime)
	builder := newLayerBuilder(request, listRoleLimits(request, layerCount), planned.MarkerWindow)
	for range layerCount {
		if layer := builder.buildLayer(); len(layer.Targets) > 0 {
			planned.Layers = append(planned.Layers, layer)
		}
	}
	return planned, builder.graph.servedCount
}

// listRoleLimits returns the number of roles that each peer can take. A source stages a decoy too.
func listRoleLimits(request *Request, layerCount int) []int {
	limits := make([]int, request.Table.GetPeerCount())
	sinkRoleLimits := request.SinkRoleLimits
	if sinkRoleLimits == nil {
		sinkRoleLimits = slices.Repeat([]uint8{uint8(request.Shape.SinkRoleLimit)}, len(limits))
	}
	for peer := range request.Usable.All() {
		if int(peer) < len(sinkRoleLimits) {
			limits[peer] = int(sinkRoleLimits[peer]) + request.Shape.LayerCount - layerCount
		}
	}
	for _, peer := range request.NonSinks {
		if int(peer) < len(limits) {
			limits[peer] = 0
		}
	}
	return limits
}
