package analysis

import (
	"cmp"
	"slices"

	"gossipmap/internal/serve/finding"
)

// topPeerCount is the largest length of Betweenness.Top.
const topPeerCount = 10

// rankPeers returns all peers by descending betweenness. dependencies and hops are from sources.
func rankPeers(g *graph, sources []int32, dependencies []float64, hops []peerHops) []finding.CentralPeer {
	// A source has no dependency on itself, so its own sample is smaller by one.
	sampleSizes := slices.Repeat([]int{len(sources)}, len(g.peers))
	for _, source := range sources {
		sampleSizes[source]--
	}
	ranking, coreNumbers := make([]finding.CentralPeer, len(g.peers)), listCoreNumbers(g)
	for index, peer := range g.peers {
		reach := hops[index]
		ranking[index] = finding.CentralPeer{
			ID: peer.ID, Region: peer.Region, Degree: g.getDegree(int32(index)), CoreNumber: coreNumbers[index], Eccentricity: reach.max,
			Betweenness: computeRatio(dependencies[index], float64(sampleSizes[index]*(len(g.peers)-2))),
			Closeness:   computeRatio(reach.sourceCount, reach.sum) * computeRatio(reach.sourceCount, sampleSizes[index]),
		}
	}
	slices.SortStableFunc(ranking, func(a, b finding.CentralPeer) int { return cmp.Compare(b.Betweenness, a.Betweenness) })
	return ranking
}

// summarizeBetweenness takes the result of rankPeers.
func summarizeBetweenness(ranking []finding.CentralPeer, sourceCount int) finding.Betweenness {
	summary := finding.Betweenness{Exact: sourceCount == len(ranking), SourceCount: sourceCount, Top: slices.Clone(ranking[:min(topPeerCount, len(ranking))])}
	for _, peer := range ranking {
		summary.Mean, summary.Max = summary.Mean+peer.Betweenness/float64(len(ranking)), max(summary.Max, peer.Betweenness)
	}
	return summary
}
