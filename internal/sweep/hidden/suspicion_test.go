package hidden

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCountsPathsThatLeaveLinkAtOnePoint(t *testing.T) {
	// The link's peer is 15 ms from a second hidden peer, which is 25 ms from the star.
	delays := map[peerIndex]float32{1: 12, 2: 25 + 50, 3: 25 + 90, 4: 60}
	paths := []path{
		{peer: 1, transit: 40 + 12},                              // through the star
		{peer: 2, transit: 15 + 50}, {peer: 3, transit: 15 + 92}, // through the second peer alone
		{peer: 4, transit: 80}, // a coincidence, at another point
		{peer: 5, transit: 30}, // to a peer that is not near the star
	}
	w := workspace{table: &table{paths: [][]path{paths}}, window: window{tolerance: 8}}
	assert.Equal(t, 2, w.countBranches(&link{delay: 40}, delays))
	w.table.paths[0] = paths[:1]
	assert.Zero(t, w.countBranches(&link{delay: 40}, delays))
}
