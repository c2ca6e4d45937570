package deferred

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// overtakeMargin, in ms, is the least planned lead of a peer's marker over any other that
	// could replace its decoy. It covers the probers' ticks and the errors of clocks and delays.
	overtakeMargin = 40
	// maxCandidateCount bounds the sinks that are tried for one star.
	maxCandidateCount = 64
	noSource          = peerIndex(-1)
)

// member is the role of one peer in the layer that is being built.
type member struct {
	// source is noSource for a blocker.
	source peerIndex
	// The marker arrives from depth to depth+allowance after its injection, in ms.
	depth, allowance float32
	level            uint8
	// isStrict is true if the star must keep a single sink.
	isStrict bool
}

// layerBuilder builds layers of vertex-disjoint stars whose sinks are not adjacent.
//
// Markers are injected in order of level. A marker also replaces the adjacent decoys of its own
// and lower levels, so a star gets a level at which those have been replaced before it arrives.
type layerBuilder struct {
	graph      *graph
	random     *rand.Rand
	roleLimits []int
	isStrict   bool
	// levelTime is the time between two levels, and quietTime the least from the first level to the next wave, in ms.
	levelTime, quietTime float32
	members              []member
	// adjacentStars holds, for each peer, the source of the latest star with a sink next to it.
	adjacentStars []peerIndex
	candidates    []arc
}

func newLayerBuilder(request *Request, ordinary []measurement.Layer, roleLimits []int, window time.Duration) *layerBuilder {
	return &layerBuilder{
		graph: newGraph(request, ordinary), random: rand.New(rand.NewPCG(uint64(request.Batch), 0)), roleLimits: roleLimits,
		isStrict: request.IsStrict, levelTime: float32(window.Milliseconds()) / levelCount,
		quietTime: float32((max(window, MinWindow) + TailTime).Milliseconds()),
	}
}

func (b *layerBuilder) buildLayer() measurement.Layer {
	b.members, b.adjacentStars = slices.Repeat([]member{{source: noSource}}, len(b.roleLimits)), slices.Repeat([]peerIndex{noSource}, len(b.roleLimits))
	for minDemand := demandProof; minDemand > 0; minDemand-- {
		loads, priorities := b.graph.countLoads(minDemand)
		order := slices.DeleteFunc(b.random.Perm(len(loads)), func(peer int) bool { return loads[peer] == 0 })
		slices.SortFunc(order, func(x, y int) int { return cmp.Compare(priorities[y], priorities[x]) })
		for _, index := range order {
			if source := peerIndex(index); b.isFree(source) || b.members[source].source == source && !b.members[source].isStrict {
				b.extendStar(source, b.listCandidates(source, minDemand, loads), b.isStrict && minDemand == demandProof)
			}
		}
	}
	layer := measurement.Layer{IsDeferred: true}
	for index, role := range b.members {
		switch peer := peerIndex(index); role.source {
		case noSource:
			continue
		case peer:
			layer.Sources, layer.SourceLevels = append(layer.Sources, peer), append(layer.SourceLevels, role.level)
		default:
			layer.Sinks, layer.SinkLevels = append(layer.Sinks, peer), append(layer.SinkLevels, role.level)
			layer.Targets = append(layer.Targets, measurement.Probe{Source: role.source, Sink: peer})
		}
		b.roleLimits[index]--
	}
	return layer
}

func (b *layerBuilder) isFree(peer peerIndex) bool {
	return b.members[peer].source == noSource && b.roleLimits[peer] > 0
}

// listCandidates returns the arcs to the possible sinks of source, the most urgent first. The next call reuses the result.
func (b *layerBuilder) listCandidates(source peerIndex, minDemand demand, loads []int32) []arc {
	b.candidates = b.candidates[:0]
	for _, outgoing := range b.graph.arcs[source] {
		if outgoing.demand >= minDemand && b.isFree(outgoing.neighbor) {
			outgoing.weight *= float32(loads[outgoing.neighbor])
			b.candidates = append(b.candidates, outgoing)
		}
	}
	slices.SortFunc(b.candidates, func(x, y arc) int { return cmp.Compare(y.weight, x.weight) })
	return b.candidates[:min(len(b.candidates), maxCandidateCount)]
}

// extendStar adds to the star of source, which it starts if needed, each candidate for which a level remains.
func (b *layerBuilder) extendStar(source peerIndex, candidates []arc, isStrict bool) {
	if len(candidates) == 0 {
		return
	}
	levels := newLevelSet(b.members[source].level)
	if b.members[source].source == noSource {
		levels = b.restrictLevels(allLevels, source, arc{neighbor: source})
	}
	for _, outgoing := range b.graph.arcs[source] {
		if b.members[outgoing.neighbor].source == source {
			b.markNeighbors(outgoing.neighbor, source)
		}
	}
	sinks := candidates[:0]
	for _, candidate := range candidates {
		if b.adjacentStars[candidate.neighbor] == source || isStrict && len(sinks) > 0 {
			continue
		}
		if remaining := b.restrictLevels(levels, source, candidate); remaining != (levelSet{}) {
			levels, sinks = remaining, append(sinks, candidate)
			b.markNeighbors(candidate.neighbor, source)
		}
	}
	if len(sinks) == 0 {
		return
	}
	level := levels.drawLevel(b.random)
	b.members[source] = member{source: source, level: level, isStrict: isStrict}
	for _, sink := range sinks {
		b.members[sink.neighbor] = member{source, sink.delay, sink.allowance, level, isStrict}
		b.graph.recordProbe(source, sink.neighbor)
	}
}

// restrictLevels returns those of levels at which the end of added, in the star of source, is hit before the next
// wave, and neither overtakes the marker of a neighbor in another star nor is overtaken by it.
func (b *layerBuilder) restrictLevels(levels levelSet, source peerIndex, added arc) levelSet {
	levels.removeRange(int((b.quietTime-added.delay-added.allowance)/b.levelTime), levelCount)
	for _, outgoing := range b.graph.arcs[added.neighbor] {
		if other := b.members[outgoing.neighbor]; other.source != noSource && other.source != source {
			lead, slack := other.depth-added.delay, outgoing.delay-overtakeMargin
			below, above := max(0, added.allowance-lead-slack), max(0, other.allowance+lead-slack)
			levels.removeRange(int(other.level)-int(below/b.levelTime), int(other.level)+int(above/b.levelTime))
		}
	}
	return levels
}

func (b *layerBuilder) markNeighbors(sink, source peerIndex) {
	for _, outgoing := range b.graph.arcs[sink] {
		b.adjacentStars[outgoing.neighbor] = source
	}
}
