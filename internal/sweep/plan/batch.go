package plan

import (
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/pairs"
)

type peerIndex = measurement.PeerIndex

// batch is the state that the layers of one batch share.
type batch struct {
	*Request
	random    *rand.Rand
	peerCount int
	// usable holds the peers that are not blocked.
	usable pairs.Set
	// layerCount is the number of layers to plan, and freeRoleCount the number of sink roles
	// that they may still assign.
	layerCount, freeRoleCount int
	// sinkRoles is the number of further layers in which each peer may be a sink.
	sinkRoles []int
	// presumed holds each peer's links that are not candidates in the table but
	// must be planned around: those of early hits and of proof requests.
	presumed [][]peerIndex
	// adjacency[offsets[p]:offsets[p+1]] holds p's candidate and presumed neighbors.
	adjacency []peerIndex
	offsets   []int32
	layers    []measurement.Layer
}

func newBatch(request *Request, random *rand.Rand) *batch {
	peerCount := request.Table.GetPeerCount()
	b := &batch{Request: request, random: random, peerCount: peerCount, usable: pairs.NewFullSet(peerCount), sinkRoles: make([]int, peerCount)}
	b.usable.Subtract(request.Blocked)
	b.chooseShape()
	b.findPresumedLinks()
	b.buildAdjacency()
	return b
}

func (b *batch) consumeSinkRoles(sinks []peerIndex) {
	b.freeRoleCount -= len(sinks)
	for _, sink := range sinks {
		b.sinkRoles[sink]--
	}
}

func (b *batch) findPresumedLinks() {
	b.presumed = make([][]peerIndex, b.peerCount)
	for _, hits := range b.EarlyHits {
		for _, hit := range hits {
			if b.isUsable(hit) && b.Table.GetUndecided(hit.Sink).Contains(hit.Source) {
				b.presumeLink(hit)
			}
		}
	}
	for _, proof := range b.Proofs {
		if b.isUsable(proof.Probe) && b.Table.GetState(proof.Source, proof.Sink) != pairs.Candidate {
			b.presumeLink(proof.Probe)
		}
	}
}

func (b *batch) presumeLink(link measurement.Probe) {
	if !slices.Contains(b.presumed[link.Sink], link.Source) {
		b.presumed[link.Sink] = append(b.presumed[link.Sink], link.Source)
		b.presumed[link.Source] = append(b.presumed[link.Source], link.Sink)
	}
}

func (b *batch) buildAdjacency() {
	b.adjacency, b.offsets = make([]peerIndex, 0, 2*b.Table.GetCandidateCount()), make([]int32, b.peerCount+1)
	for peer := range peerIndex(b.peerCount) {
		if b.usable.Contains(peer) {
			b.adjacency = append(append(b.adjacency, b.Table.GetNeighbors(peer)...), b.presumed[peer]...)
		}
		b.offsets[peer+1] = int32(len(b.adjacency))
	}
}

// isUsable reports whether the ends of probe are two different usable peers.
func (b *batch) isUsable(probe measurement.Probe) bool {
	return probe.Source != probe.Sink && b.usable.Contains(probe.Source) && b.usable.Contains(probe.Sink)
}

func (b *batch) getNeighbors(peer peerIndex) []peerIndex {
	return b.adjacency[b.offsets[peer]:b.offsets[peer+1]]
}

func (b *batch) countFreeLayers() int { return b.layerCount - len(b.layers) }

// getSinkQuota returns the next layer's equal share of the remaining sink roles.
func (b *batch) getSinkQuota() int {
	return max(1, b.freeRoleCount/b.countFreeLayers())
}

// fillLayers calls planLayer until the batch is full or a layer has no sink.
func (b *batch) fillLayers(planLayer func() measurement.Layer) []measurement.Layer {
	for b.countFreeLayers() > 0 {
		layer := planLayer()
		if len(layer.Sinks) == 0 || len(layer.Sources) == 0 {
			break
		}
		b.consumeSinkRoles(layer.Sinks)
		b.layers = append(b.layers, layer)
	}
	return b.layers
}

// minParallelCount is the range length from which a second goroutine pays off.
const minParallelCount = 2000

// splitRange calls process on [0, count), in two concurrent halves if it is long.
func splitRange(count int, process func(first, end int)) {
	if count < minParallelCount {
		process(0, count)
		return
	}
	parallel.ProcessRanges(count, (count+1)/2, process)
}
