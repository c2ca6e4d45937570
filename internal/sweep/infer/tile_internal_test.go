package infer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// drawLayers returns layers of the first peerCount peers, of which a tenth have no role.
func drawLayers(peerCount int, random *rand.Rand) (layers []*layer) {
	for range 40 {
		sinks, sources, levels := pairs.NewSet(peerCount), pairs.NewSet(peerCount), make([]uint8, peerCount)
		for peer := range measurement.PeerIndex(peerCount) {
			if levels[peer] = uint8(random.IntN(256)); random.IntN(10) > 0 {
				[]pairs.Set{sinks, sources}[random.IntN(2)].Add(peer)
			}
		}
		layers = append(layers, &layer{verdicts: newVerdicts(sinks, sources, levels)})
	}
	return layers
}

func TestTilesMatchTheSubtractionOfSingleRows(t *testing.T) {
	for _, peerCount := range []int{70, tilePeerCount, 2*tilePeerCount + 100} {
		random, within, s := rand.New(rand.NewPCG(uint64(peerCount), 0)), pairs.NewFullSet(peerCount), &State{table: *pairs.NewTable(peerCount)}
		drawPeer := func() measurement.PeerIndex { return measurement.PeerIndex(random.IntN(peerCount)) }
		for range peerCount / 10 {
			within.Remove(drawPeer())
			s.table.SetState(drawPeer(), measurement.PeerIndex(peerCount-1), pairs.Candidate)
		}
		before, after := drawLayers(peerCount-66, random), drawLayers(peerCount, random) // the last peers are joiners
		var tiles TiledPairs
		for tile := 0; tile*tilePeerCount < peerCount; tile++ {
			tiles = append(tiles, s.findUndecidedInTile(within, tile, before, after))
		}
		actual := make([][]measurement.PeerIndex, peerCount)
		for a, b := range tiles.All() {
			actual[a], actual[b] = append(actual[a], b), append(actual[b], a)
		}
		for peer := range within.All() {
			expected, withoutSecond := slices.Clone(within), slices.Clone(within)
			s.subtractDecided(before, peer, expected)
			s.subtractDecided(after, peer, withoutSecond)
			expected.AddAll(withoutSecond)
			require.Equal(t, slices.Collect(expected.All()), slices.Sorted(slices.Values(actual[peer])), "peer %d of %d", peer, peerCount)
			other := drawPeer()
			require.Equal(t, expected.Contains(other), tiles.Contains(min(peer, other), max(peer, other)))
		}
	}
}
