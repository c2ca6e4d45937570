package carrier

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// searchPath is the naive model of Graph.HasPath.
func searchPath(neighbors []pairs.Set, unvisited pairs.Set, from measurement.PeerIndex, senders []measurement.PeerIndex) bool {
	for next := range slices.Clone(unvisited).Common(neighbors[from]) {
		if unvisited.Remove(next); slices.ContainsFunc(senders, neighbors[next].Contains) || searchPath(neighbors, unvisited, next, senders) {
			return true
		}
	}
	return false
}

func TestHasPathEqualsSearch(t *testing.T) {
	const peerCount = 150
	resultCounts := map[bool]int{}
	for seed := range uint64(500) {
		random, neighbors, unaccounted := rand.New(rand.NewPCG(seed, 0)), make([]pairs.Set, peerCount), pairs.NewSet(peerCount)
		for peer := range neighbors {
			neighbors[peer] = pairs.NewSet(peerCount)
		}
		for range 3 * peerCount {
			a, b := measurement.PeerIndex(random.IntN(peerCount)), measurement.PeerIndex(random.IntN(peerCount))
			neighbors[a].Add(b)
			neighbors[b].Add(a)
		}
		for range random.IntN(peerCount) {
			unaccounted.Add(measurement.PeerIndex(3 + random.IntN(peerCount-3)))
		}
		graph := NewGraph(peerCount, unaccounted, func(carrier measurement.PeerIndex, added pairs.Set) { added.AddAll(neighbors[carrier]) })
		expected := searchPath(neighbors, unaccounted, 1, []measurement.PeerIndex{0, 2})
		require.Equal(t, expected, graph.HasPath(measurement.Probe{Source: 0, Sink: 1}, []measurement.PeerIndex{1, 2}), "seed %d", seed)
		resultCounts[expected]++
	}
	require.Greater(t, min(resultCounts[true], resultCounts[false]), 100)
}
