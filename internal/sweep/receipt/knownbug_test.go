package receipt

import (
	"testing"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
)

// A third, fast path lowers the pair's layers to minLayerCount. Ends with many neighbors rarely push over a slow link.
func TestKnownBugSlowParallelPathsPassAsLink(t *testing.T) {
	const networkCount, leafCount = 60, 40
	falseCount := 0
	for seed := range uint64(networkCount) {
		m := newModel(seed, 0)
		m.addRelays([2]float64{5, 2500}, [2]float64{2500, 5}, [2]float64{5, 5})
		ends := m.links[listedCount]
		for index := range 2 * leafCount {
			m.links = append(m.links, nil)
			m.addLink(ends[index%2].neighbor, len(m.links)-1, 50)
		}
		tracker, _ := m.runLayers(m.listCandidates())
		isPublished := tracker.EstimateFalseLinks() <= tracker.maxFalseLinks
		if isPublished && tracker.IsConfirmed(measurement.PeerIndex(ends[0].neighbor), measurement.PeerIndex(ends[1].neighbor)) {
			falseCount++
		}
	}
	knownbug.RequireSymptom(t, "geth-9", falseCount > 0, "%d of %d maps have the false link", falseCount, networkCount)
}
