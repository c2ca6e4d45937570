package analysis

import (
	"context"
	"math/rand/v2"
	"slices"
)

// swapRoundCount is the number of swaps that are attempted for each edge.
const swapRoundCount = 10

// rewireGraph returns a random simple graph with the degrees of g, by double edge
// swaps: a-b and c-d become a-d and c-b. The multiset of delays is unchanged.
func rewireGraph(ctx context.Context, g *graph, seed uint64) (*graph, error) {
	edges := slices.Clone(g.edges)
	isLinked := make(map[uint64]bool, len(edges))
	for _, link := range edges {
		isLinked[packPair(link.a, link.b)] = true
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for range swapRoundCount {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		for index := range edges {
			first, second := &edges[index], &edges[random.IntN(len(edges))]
			if random.IntN(2) == 0 {
				second.a, second.b = second.b, second.a
			}
			firstKey, secondKey := packPair(first.a, second.b), packPair(second.a, first.b)
			if first.a == second.b || second.a == first.b || isLinked[firstKey] || isLinked[secondKey] {
				continue
			}
			delete(isLinked, packPair(first.a, first.b))
			delete(isLinked, packPair(second.a, second.b))
			first.b, second.b = second.b, first.b
			isLinked[firstKey], isLinked[secondKey] = true, true
		}
	}
	return newGraph(g.peers, edges), nil
}
