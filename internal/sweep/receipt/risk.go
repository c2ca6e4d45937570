package receipt

import (
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// Mutual receipt without a link takes two hidden paths, one for each direction. Either they
// win a race in every layer, or their delays make each always carry the same end's version.

// runMargin lengthens each failed run, because few runs are seen, and only the shorter ones.
const runMargin = minLayerCount / 2

// hasRecurred reports whether the pair had a receipt in or after the layer that ended its
// run. A link that has closed has none.
func (h history) hasRecurred() bool { return max(h.receiptCounts[0], h.receiptCounts[1]) > h.runLength }

// isOneWay reports whether exactly one end had a receipt in every layer.
func (h history) isOneWay() bool {
	return (h.receiptCounts[0] == h.layerCount) != (h.receiptCounts[1] == h.layerCount)
}

// EstimateFalseLinks returns the expected number of confirmed pairs that have no link.
func (t *Tracker) EstimateFalseLinks() float64 {
	if t == nil {
		return 0
	}
	return estimateRaceWinners(t.listFailedRuns(), t.requiredLayerCount) + t.estimateOpposedPaths()
}

// chooseLayerCount returns the least number of layers that keeps the expected race winners
// within half of the permitted false links.
func (t *Tracker) chooseLayerCount() int {
	runs, layerCount := t.listFailedRuns(), t.configuredLayerCount
	for layerCount < maxLayerCount && estimateRaceWinners(runs, layerCount) > t.maxFalseLinks/2 {
		layerCount++
	}
	return layerCount
}

// listFailedRuns returns, in ascending order, the runs of mutual receipts that hidden paths
// explain. It omits those that the first lead ended: such paths are too fast to pass.
func (t *Tracker) listFailedRuns() []int {
	var runs []int
	for _, h := range t.histories {
		if h.hasPassedLead && h.hasRecurred() {
			runs = append(runs, h.runLength)
		}
	}
	slices.Sort(runs)
	return runs
}

// estimateRaceWinners takes a pair that failed after r layers to pass each with the chance
// (r+m)/(r+m+1), where m is runMargin. If it passes all with the chance p, it stands for p/(1-p) pairs that did.
func estimateRaceWinners(runs []int, layerCount int) float64 {
	var count float64
	for _, run := range runs {
		chance := math.Pow(float64(run+runMargin)/float64(run+runMargin+1), float64(layerCount))
		count += chance / (1 - chance)
	}
	return count
}

// estimateOpposedPaths returns how many pairs get a constant path in both directions, if the
// one-way paths that were seen fall on peers in proportion to their degrees.
func (t *Tracker) estimateOpposedPaths() float64 {
	pathCount, degrees := 0, map[measurement.PeerIndex]int{}
	for pair, h := range t.histories {
		isPath := h.isOneWay() && h.layerCount >= minLayerCount && !t.peers[pair[0]].hasFailed() && !t.peers[pair[1]].hasFailed()
		if isPath {
			pathCount++
		}
		if isPath || !h.hasMissingReceipt() {
			degrees[pair[0]]++
			degrees[pair[1]]++
		}
	}
	if pathCount == 0 {
		return 0
	}
	degreeSum, squareSum := 0, 0
	for _, degree := range degrees {
		degreeSum, squareSum = degreeSum+degree, squareSum+degree*degree
	}
	sameEndChance := float64(squareSum) / float64(degreeSum) / float64(degreeSum)
	return float64(pathCount*pathCount) / 2 * sameEndChance * sameEndChance
}

// GetStartTime returns the release of the first receipt layer, or zero.
func (t *Tracker) GetStartTime() time.Time { return t.startedAt }

// WasLink reports whether the pair passed a lead, and has had no receipt since the layer that ended its run.
func (t *Tracker) WasLink(pair Pair) bool {
	h := t.histories[newPair(pair[0], pair[1])]
	return h.hasPassedLead && max(h.receiptCounts[0], h.receiptCounts[1]) <= h.runLength+1
}
