package analysis

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"gossipmap/internal/serve/finding"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

// curvePointCount covers 0 to 100 percent.
const curvePointCount = 101

// computeRemoval breaks ties between peers by their index in tieOrder. Its result
// is incomplete if ctx has ended.
func computeRemoval(ctx context.Context, g *graph, tieOrder []int32, options finding.Options) finding.Removal {
	random := make([]float64, curvePointCount)
	for trial := 1; trial <= options.TrialCount && ctx.Err() == nil; trial++ {
		floats.Add(random, computeLargestShares(g, g.shufflePeers(options.Seed, trial)))
	}
	floats.Scale(1/float64(options.TrialCount), random)

	regions := map[string][]int{}
	for index, peer := range g.peers {
		regions[peer.Region] = append(regions[peer.Region], index)
	}
	compareRegions := func(a, b string) int { return cmp.Or(cmp.Compare(len(regions[b]), len(regions[a])), cmp.Compare(a, b)) }
	computeCurve := func(compare func(a, b int32) int) finding.RemovalCurve {
		return newRemovalCurve(computeLargestShares(g, slices.SortedStableFunc(slices.Values(tieOrder), compare)))
	}
	removal := finding.Removal{
		Random:   newRemovalCurve(random),
		ByDegree: computeCurve(func(a, b int32) int { return cmp.Compare(g.getDegree(b), g.getDegree(a)) }),
		ByRegion: computeCurve(func(a, b int32) int { return compareRegions(g.peers[a].Region, g.peers[b].Region) }),
		Regions:  []finding.RegionRemoval{},
	}
	whole := buildSubgraph(g, make([]bool, len(g.peers)))
	for _, region := range slices.SortedFunc(maps.Keys(regions), compareRegions) {
		if ctx.Err() == nil {
			remaining := buildSubgraph(g, g.markPeers(regions[region]))
			removal.Regions = append(removal.Regions, finding.RegionRemoval{
				Region: region, PeerCount: len(regions[region]), LargestSize: remaining.largestSize, Disconnection: remaining.countDisconnectedPeers(whole),
			})
		}
	}
	return removal
}

func newRemovalCurve(shares []float64) finding.RemovalCurve {
	return finding.RemovalCurve{LargestComponent: shares, Robustness: stat.Mean(shares, nil)}
}

// computeLargestShares evaluates a removal order by adding its peers in reverse.
func computeLargestShares(g *graph, order []int32) []float64 {
	remaining := newSubgraph(g)
	shares := make([]float64, curvePointCount)
	removedCount := len(order)
	for percent := curvePointCount - 1; percent >= 0; percent-- {
		for ; removedCount > len(order)*percent/100; removedCount-- {
			remaining.addPeer(order[removedCount-1])
		}
		shares[percent] = computeRatio(remaining.largestSize, len(order))
	}
	return shares
}
