package cut

import (
	"math/rand/v2"

	"gossipmap/internal/measurement"
)

// searchPassCount is the number of times that the local search visits each peer.
const searchPassCount = 30

// demand asks for a layer in which one peer is an origin and the other delayed, or the reverse if isReversible.
type demand struct {
	origin, delayed measurement.PeerIndex
	isReversible    bool
}

func (d demand) isMet(colors []uint8) bool {
	return colors[d.delayed]&^colors[d.origin] != 0 || d.isReversible && colors[d.delayed] != colors[d.origin]
}

func countMet(demands []demand, colors []uint8) (count int) {
	for _, d := range demands {
		if d.isMet(colors) {
			count++
		}
	}
	return count
}

// chooseColors returns measurement.CutPlan.Colors that meet many of demands. It searches from random colors, and from
// the complement of each of earlierColors, which reverses every proof of that round.
func chooseColors(peerCount, layerCount int, demands []demand, earlierColors [][]uint8, random *rand.Rand) (best []uint8) {
	colorCount, demandsByPeer := 1<<layerCount, make([][]demand, peerCount)
	for _, d := range demands {
		demandsByPeer[d.origin], demandsByPeer[d.delayed] = append(demandsByPeer[d.origin], d), append(demandsByPeer[d.delayed], d)
	}
	for _, reversed := range append([][]uint8{nil}, earlierColors...) {
		colors := make([]uint8, peerCount)
		for peer := range colors {
			if colors[peer] = uint8(random.IntN(colorCount)); peer < len(reversed) {
				colors[peer] = ^reversed[peer] & uint8(colorCount-1)
			}
		}
		for pass := 0; pass < searchPassCount && countMet(demands, colors) < len(demands); pass++ {
			for _, peer := range random.Perm(peerCount) {
				improveColor(colors, peer, demandsByPeer[peer], random.Perm(colorCount))
			}
		}
		if best == nil || countMet(demands, colors) > countMet(demands, best) {
			best = colors
		}
	}
	return best
}

// improveColor gives peer the first of choices that meets the most of its demands. A random order lets the search cross plateaus.
func improveColor(colors []uint8, peer int, demands []demand, choices []int) {
	bestColor, bestCount := 0, -1
	for _, color := range choices {
		colors[peer] = uint8(color)
		if count := countMet(demands, colors); count > bestCount {
			bestColor, bestCount = color, count
		}
	}
	colors[peer] = uint8(bestColor)
}
