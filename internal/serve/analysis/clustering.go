package analysis

import "gossipmap/internal/serve/finding"

func computeClustering(g *graph) finding.Clustering {
	var cornerCount, pathCount int64
	coefficientSum := 0.0
	for peer, triangleCount := range countTriangles(g) {
		degree := int64(g.getDegree(int32(peer)))
		pairCount := degree * (degree - 1) / 2
		cornerCount += triangleCount
		pathCount += pairCount
		coefficientSum += computeRatio(triangleCount, pairCount)
	}
	return finding.Clustering{
		TriangleCount: cornerCount / 3,
		Average:       computeRatio(coefficientSum, float64(len(g.peers))),
		Transitivity:  computeRatio(cornerCount, pathCount),
	}
}

// countTriangles returns the number of triangles at each peer. It visits each
// triangle once, with first < second < third.
func countTriangles(g *graph) []int64 {
	counts := make([]int64, len(g.peers))
	marks := make([]int32, len(g.peers)) // first+1 at the neighbors of first
	for first := range g.getPeerCount() {
		for _, neighbor := range g.getNeighbors(first) {
			marks[neighbor] = first + 1
		}
		for _, second := range g.getNeighbors(first) {
			if second < first {
				continue
			}
			for _, third := range g.getNeighbors(second) {
				if marks[third] == first+1 && third > second {
					counts[first]++
					counts[second]++
					counts[third]++
				}
			}
		}
	}
	return counts
}
