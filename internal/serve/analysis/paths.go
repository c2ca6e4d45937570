package analysis

import "slices"

// pathArc is the last link of a shortest path to child.
type pathArc struct{ parent, child int32 }

// pathSearch holds the shortest paths, by hop count, from one source. Its inner loops store
// every candidate and advance a length by isUnreached, because a branch there is unpredictable.
type pathSearch struct {
	graph *graph
	// order lists the reached peers, and arcs the links of all shortest paths, by ascending
	// depth. Each has capacity for one more element than it can need.
	order []int32
	arcs  []pathArc
	// isUnreached is 0 or 1.
	isUnreached []uint8
	pathCounts  []float64
	// shares holds (1 + dependency) / path count.
	shares []float64
}

func newPathSearch(g *graph) *pathSearch {
	peerCount := len(g.peers)
	return &pathSearch{
		graph: g, order: make([]int32, 0, peerCount+1), arcs: make([]pathArc, 0, len(g.edges)+1),
		isUnreached: make([]uint8, peerCount), pathCounts: make([]float64, peerCount), shares: make([]float64, peerCount),
	}
}

// countPaths finds each depth's arcs from the frontier or from the unreached peers, whichever have fewer links.
func (s *pathSearch) countPaths(source int32) {
	for peer := range s.isUnreached {
		s.isUnreached[peer] = 1
	}
	clear(s.pathCounts)
	s.order, s.arcs = append(s.order[:0], source), s.arcs[:0]
	s.isUnreached[source], s.pathCounts[source] = 0, 1
	unreachedDegree := len(s.graph.neighbors)
	for start := 0; start < len(s.order); {
		frontier, frontierDegree, firstArc := s.order[start:], 0, len(s.arcs)
		for _, peer := range frontier {
			frontierDegree += s.graph.getDegree(peer)
		}
		if unreachedDegree -= frontierDegree; frontierDegree <= unreachedDegree+len(s.isUnreached) {
			s.addArcsFromFrontier(frontier)
		} else {
			s.addArcsToUnreached()
		}
		start = len(s.order)
		s.followArcs(s.arcs[firstArc:])
	}
}

func (s *pathSearch) addArcsFromFrontier(frontier []int32) {
	arcs, length, isUnreached := s.arcs[:cap(s.arcs)], len(s.arcs), s.isUnreached
	for _, parent := range frontier {
		for _, child := range s.graph.getNeighbors(parent) {
			arcs[length] = pathArc{parent, child}
			length += int(isUnreached[child])
		}
	}
	s.arcs = arcs[:length]
}

// addArcsToUnreached relies on every reached neighbor of an unreached peer being in the frontier.
func (s *pathSearch) addArcsToUnreached() {
	arcs, length, isUnreached := s.arcs[:cap(s.arcs)], len(s.arcs), s.isUnreached
	for child := range s.graph.getPeerCount() {
		if isUnreached[child] == 0 {
			continue
		}
		for _, parent := range s.graph.getNeighbors(child) {
			arcs[length] = pathArc{parent, child}
			length += int(1 - isUnreached[parent])
		}
	}
	s.arcs = arcs[:length]
}

func (s *pathSearch) followArcs(arcs []pathArc) {
	order, length, isUnreached, pathCounts := s.order[:cap(s.order)], len(s.order), s.isUnreached, s.pathCounts
	for _, arc := range arcs {
		pathCounts[arc.child] += pathCounts[arc.parent]
		order[length] = arc.child
		length += int(isUnreached[arc.child])
		isUnreached[arc.child] = 0
	}
	s.order = order[:length]
}

func (s *pathSearch) addDependencies(sums []float64) {
	shares, pathCounts := s.shares, s.pathCounts
	for _, peer := range s.order {
		shares[peer] = 1 / pathCounts[peer]
	}
	for _, arc := range slices.Backward(s.arcs) {
		shares[arc.parent] += shares[arc.child]
	}
	for _, peer := range s.order[1:] {
		sums[peer] += pathCounts[peer] * (shares[peer] - 1/pathCounts[peer]) // exactly 0 without a child
	}
}
