// Package deferred plans layers whose markers are injected after the release has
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

// Request is the input for planning the deferred layers of one batch. Planning modifies none of it.
type Request struct {
	measurement.Constraints
	Table *pairs.Table
	// Usable holds the peers that can take a role.
	Usable pairs.Set
	// EstimateDelay returns the delay of a link in ms. It is called concurrently.
	EstimateDelay func(measurement.Probe) float32
	// IsSuspect, unless nil, selects the candidates that get a probe only for a proof. It is called concurrently.
	IsSuspect func(a, b peerIndex) bool
	// Proofs are served first. Links that lack samples fill the remaining roles.
	Proofs []plan.Proof
	// IsStrict gives the marker of each proof a single sink.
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
const MinWindow = 800 * time.Millisecond

// TailTime follows the window, for most hits of the last markers.
const TailTime = 120 * time.Millisecond

// minKeptLayerCount ordinary layers remain in a plan that gives up one.
const minKeptLayerCount = 2

// PlanBatch returns a timing batch, which has no layers if no link needs one, and the number of Proofs that it serves.
func PlanBatch(request *Request) (planned measurement.Plan, servedCount int) {
	shape := request.Shape
	layerCount := min(shape.LayerCount, request.MaxLayerCount, (shape.LayerCount+shape.SinkRoleLimit)/2)
	if request.SinkRoleCap > 0 {
		layerCount = min(layerCount, request.SinkRoleCap)
	}
	roleLimits, _ := listRoleLimits(request, nil, layerCount)
	return appendLayers(request, planned, roleLimits, layerCount, MinWindow)
}

// ExtendPlan returns ordinary with one deferred layer, in the sink roles that its other layers leave free.
// That layer replaces the last one unless the batch has spare capacity.
func ExtendPlan(request *Request, ordinary measurement.Plan) measurement.Plan {
	roleLimits, isPossible := listRoleLimits(request, ordinary.Layers, 1)
	if count := len(ordinary.Layers); !isPossible || count+1 >= request.Shape.LayerCount {
		if count <= minKeptLayerCount {
			return ordinary
		}
		ordinary.Layers = ordinary.Layers[:count-1]
		roleLimits, _ = listRoleLimits(request, ordinary.Layers, 1)
	}
	extended, _ := appendLayers(request, ordinary, roleLimits, 1, MinWindow/2)
	return extended
}

func appendLayers(request *Request, planned measurement.Plan, roleLimits []int, layerCount int, minWindow time.Duration) (extended measurement.Plan, servedCount int) {
	window := max(minWindow, time.Duration(layerCount)*request.LayerTime)
	builder := newLayerBuilder(request, planned.Layers, roleLimits, window)
	for range layerCount {
		if layer := builder.buildLayer(); len(layer.Targets) > 0 {
			planned.Layers, planned.MarkerWindow = append(slices.Clip(planned.Layers), layer), window
		}
	}
	return planned, builder.graph.servedCount
}

// listRoleLimits returns the roles that each peer can take in layerCount deferred layers behind ordinary, and
// whether the roles of ordinary still fit. A source stages a decoy too. The busiest peer's roles count for every
// copier, so no peer gets more roles in all than that peer or layerCount.
func listRoleLimits(request *Request, ordinary []measurement.Layer, layerCount int) (limits []int, isPossible bool) {
	peerCount, maxRoleCount := request.Table.GetPeerCount(), layerCount
	limits, roleCounts, sinkRoleLimits := make([]int, peerCount), make([]int, peerCount), request.SinkRoleLimits
	for _, layer := range ordinary {
		for _, sink := range layer.Sinks {
			roleCounts[sink]++
			maxRoleCount = max(maxRoleCount, roleCounts[sink])
		}
	}
	if sinkRoleLimits == nil {
		sinkRoleLimits = slices.Repeat([]uint8{uint8(request.Shape.SinkRoleLimit)}, peerCount)
	}
	for peer := range request.Usable.All() {
		if int(peer) < len(sinkRoleLimits) {
			limit := int(sinkRoleLimits[peer]) + request.Shape.LayerCount - len(ordinary) - layerCount
			limits[peer] = min(limit, maxRoleCount) - roleCounts[peer]
		}
	}
	for _, peer := range request.NonSinks {
		if int(peer) < len(limits) {
			limits[peer] = 0
		}
	}
	return limits, !slices.ContainsFunc(limits, func(limit int) bool { return limit < 0 })
}
