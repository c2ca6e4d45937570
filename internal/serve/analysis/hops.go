package analysis

import (
	"context"
	"math"
	"math/bits"
	"slices"

	"gossipmap/internal/serve/finding"
)

const (
	// hopSourceCount bounds the sources of the mean betweenness in a trend. All peers of a full-size map take 15% of its time.
	hopSourceCount = 2048
	// A hop visits all peers if more than one in denseHopRatio has changed, and otherwise only the neighbors of those.
	denseHopRatio = 32
)

// sourceSet has one bit for each of the sources that one breadth-first search follows.
type sourceSet [4]uint64

// peerHops summarizes the hop counts to one peer, from the other sources that reach it.
type peerHops struct{ sourceCount, sum, max int }

// hopSearch is a breadth-first search from one sourceSet.
type hopSearch struct {
	graph         *graph
	reached, next []sourceSet
	// changed lists the peers that the latest hop has reached from a further source.
	changed, candidates []int32
	isCandidate         []bool
}

// countHops returns the summary of each peer. Its result is incomplete if ctx has ended.
func countHops(ctx context.Context, g *graph, sources []int32) []peerHops {
	hops := make([]peerHops, len(g.peers))
	s := hopSearch{graph: g, reached: make([]sourceSet, len(hops)), next: make([]sourceSet, len(hops)), isCandidate: make([]bool, len(hops))}
	for chunk := range slices.Chunk(sources, 64*len(sourceSet{})) {
		clear(s.reached)
		for index, source := range chunk {
			s.reached[source][index/64] = 1 << (index % 64)
		}
		s.changed = append(s.changed[:0], chunk...)
		for hopCount := 1; len(s.changed) > 0 && ctx.Err() == nil; hopCount++ {
			s.selectCandidates()
			s.extendByOneHop()
			for _, peer := range s.changed {
				count := 0
				for word, set := range &s.next[peer] {
					count += bits.OnesCount64(set &^ s.reached[peer][word])
				}
				s.reached[peer] = s.next[peer]
				hops[peer] = peerHops{hops[peer].sourceCount + count, hops[peer].sum + count*hopCount, max(hops[peer].max, hopCount)}
			}
		}
	}
	return hops
}

// selectCandidates lists the peers that the next hop can change.
func (s *hopSearch) selectCandidates() {
	s.candidates = s.candidates[:0]
	if len(s.changed)*denseHopRatio > len(s.reached) {
		for peer := range s.graph.getPeerCount() {
			s.candidates = append(s.candidates, peer)
		}
		return
	}
	for _, peer := range s.changed {
		for _, neighbor := range s.graph.getNeighbors(peer) {
			if !s.isCandidate[neighbor] {
				s.isCandidate[neighbor], s.candidates = true, append(s.candidates, neighbor)
			}
		}
	}
}

// extendByOneHop fills next with the sources that reach each candidate or a neighbor.
func (s *hopSearch) extendByOneHop() {
	s.changed = s.changed[:0]
	reached := s.reached
	for _, peer := range s.candidates {
		// Unlike the elements of an array, variables stay in registers.
		a, b, c, d := reached[peer][0], reached[peer][1], reached[peer][2], reached[peer][3]
		for _, neighbor := range s.graph.getNeighbors(peer) {
			if a&b&c&d == math.MaxUint64 {
				break
			}
			set := &reached[neighbor]
			a, b, c, d = a|set[0], b|set[1], c|set[2], d|set[3]
		}
		if s.next[peer], s.isCandidate[peer] = (sourceSet{a, b, c, d}), false; s.next[peer] != reached[peer] {
			s.changed = append(s.changed, peer)
		}
	}
}

// computeMeanBetweenness returns finding.Betweenness.Mean without the value of each peer. A shortest
// path of h hops passes through h-1 peers, so hop counts suffice.
func computeMeanBetweenness(hops []peerHops, sourceCount int) float64 {
	intermediateCount := 0
	for _, peer := range hops {
		intermediateCount += peer.sum - peer.sourceCount
	}
	return computeRatio(intermediateCount, sourceCount*(len(hops)-1)*(len(hops)-2))
}

func summarizeDistances(g *graph, hops []peerHops, sourceCount int) finding.Distances {
	distances, pairCount, hopSum := finding.Distances{Exact: sourceCount == len(hops)}, 0, 0
	_, inLargest := findComponents(g)
	for index, peer := range hops {
		if !inLargest[index] {
			continue
		}
		if pairCount == 0 || peer.max < distances.Radius {
			distances.Radius = peer.max
		}
		distances.Diameter, pairCount, hopSum = max(distances.Diameter, peer.max), pairCount+peer.sourceCount, hopSum+peer.sum
	}
	distances.MeanHopCount = computeRatio(hopSum, pairCount)
	return distances
}
