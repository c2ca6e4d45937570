package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
)

// adaptivePlanner is the default planner. It builds each layer greedily from the
// undecided pairs and the proof requests, which compete for the same sink roles.
type adaptivePlanner struct {
	random  *rand.Rand
	backlog backlog
	history hitHistory
	// sinkShare is the mean share of sinks in the layers of the latest plan, and proofCount the number of its requests.
	sinkShare  float64
	proofCount int
}

// PlanLayers implements Planner.
func (a *adaptivePlanner) PlanLayers(request *Request) []measurement.Layer {
	b := newBatch(request, a.random, a.predictSinkShare(request))
	b.relays = request.Timing.predictRelays(b.peerCount)
	likelyHit := a.history.predictHits(b)
	if a.backlog.loadPairs(b, likelyHit); a.backlog.isTail {
		a.backlog.pricePairs(b)
	}
	prices := newDemand(b, b.Proofs, a.backlog.countPairs())
	var orders []*ordering
	b.fillLayers(func() measurement.Layer {
		orders = append(orders, chooseOrdering(b, &a.backlog, prices))
		layer := orders[len(orders)-1].buildLayer()
		a.backlog.dropIdleSources(&layer, b.IsDiscovery)
		a.backlog.removeLayer(&layer, likelyHit)
		return layer
	})
	a.sinkShare, a.proofCount = 0, len(request.Proofs)
	for _, layer := range b.layers {
		a.sinkShare += float64(len(layer.Sinks)) / float64(len(b.layers)*b.usable.Count())
	}
	if len(b.Optional) > 0 {
		serveOptionalRequests(b, &a.backlog, orders)
	}
	return b.layers
}

// chooseOrdering drafts the next layer, and removes the requests that it serves from prices.
func chooseOrdering(b *batch, pending *backlog, prices *demand) *ordering {
	var participants []peerIndex
	cost := 1 + b.peerCount
	for peer := range b.usable.All() {
		if pending.rows[peer].pairCount > 0 || prices.ends[peer].load > 0 {
			participants, cost = append(participants, peer), cost+len(b.getNeighbors(peer))+max(sampleWordLimit, len(pending.rows[peer].priced))
		}
	}
	best := newOrdering(b, pending, prices, participants)
	best.chooseSinks(b.random, tieBreakShare)
	// Among hubs, a few sinks close all peers. Such a layer's value varies much between orderings.
	if sinkCount := len(best.layer.Sinks); sinkCount > 0 && 2*sinkCount < best.sinkQuota {
		orders, seed := make([]*ordering, min(int(maxOrderingCount), int(orderingBudget)/cost)), b.random.Uint64()
		parallel.ProcessIndexes(len(orders), func(index int) {
			orders[index] = newOrdering(b, pending, prices, participants)
			orders[index].chooseSinks(rand.New(rand.NewPCG(seed, uint64(index))), orderingNoiseShare)
		})
		best = slices.MaxFunc(append([]*ordering{best}, orders...), func(a, b *ordering) int { return cmp.Compare(a.value, b.value) })
	}
	for _, target := range best.layer.Targets {
		prices.removeRequest(target)
	}
	return best
}

// predictSinkShare estimates the share of the peers that a layer can use as sinks.
func (a *adaptivePlanner) predictSinkShare(request *Request) float64 {
	peerCount := max(1, request.Table.GetPeerCount()-request.Blocked.Count())
	meanDegree := 2 * float64(request.Table.GetCandidateCount()) / float64(peerCount)
	switch {
	case len(request.Proofs) > a.proofCount+2*peerCount: // a proof pass starts
		return timedSinkFactor * estimateIndependentShare(meanDegree)
	case a.sinkShare == 0:
		return estimateIndependentShare(meanDegree)
	default:
		return sinkShareGrowth * a.sinkShare
	}
}

// estimateIndependentShare returns the share of the peers of a random graph in an independent
// set that greedy choice finds.
func estimateIndependentShare(meanDegree float64) float64 {
	return math.Log(meanDegree+2) / (meanDegree + 2)
}
