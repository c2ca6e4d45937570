package deferred

import (
	"cmp"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
)

const (
	peersPerTask = 1024
	// maxDelay, in ms, excludes the links whose hits would fall into the next wave.
	maxDelay = 600
	// A probe usually fails because a wave has understated its link's delay. Each failure adds delayAllowance, in ms.
	delayAllowance = 100
)

// demand is the priority of probing a link: the number of samples that it lacks, or demandProof.
type demand uint8

const demandProof demand = maxSampleCount + 1

// arc is a candidate link as one of its ends sees it. Its demand is for a probe from that end.
type arc struct {
	neighbor peerIndex
	// The link can be slower than delay by allowance.
	delay, allowance, weight float32
	demand                   demand
	// canProve is false once an ordinary batch, which can show the link absent, is the better probe.
	canProve bool
	// isRepetition is true if most samples have this direction. The opposite one would cancel the errors of their offsets.
	isRepetition bool
}

// graph holds the candidate links, and what the batch still has to do for each.
type graph struct {
	// arcs is indexed by peer, and each element is in ascending order of neighbor.
	arcs [][]arc
	// servedCount is the number of probes that have met a demandProof.
	servedCount int
}

func newGraph(request *Request, ordinary []measurement.Layer) *graph {
	g := &graph{arcs: make([][]arc, request.Table.GetPeerCount())}
	parallel.ProcessRanges(len(g.arcs), peersPerTask, func(start, end int) {
		for peer := start; peer < end; peer++ {
			g.arcs[peer] = listArcs(request, peerIndex(peer))
		}
	})
	for _, planned := range request.InFlight {
		for _, layer := range planned.Layers {
			if layer.IsDeferred {
				for _, target := range layer.Targets {
					g.recordProbe(target.Source, target.Sink)
				}
			}
		}
	}
	isServed := map[measurement.Probe]bool{}
	for _, layer := range ordinary {
		for _, target := range layer.Targets {
			isServed[target], isServed[measurement.Probe{Source: target.Sink, Sink: target.Source}] = true, true
		}
	}
	for _, proof := range request.Proofs {
		if isServed[proof.Probe] {
			continue
		}
		if g.requestProof(proof.Source, proof.Sink, proof.Weight); !request.IsStrict {
			g.requestProof(proof.Sink, proof.Source, proof.Weight)
		}
	}
	return g
}

func listArcs(request *Request, peer peerIndex) []arc {
	neighbors := request.Table.GetNeighbors(peer)
	arcs := make([]arc, len(neighbors))
	for index, neighbor := range neighbors {
		tally, delay := request.Samples.getLink(peer, neighbor), request.EstimateDelay(measurement.Probe{Source: neighbor, Sink: peer})
		allowance := delayAllowance * float32(tally.failureCount)
		if tally.sampleCount > 0 {
			delay, allowance = float32(tally.delay), 0
		}
		arcs[index] = arc{neighbor: neighbor, delay: delay, allowance: allowance, weight: 1, isRepetition: int(tally.balance)*cmp.Compare(neighbor, peer) > 0}
		switch {
		case tally.failureCount == maxFailureCount || delay > maxDelay:
		case request.IsSuspect != nil && request.IsSuspect(peer, neighbor):
			arcs[index].canProve = tally.failureCount == 0
		case tally.isDoubtful:
			arcs[index].demand = demand(min(1, maxSampleCount-tally.sampleCount))
		default:
			arcs[index].demand, arcs[index].canProve = demand(maxSampleCount-tally.sampleCount), true
		}
	}
	slices.SortFunc(arcs, func(a, b arc) int { return cmp.Compare(a.neighbor, b.neighbor) })
	return arcs
}

// findArc returns a discarded arc if the pair is no candidate.
func (g *graph) findArc(peer, neighbor peerIndex) *arc {
	if index, isFound := slices.BinarySearchFunc(g.arcs[peer], neighbor, func(a arc, target peerIndex) int { return cmp.Compare(a.neighbor, target) }); isFound {
		return &g.arcs[peer][index]
	}
	return &arc{}
}

func (g *graph) requestProof(source, sink peerIndex, weight float32) {
	if found := g.findArc(source, sink); found.canProve {
		found.demand, found.weight = demandProof, cmp.Or(weight, 1)
	}
}

// recordProbe lowers the demand of both directions of a link.
func (g *graph) recordProbe(source, sink peerIndex) {
	forward, backward := g.findArc(source, sink), g.findArc(sink, source)
	remaining := max(forward.demand, 1) - 1
	if forward.demand == demandProof {
		remaining = 0
		g.servedCount++
	}
	forward.demand, backward.demand = remaining, remaining
}

// countLoads returns, for each peer, the number of arcs from and to it with at least minDemand, and its
// priority as a source. That leaves out the links on which it would repeat a direction.
func (g *graph) countLoads(minDemand demand) (loads, priorities []int32) {
	loads, priorities = make([]int32, len(g.arcs)), make([]int32, len(g.arcs))
	for peer, arcs := range g.arcs {
		for _, outgoing := range arcs {
			if outgoing.demand >= minDemand {
				loads[peer]++
				if loads[outgoing.neighbor]++; outgoing.isRepetition && minDemand < demandProof {
					priorities[peer] -= 2
				}
			}
		}
	}
	for peer, load := range loads {
		priorities[peer] += load
	}
	return loads, priorities
}
