package analysis

import "slices"

const noParent = -1

// cutSearch is the depth-first search of Hopcroft and Tarjan.
type cutSearch struct {
	graph *graph
	// depths is 0 for a peer that was not visited, and 1 for a root.
	depths         []int32
	isArticulation []bool
	bridges        [][2]string
}

// findCuts returns the bridges and the articulation points, sorted by peer ID.
func findCuts(g *graph) (bridges [][2]string, articulationPoints []string) {
	search := cutSearch{g, make([]int32, len(g.peers)), make([]bool, len(g.peers)), [][2]string{}}
	articulationPoints = []string{}
	for peer := range g.getPeerCount() {
		if search.depths[peer] == 0 {
			search.visitPeer(peer, noParent, 1)
		}
		if search.isArticulation[peer] {
			articulationPoints = append(articulationPoints, g.peers[peer].ID)
		}
	}
	slices.SortFunc(search.bridges, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	return search.bridges, articulationPoints
}

// visitPeer returns the lowest depth that the subtree of peer reaches without the link to parent.
func (s *cutSearch) visitPeer(peer, parent, depth int32) int32 {
	s.depths[peer] = depth
	lowestDepth, separatedCount := depth, 0
	for _, neighbor := range s.graph.getNeighbors(peer) {
		if neighbor == parent {
			continue
		}
		reachedDepth := s.depths[neighbor]
		if reachedDepth == 0 {
			if reachedDepth = s.visitPeer(neighbor, peer, depth+1); reachedDepth >= depth {
				separatedCount++
			}
			if reachedDepth > depth {
				s.bridges = append(s.bridges, [2]string{s.graph.peers[min(peer, neighbor)].ID, s.graph.peers[max(peer, neighbor)].ID})
			}
		}
		lowestDepth = min(lowestDepth, reachedDepth)
	}
	s.isArticulation[peer] = separatedCount > 1 || separatedCount == 1 && parent != noParent
	return lowestDepth
}
