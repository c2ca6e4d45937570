package plan

import (
	"math/rand/v2"

	"gossipmap/internal/measurement"
)

// adaptivePlanner is the default planner. It builds each layer greedily from the
// undecided pairs and the proof requests, which compete for the same sink roles.
type adaptivePlanner struct {
	random  *rand.Rand
	backlog backlog
	history hitHistory
}

// PlanLayers implements Planner.
func (a *adaptivePlanner) PlanLayers(request *Request) []measurement.Layer {
	b := newBatch(request, a.random)
	likelyHit := a.history.predictHits(b)
	a.backlog.loadPairs(b, likelyHit)
	prices := newDemand(b, a.backlog.countPairs())
	return b.fillLayers(func() measurement.Layer {
		order := newOrdering(b, &a.backlog, prices)
		order.chooseSinks()
		layer := order.buildLayer()
		a.backlog.dropIdleSources(&layer)
		a.backlog.removeLayer(&layer, likelyHit)
		return layer
	})
}
