package analysis

// subgraph tracks the components of a growing induced subgraph, by union-find.
type subgraph struct {
	graph   *graph
	parents []int32
	// sizes is 0 for a peer that was not added, and the component's size at a root.
	sizes       []int
	largestSize int
}

func newSubgraph(g *graph) *subgraph {
	return &subgraph{graph: g, parents: make([]int32, len(g.peers)), sizes: make([]int, len(g.peers))}
}

func (s *subgraph) findRoot(peer int32) int32 {
	for s.parents[peer] != peer {
		s.parents[peer] = s.parents[s.parents[peer]]
		peer = s.parents[peer]
	}
	return peer
}

// addPeer adds peer and its links to the peers that were added before.
func (s *subgraph) addPeer(peer int32) {
	root := peer
	s.parents[peer], s.sizes[peer] = peer, 1
	for _, neighbor := range s.graph.getNeighbors(peer) {
		if s.sizes[neighbor] == 0 {
			continue
		}
		if other := s.findRoot(neighbor); other != root {
			if s.sizes[other] > s.sizes[root] {
				root, other = other, root
			}
			s.parents[other] = root
			s.sizes[root] += s.sizes[other]
		}
	}
	s.largestSize = max(s.largestSize, s.sizes[root])
}

// findComponents also reports which peers are in the largest component. Among
// components of equal size it selects the one with the lowest peer ID.
func findComponents(g *graph) (components Components, inLargest []bool) {
	whole := newSubgraph(g)
	for peer := range g.getPeerCount() {
		whole.addPeer(peer)
	}
	components.LargestSize = whole.largestSize
	inLargest = make([]bool, len(g.peers))
	largestRoot := int32(-1)
	for peer := range g.getPeerCount() {
		root := whole.findRoot(peer)
		if root == peer {
			components.Count++
		}
		if g.getDegree(peer) == 0 {
			components.IsolatedPeerCount++
		}
		if largestRoot < 0 && whole.sizes[root] == whole.largestSize {
			largestRoot = root
		}
		inLargest[peer] = root == largestRoot
	}
	return components, inLargest
}
