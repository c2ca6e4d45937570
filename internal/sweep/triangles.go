package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
)

const (
	// A pair of a keeper that copies each of its three neighbors equally often passes trianglePassCount probes with a chance of 1%.
	trianglePassCount = 12
	// From a mean degree of maxTriangleDegree on, few peers have three links and many links have a triangle.
	maxTriangleDegree = 13
)

// triangleTask probes the links of a triangle in which a pair has changed. No canary shows a keeper
// whose three pairs are all candidates, but two of those pairs soon fail.
type triangleTask struct {
	triangles  []infer.Triangle
	batchCount int
}

func (t *triangleTask) applyEvent(e *Engine, event measurement.Event) {
	if event.Result == nil {
		return
	}
	if t.triangles = nil; e.state.IsChurnRare() && e.getMeanDegree() < maxTriangleDegree {
		t.triangles = e.state.ListChangedTriangles()
	}
}

func (t *triangleTask) listRequests(e *Engine) (requests []request) {
	var links []*infer.History
	for _, triangle := range t.triangles {
		for _, link := range triangle {
			missingCount := trianglePassCount - link.GetPassCount()
			if t.batchCount < 2*trianglePassCount && missingCount > 0 && link.IsOpen() && e.canTakeRole(link.A) && e.canTakeRole(link.B) && !slices.Contains(links, link) {
				links, requests = append(links, link), append(requests, request{Proof: newReversedProof(link, false), probeCount: uint8(missingCount), needsExclusiveBatch: true})
			}
		}
	}
	return requests
}

func (t *triangleTask) planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	requests := t.listRequests(e)
	if len(requests) == 0 || !slot.IsExclusive {
		return measurement.Plan{}, false
	}
	needed := e.sequencer.listDemand()
	needed.requests = slices.Concat(requests, needed.requests)
	planned, isPlanned := e.planner.planBatch(e, slot, needed, e.planner.buildRequest(e, slot, needed))
	if isPlanned {
		t.batchCount++
	}
	return planned, isPlanned
}

func (t *triangleTask) isFinished(e *Engine) bool { return len(t.listRequests(e)) == 0 }

func (*triangleTask) canUseIdleTime(*Engine) bool { return false }
