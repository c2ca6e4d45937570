package analysis

import (
	"cmp"
	"context"
	"slices"

	"gossipmap/internal/serve/finding"
)

const (
	// shardCount is the number of tasks over which the sources are distributed. It
	// is a constant, so that the order of additions is independent of WorkerCount.
	shardCount = 32
	// topPeerCount is the largest length of Betweenness.Top.
	topPeerCount = 10
	// betweennessWorkLimit bounds the product of sources and links, unless Options.SourceCount requires more.
	betweennessWorkLimit = 8e9
)

// countBetweennessSources returns the peer count unless the graph is too large for exact values.
func countBetweennessSources(peerCount, linkCount, minSourceCount int) int {
	return min(peerCount, max(minSourceCount, betweennessWorkLimit/max(1, linkCount)))
}

func selectBetweennessSources(g *graph, options finding.Options) []int32 {
	return g.shufflePeers(options.Seed, 0)[:countBetweennessSources(len(g.peers), len(g.edges), options.SourceCount)]
}

// computeBetweenness runs Brandes' algorithm from sources.
func computeBetweenness(ctx context.Context, g *graph, sources []int32, options finding.Options) (finding.Betweenness, error) {
	shardSums := make([][]float64, shardCount)
	err := runTasks(ctx, options.WorkerCount, shardCount, func(shard int) {
		shardSums[shard] = make([]float64, len(g.peers))
		search := newPathSearch(g)
		for index := shard; index < len(sources) && ctx.Err() == nil; index += shardCount {
			search.countPaths(sources[index])
			search.addDependencies(shardSums[shard])
		}
	})
	if err != nil {
		return finding.Betweenness{}, err
	}
	return summarizeBetweenness(g, sources, shardSums), nil
}

// summarizeBetweenness takes, for each shard, the total dependency of its sources on each peer.
func summarizeBetweenness(g *graph, sources []int32, shardSums [][]float64) finding.Betweenness {
	peerCount := len(g.peers)
	// A source has no dependency on itself, so its own sample is smaller by one.
	sampleSizes := slices.Repeat([]int{len(sources)}, peerCount)
	for _, source := range sources {
		sampleSizes[source]--
	}
	summary := finding.Betweenness{Exact: len(sources) == peerCount, SourceCount: len(sources)}
	ranking := make([]finding.CentralPeer, peerCount)
	for index, peer := range g.peers {
		total := 0.0
		for _, sums := range shardSums {
			total += sums[index]
		}
		value := computeRatio(total, float64(sampleSizes[index]*(peerCount-2)))
		ranking[index] = finding.CentralPeer{ID: peer.ID, Region: peer.Region, Degree: g.getDegree(int32(index)), Betweenness: value}
		summary.Mean += value / float64(peerCount)
		summary.Max = max(summary.Max, value)
	}
	slices.SortStableFunc(ranking, func(a, b finding.CentralPeer) int { return cmp.Compare(b.Betweenness, a.Betweenness) })
	summary.Top = slices.Clone(ranking[:min(topPeerCount, peerCount)])
	return summary
}
