package receipt

import (
	"testing"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
)

func TestKnownBugLinkSlowerThanDirectTransitIsUndecided(t *testing.T) {
	const delayMs = 1800
	m := newModel(0, 0)
	a, b := m.drawUnlinkedPair(listedCount)
	m.addLink(a, b, delayMs)
	tracker, _ := m.runLayers(m.listCandidates())
	isRejected := tracker.IsRejected(measurement.PeerIndex(a), measurement.PeerIndex(b))
	knownbug.RequireSymptom(t, "geth-25", isRejected, "the link of %d ms is undecided: %t", delayMs, isRejected)
}
