package analysis

import (
	"slices"

	"gossipmap/internal/serve/finding"
)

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
		if s.sizes[neighbor] > 0 && s.parents[neighbor] != root {
			root = s.joinRoots(root, s.findRoot(neighbor))
		}
	}
	s.largestSize = max(s.largestSize, s.sizes[root])
}

// joinRoots returns the root of the union of two components, which may be the same.
func (s *subgraph) joinRoots(root, other int32) int32 {
	if s.sizes[other] > s.sizes[root] {
		root, other = other, root
	}
	if other != root {
		s.parents[other] = root
		s.sizes[root] += s.sizes[other]
	}
	return root
}

// joinUndecidedPairs returns a copy of s in which every undecided pair of its peers, and of the partial peers without a link, is a link.
func (s *subgraph) joinUndecidedPairs() *subgraph {
	joined := &subgraph{graph: s.graph, parents: slices.Clone(s.parents), sizes: slices.Clone(s.sizes)}
	for range s.graph.unlinkedPartialCount {
		joined.parents, joined.sizes = append(joined.parents, int32(len(joined.parents))), append(joined.sizes, 1)
	}
	joinPair := func(a, b int32) {
		if joined.sizes[a] > 0 && joined.sizes[b] > 0 {
			joined.joinRoots(joined.findRoot(a), joined.findRoot(b))
		}
	}
	for _, pair := range s.graph.undecidedPairs {
		joinPair(pair[0], pair[1])
	}
	if index := slices.IndexFunc(s.graph.defaultPeers, func(peer int32) bool { return joined.sizes[peer] > 0 }); index >= 0 {
		for peer := range int32(len(joined.parents)) {
			joinPair(s.graph.defaultPeers[index], peer)
		}
	}
	return joined
}

// buildSubgraph adds all peers that are not removed. In the result, every parent is a root.
func buildSubgraph(g *graph, isRemoved []bool) *subgraph {
	s := newSubgraph(g)
	for peer := range g.getPeerCount() {
		if !isRemoved[peer] {
			s.addPeer(peer)
		}
	}
	for peer := range g.getPeerCount() {
		if !isRemoved[peer] {
			s.parents[peer] = s.findRoot(peer)
		}
	}
	return s
}

// listDisconnectedPeers returns the IDs of the peers of s outside the largest remaining part
// of their component in whole. Those that undecided pairs may connect to that part are in
// possible, and the others in disconnected. s and whole must be results of buildSubgraph.
func (s *subgraph) listDisconnectedPeers(whole *subgraph) (disconnected, possible []string) {
	// Both are indexed by the roots of whole.
	largestRoots, largestSizes := make([]int32, len(s.parents)), make([]int, len(s.parents))
	for peer, root := range s.parents {
		if component := whole.parents[peer]; s.sizes[peer] > 0 && s.sizes[root] > largestSizes[component] {
			largestRoots[component], largestSizes[component] = root, s.sizes[root]
		}
	}
	joined := s.joinUndecidedPairs()
	disconnected, possible = []string{}, []string{}
	for peer, root := range s.parents {
		switch largestRoot := largestRoots[whole.parents[peer]]; {
		case s.sizes[peer] == 0 || root == largestRoot:
		case joined.findRoot(root) == joined.findRoot(largestRoot):
			possible = append(possible, s.graph.peers[peer].ID)
		default:
			disconnected = append(disconnected, s.graph.peers[peer].ID)
		}
	}
	return disconnected, possible
}

func (s *subgraph) countDisconnectedPeers(whole *subgraph) finding.Disconnection {
	disconnected, possible := s.listDisconnectedPeers(whole)
	return finding.Disconnection{DisconnectedPeerCount: len(disconnected), PossiblyDisconnectedPeerCount: len(possible)}
}

// findComponents also reports which peers are in the largest component. Among
// components of equal size it selects the one with the lowest peer ID.
func findComponents(g *graph) (components finding.Components, inLargest []bool) {
	whole := buildSubgraph(g, make([]bool, len(g.peers)))
	components.LargestSize = whole.largestSize
	inLargest = make([]bool, len(g.peers))
	largestRoot := int32(-1)
	for peer := range g.getPeerCount() {
		root := whole.parents[peer]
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
