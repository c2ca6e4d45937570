package audittest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/sweep/calibrate"
)

// singleMessageLimitDocument has one hidden peer, whose flood limit is below the length of a gap frame.
const singleMessageLimitDocument = `{mapper: {probers: 4, max_link_delay: 1s}, network: {peers: 20, links: 100, unreachable_fraction: 0.05,
	peer_classes: [{share: 1, unreachable_only: true, flood_limit: 1}]}}`

func TestShortEchoOfTheFirstGapFrameClosesNoLink(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{28, 29, 31} { // the first truncation frame has no short echo, and the first gap frame has one
		result := simulateDocument(t, singleMessageLimitDocument, seed, simulator.Options{TimeLimit: 100 * time.Second})
		assert.Equal(t, calibrate.RefusalFloodLimit, result.Sweeps[0].ReasonCode, "seed %d", seed)
		assert.Zero(t, result.Network.FloodDisconnects, "seed %d", seed)
	}
}

func TestKnownBugGapFramesCloseLinksAtAFloodLimitOfOne(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 38} { // seed 0 has no short echo, and seed 38 has its first at the second gap frame
		result := simulateDocument(t, singleMessageLimitDocument, seed, simulator.Options{TimeLimit: 30 * time.Second})
		knownbug.RequireSymptom(t, "budget-23", result.Network.FloodDisconnects > 0, "seed %d has %+v", seed, result.Network)
	}
}
