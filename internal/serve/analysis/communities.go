package analysis

import (
	"slices"

	"gossipmap/internal/serve/finding"
)

// minModularityGain ends the moves of a level. On a random graph, further passes take most of the time and add less than the seed varies.
const minModularityGain = 1e-4

// communityGraph is one level of the Louvain method. Each node is a community of the level below.
type communityGraph struct {
	// neighbors lists a node once for each link to it, and degrees also counts the links within a node.
	neighbors [][]int32
	degrees   []int
}

// findCommunities returns the community of each peer. It visits the peers in the given order.
// gonum's community.Modularize is too slow for a full-size map.
func findCommunities(g *graph, order []int32) []int32 {
	level, communities := communityGraph{make([][]int32, len(order)), listDegrees(g)}, make([]int32, len(order))
	for peer := range g.getPeerCount() {
		level.neighbors[peer], communities[peer] = g.getNeighbors(peer), peer
	}
	// The first level numbers the peers by order.
	assignment := make([]int32, len(order))
	for rank, peer := range order {
		assignment[peer] = int32(rank)
	}
	for count, previousCount := len(order), len(order)+1; count < previousCount; {
		level, previousCount = level.mergeNodes(assignment, count), count
		for peer, node := range communities {
			communities[peer] = assignment[node]
		}
		assignment = level.moveNodes(float64(len(g.neighbors)))
		count = renumberCommunities(assignment)
	}
	return communities
}

// moveNodes repeatedly moves each node to the adjacent community that raises the modularity most.
func (c communityGraph) moveNodes(degreeSum float64) (assignment []int32) {
	communityDegrees, linkCounts := slices.Clone(c.degrees), make([]int, len(c.degrees))
	for node := range c.degrees {
		assignment = append(assignment, int32(node))
	}
	for passGain := 1.0; passGain >= minModularityGain; {
		passGain = 0
		for node, neighbors := range c.neighbors {
			if len(neighbors) == 0 {
				continue
			}
			for _, neighbor := range neighbors {
				linkCounts[assignment[neighbor]]++
			}
			best, degreeShare := assignment[node], float64(c.degrees[node])/degreeSum
			communityDegrees[best] -= c.degrees[node]
			initialGain := float64(linkCounts[best]) - degreeShare*float64(communityDegrees[best])
			bestGain := initialGain
			for _, neighbor := range neighbors {
				community := assignment[neighbor]
				gain := float64(linkCounts[community]) - degreeShare*float64(communityDegrees[community])
				if gain > bestGain || gain == bestGain && community < best { // the order of neighbors depends on the delays
					best, bestGain = community, gain
				}
				linkCounts[community] = 0
			}
			communityDegrees[best] += c.degrees[node]
			assignment[node], passGain = best, passGain+2*(bestGain-initialGain)/degreeSum
		}
	}
	return assignment
}

// renumberCommunities numbers the communities of assignment from 0, and returns their count.
func renumberCommunities(assignment []int32) int {
	numbers := map[int32]int32{}
	for node, community := range assignment {
		if _, exists := numbers[community]; !exists {
			numbers[community] = int32(len(numbers))
		}
		assignment[node] = numbers[community]
	}
	return len(numbers)
}

func (c communityGraph) mergeNodes(assignment []int32, communityCount int) communityGraph {
	merged := communityGraph{make([][]int32, communityCount), make([]int, communityCount)}
	for node, community := range assignment {
		merged.degrees[community] += c.degrees[node]
		merged.neighbors[community] = slices.Grow(merged.neighbors[community], len(c.neighbors[node]))
		for _, neighbor := range c.neighbors[node] {
			if other := assignment[neighbor]; other != community {
				merged.neighbors[community] = append(merged.neighbors[community], other)
			}
		}
	}
	return merged
}

func summarizeCommunities(g *graph, communities []int32) (summary finding.Communities) {
	sizes, degrees := make([]int, len(communities)), make([]int, len(communities))
	for peer, community := range communities {
		sizes[community]++
		degrees[community] += g.getDegree(int32(peer))
	}
	innerLinkCount := 0
	for _, link := range g.edges {
		if communities[link.a] == communities[link.b] {
			innerLinkCount++
		}
	}
	summary.Modularity = computeRatio(innerLinkCount, len(g.edges))
	for community, size := range sizes {
		share := computeRatio(degrees[community], len(g.neighbors))
		summary.Modularity, summary.Count, summary.LargestSize = summary.Modularity-share*share, summary.Count+min(size, 1), max(summary.LargestSize, size)
	}
	return summary
}
