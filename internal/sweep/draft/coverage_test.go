package draft

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// drawOpenPairs returns the listed peers, and the partners of peers with very different numbers of open pairs.
func drawOpenPairs(peerCount int, random *rand.Rand) (listed pairs.Set, partners [][]measurement.PeerIndex) {
	listed, partners = pairs.NewFullSet(peerCount), make([][]measurement.PeerIndex, peerCount)
	chances := make([]float64, peerCount)
	for a := range measurement.PeerIndex(peerCount) {
		if chances[a] = []float64{0, 0, 0, 0, 0.05, 0.2, 0.3, 1}[random.IntN(8)]; random.IntN(20) == 0 {
			listed.Remove(a)
		}
		for b := range a {
			if random.Float64() < max(chances[a], chances[b]) {
				partners[a], partners[b] = append(partners[a], b), append(partners[b], a)
			}
		}
	}
	return listed, partners
}

func TestListedPeersMatchAFullListOfPartners(t *testing.T) {
	const peerCount = 400
	for seed := range uint64(20) {
		listed, partners := drawOpenPairs(peerCount, rand.New(rand.NewPCG(seed, 0)))
		open := OpenPairs{Listed: slices.Clone(listed), VisitPairs: func(visit func(a, b measurement.PeerIndex)) {
			for a := range measurement.PeerIndex(peerCount) {
				for _, b := range partners[a] {
					if a < b {
						visit(a, b)
					}
				}
			}
		}}
		open.limitListedPeers(peerCount)

		listPartners := func(peer measurement.PeerIndex) []measurement.PeerIndex {
			return slices.Collect(pairs.NewSet(peerCount, partners[peer]...).Common(listed))
		}
		for _, peer := range slices.SortedStableFunc(listed.All(), func(a, b measurement.PeerIndex) int { return len(partners[b]) - len(partners[a]) }) {
			if len(listPartners(peer)) > maxListedPairCount {
				listed.Remove(peer)
			}
		}
		require.Equal(t, listed, open.Listed, "seed %d", seed)
		for peer := range listed.All() {
			require.True(t, slices.Equal(listPartners(peer), open.listPartners(peer)), "seed %d, peer %d", seed, peer)
		}
	}
}
