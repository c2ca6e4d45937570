package delay

import (
	"testing"

	"gossipmap/internal/platform/knownbug"
)

func TestKnownBugHiddenPathLowersBoundsOfSlowAnnouncedLink(t *testing.T) {
	const linkDelay = 700
	calculator := announceCalculator{
		offsetFit: &offsetFit{relay: getRelayModel(RelayPushOrAnnounce)}, medianProcessing: 2, maxProcessing: 50, medianWait: 500, maxWait: 700,
	}
	// A hidden node is 20 ms from each end. It is slower than a push over the link only if both of its links announce.
	actual := calculator.interpretTransits([]float64{44, 45, 582, 584, 585, linkDelay + 2}, 1)
	knownbug.RequireSymptom(t, "geth-9", actual.Upper < linkDelay, "the bounds of a link of %d ms are %+v", linkDelay, actual)
}
