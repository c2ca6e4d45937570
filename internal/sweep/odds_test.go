package sweep

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
)

func TestLinkOddsAreThoseOfSimilarPairs(t *testing.T) {
	const peerCount = 400
	var ring, clusters []*infer.History
	for a := range measurement.PeerIndex(peerCount) {
		ring = append(ring, &infer.History{A: a, B: (a + 1) % peerCount})
		for b := a + 1; b%4 != 0 && b-a < 3; b++ { // four peers with five links
			clusters = append(clusters, &infer.History{A: a, B: b})
		}
	}
	assert.InEpsilon(t, 2.0/(peerCount-5), newPairHistogram(ring, peerCount).getMeanOdds(), 0.01)
	// The unlinked pair of a cluster has lower degrees than the link with as many common
	// neighbors. So the two classes of links have no unlinked pair. Both ends count each link.
	assert.InEpsilon(t, 0.2*peerCount/2+0.8*2*peerCount, newPairHistogram(clusters, peerCount).getMeanOdds(), 0.01)
}
