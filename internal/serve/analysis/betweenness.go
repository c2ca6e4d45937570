package analysis

import (
	"context"

	"gossipmap/internal/serve/finding"

	"gonum.org/v1/gonum/floats"
)

const (
	// shardCount is the number of tasks over which the sources are distributed. It
	// is a constant, so that the order of additions is independent of WorkerCount.
	shardCount = 32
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

// sumDependencies runs Brandes' algorithm, and returns the total dependency of sources on each peer.
func sumDependencies(ctx context.Context, g *graph, sources []int32, options finding.Options) ([]float64, error) {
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
		return nil, err
	}
	for _, sums := range shardSums[1:] {
		floats.Add(shardSums[0], sums)
	}
	return shardSums[0], nil
}
