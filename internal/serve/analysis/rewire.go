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
func rewireGraph(ctx context.Context, g *graph, seed, graphIndex uint64) (*graph, error) {
	edges, neighbors, nextArcs := slices.Clone(g.edges), make([]int32, len(g.neighbors)), slices.Clone(g.offsets)
	// arcs holds, for each edge, the indexes in neighbors of its ends a and b.
	arcs := make([][2]int32, len(edges))
	for index, link := range edges {
		arcs[index] = [2]int32{nextArcs[link.a], nextArcs[link.b]}
		neighbors[nextArcs[link.a]], neighbors[nextArcs[link.b]] = link.b, link.a
		nextArcs[link.a]++
		nextArcs[link.b]++
	}
	canLink := func(a, b int32) bool {
		if g.getDegree(a) > g.getDegree(b) {
			a, b = b, a
		}
		return a != b && !slices.Contains(neighbors[g.offsets[a]:g.offsets[a+1]], b)
	}
	random := rand.New(rand.NewPCG(seed, graphIndex))
	for range swapRoundCount {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		for index := range edges {
			otherIndex := random.IntN(len(edges))
			first, second, firstArcs, secondArcs := &edges[index], &edges[otherIndex], &arcs[index], &arcs[otherIndex]
			if random.IntN(2) == 0 {
				second.a, second.b, secondArcs[0], secondArcs[1] = second.b, second.a, secondArcs[1], secondArcs[0]
			}
			if canLink(first.a, second.b) && canLink(second.a, first.b) {
				first.b, second.b, firstArcs[1], secondArcs[1] = second.b, first.b, secondArcs[1], firstArcs[1]
				neighbors[firstArcs[0]], neighbors[firstArcs[1]] = first.b, first.a
				neighbors[secondArcs[0]], neighbors[secondArcs[1]] = second.b, second.a
			}
		}
	}
	return newGraph(g.peers, edges), nil
}
