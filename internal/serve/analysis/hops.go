package analysis

import (
	"math"
	"math/bits"
	"slices"
)

// hopSourceCount bounds the sources of the mean betweenness in a trend. All peers of a full-size map take 15% of its time.
const hopSourceCount = 2048

// sourceSet has one bit for each of the sources that one breadth-first search follows.
type sourceSet [4]uint64

// computeMeanBetweenness returns finding.Betweenness.Mean without the value of each peer. A shortest
// path of h hops passes through h-1 peers, so hop counts suffice.
func computeMeanBetweenness(g *graph, sources []int32) float64 {
	intermediateCount := 0
	reached, next := make([]sourceSet, len(g.peers)), make([]sourceSet, len(g.peers))
	for chunk := range slices.Chunk(sources, 64*len(sourceSet{})) {
		clear(reached)
		for index, source := range chunk {
			reached[source][index/64] = 1 << (index % 64)
		}
		for hopCount, pairCount, previousCount := 1, len(chunk), 0; previousCount < pairCount && pairCount < len(chunk)*len(g.peers); hopCount++ {
			previousCount, pairCount = pairCount, extendByOneHop(g, reached, next)
			intermediateCount += (hopCount - 1) * (pairCount - previousCount)
			reached, next = next, reached
		}
	}
	return computeRatio(intermediateCount, len(sources)*(len(g.peers)-1)*(len(g.peers)-2))
}

// extendByOneHop fills next with the sources that reach each peer or a neighbor, and counts them.
func extendByOneHop(g *graph, reached, next []sourceSet) (pairCount int) {
	for peer := range g.getPeerCount() {
		// Unlike the elements of an array, variables stay in registers.
		a, b, c, d := reached[peer][0], reached[peer][1], reached[peer][2], reached[peer][3]
		for _, neighbor := range g.getNeighbors(peer) {
			if a&b&c&d == math.MaxUint64 {
				break
			}
			set := &reached[neighbor]
			a, b, c, d = a|set[0], b|set[1], c|set[2], d|set[3]
		}
		next[peer] = sourceSet{a, b, c, d}
		pairCount += bits.OnesCount64(a) + bits.OnesCount64(b) + bits.OnesCount64(c) + bits.OnesCount64(d)
	}
	return pairCount
}
