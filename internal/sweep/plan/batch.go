package plan

import (
	"math/rand/v2"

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
	graph
	// relays holds the time at which each peer relays the release.
	relays []interval
	layers []measurement.Layer
}

func newBatch(request *Request, random *rand.Rand, sinkShare float64) *batch {
	peerCount := request.Table.GetPeerCount()
	b := &batch{Request: request, random: random, peerCount: peerCount, usable: pairs.NewFullSet(peerCount), sinkRoles: make([]int, peerCount)}
	b.usable.Subtract(request.Blocked)
	b.assignSinkRoles(sinkShare)
	b.buildGraph()
	return b
}

func (b *batch) consumeSinkRoles(sinks []peerIndex) {
	b.freeRoleCount -= len(sinks)
	for _, sink := range sinks {
		b.sinkRoles[sink]--
	}
}

// isUsable reports whether the ends of probe are two different usable peers.
func (b *batch) isUsable(probe measurement.Probe) bool {
	return probe.Source != probe.Sink && b.usable.Contains(probe.Source) && b.usable.Contains(probe.Sink)
}

func (b *batch) countFreeLayers() int { return b.layerCount - len(b.layers) }

// getSinkQuota returns the next layer's equal share of the remaining sink roles.
func (b *batch) getSinkQuota() int {
	return max(1, b.freeRoleCount/max(1, b.countFreeLayers()))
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

// indexesPerTask is the range length from which another goroutine pays off.
const indexesPerTask = 1024

// splitRange calls process on parts of [0, count), concurrently.
func splitRange(count int, process func(first, end int)) {
	parallel.ProcessRanges(count, indexesPerTask, process)
}
