package analysis

import (
	"cmp"
	"context"
	"slices"
)

const (
	// shardCount is the number of tasks over which the sources are distributed. It
	// is a constant, so that the order of additions is independent of WorkerCount.
	shardCount = 32
	// topPeerCount is the largest length of Betweenness.Top.
	topPeerCount = 10
)

// betweennessJob runs Brandes' algorithm from a sample of sources.
type betweennessJob struct {
	graph   *graph
	sources []int32
	// sums holds, for each shard, the total dependency of its sources on each peer.
	sums [shardCount][]float64
}

func newBetweennessJob(g *graph, order []int32, sourceCount int) *betweennessJob {
	return &betweennessJob{graph: g, sources: order[:min(sourceCount, len(order))]}
}

func (j *betweennessJob) runShard(ctx context.Context, shard int) {
	peerCount := len(j.graph.peers)
	j.sums[shard] = make([]float64, peerCount)
	search := pathSearch{graph: j.graph, depths: make([]int32, peerCount), pathCounts: make([]float64, peerCount), shares: make([]float64, peerCount)}
	for index := shard; index < len(j.sources) && ctx.Err() == nil; index += shardCount {
		search.countPaths(j.sources[index])
		search.addDependencies(j.sums[shard])
	}
}

func (j *betweennessJob) buildSummary() Betweenness {
	peerCount := len(j.graph.peers)
	// A source has no dependency on itself, so its own sample is smaller by one.
	sampleSizes := slices.Repeat([]int{len(j.sources)}, peerCount)
	for _, source := range j.sources {
		sampleSizes[source]--
	}
	var summary Betweenness
	ranking := make([]CentralPeer, peerCount)
	for index, peer := range j.graph.peers {
		total := 0.0
		for _, sums := range j.sums {
			total += sums[index]
		}
		value := computeRatio(total, float64(sampleSizes[index]*(peerCount-2)))
		ranking[index] = CentralPeer{peer.ID, peer.Region, j.graph.getDegree(int32(index)), value}
		summary.Mean += value / float64(peerCount)
		summary.Max = max(summary.Max, value)
	}
	slices.SortStableFunc(ranking, func(a, b CentralPeer) int { return cmp.Compare(b.Betweenness, a.Betweenness) })
	summary.Top = slices.Clone(ranking[:min(topPeerCount, peerCount)])
	return summary
}

// pathSearch holds the shortest paths, by hop count, from one source.
type pathSearch struct {
	graph *graph
	// order lists the reached peers in breadth-first order.
	order []int32
	// depths is 0 for a peer that was not reached, and 1 for the source.
	depths     []int32
	pathCounts []float64
	// shares holds (1 + dependency) / path count.
	shares []float64
}

func (s *pathSearch) countPaths(source int32) {
	clear(s.depths)
	s.order = append(s.order[:0], source)
	s.depths[source], s.pathCounts[source] = 1, 1
	for head := 0; head < len(s.order); head++ {
		peer := s.order[head]
		nextDepth, pathCount := s.depths[peer]+1, s.pathCounts[peer]
		for _, neighbor := range s.graph.getNeighbors(peer) {
			switch s.depths[neighbor] {
			case 0:
				s.depths[neighbor], s.pathCounts[neighbor] = nextDepth, pathCount
				s.order = append(s.order, neighbor)
			case nextDepth:
				s.pathCounts[neighbor] += pathCount
			}
		}
	}
}

func (s *pathSearch) addDependencies(sums []float64) {
	for _, peer := range slices.Backward(s.order[1:]) {
		nextDepth, shareSum := s.depths[peer]+1, 0.0
		for _, neighbor := range s.graph.getNeighbors(peer) {
			if s.depths[neighbor] == nextDepth {
				shareSum += s.shares[neighbor]
			}
		}
		sums[peer] += s.pathCounts[peer] * shareSum
		s.shares[peer] = 1/s.pathCounts[peer] + shareSum
	}
}
