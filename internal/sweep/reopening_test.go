package sweep

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
)

func TestLinkOddsAreThoseOfPairsWithAsManyCommonNeighbors(t *testing.T) {
	const peerCount = 400
	var ring, clusters []provedLink
	for a := range measurement.PeerIndex(peerCount) {
		ring = append(ring, provedLink{History: &infer.History{A: a, B: (a + 1) % peerCount}})
		for b := a + 1; b%4 != 0 && b-a < 3; b++ { // four peers with five links
			clusters = append(clusters, provedLink{History: &infer.History{A: a, B: b}})
		}
	}
	assert.InEpsilon(t, 2.0/(peerCount-5), estimateLinkOdds(ring, peerCount), 0.01)
	// A cluster has one linked and one unlinked pair with two common neighbors. Its
	// four pairs with one are all linked, and each is counted at both ends.
	assert.InEpsilon(t, 0.2+0.8*2*peerCount, estimateLinkOdds(clusters, peerCount), 0.01)
}
