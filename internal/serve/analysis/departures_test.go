package analysis

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func TestLinksOfPeerThatStopsAnsweringEndUnlessTheNextMapHasThem(t *testing.T) {
	newIndex := func(hour int, peers, links string, isLastUnknown bool) *query.Index {
		source := newSparseSnapshot(strings.Split(peers, ""), parsePairs(links)...)
		if source.Settings.Calibrated = true; isLastUnknown {
			source.Peers[2].Status, source.Peers[2].Rules.FloodLimit = snapshot.StatusUnknown, 10
		}
		return newTimedIndex(source, hour)
	}
	for name, test := range map[string]struct {
		later    []*query.Index
		endCount int
	}{
		"no later map":  {nil, 1},
		"unlisted":      {[]*query.Index{newIndex(4, "ab", "ab", false)}, 1},
		"still unknown": {[]*query.Index{newIndex(4, "abc", "ab", true)}, 1},
		"restarted":     {[]*query.Index{newIndex(4, "abc", "ab ac", false)}, 1},
		"still linked":  {[]*query.Index{newIndex(4, "abc", "ab bc", false)}, 0},
	} {
		earlier := []*query.Index{newIndex(1, "abc", "", false), newIndex(2, "abc", "ab bc", false), newIndex(3, "abc", "ab", true)}
		trend, err := computeTestTrend(t, append(earlier, test.later...)...)
		require.NoError(t, err, name)
		assert.Equal(t, test.endCount, trend.Steps[1].PeerUnreachable, name)
		assert.InDelta(t, float64(test.endCount)*math.Ln2, *trend.Steps[1].ChurnPerHour, 1e-5, name)
		assert.Zero(t, *trend.Steps[1].ClosurePerHour, name)
		assert.InDelta(t, 1-float64(test.endCount)/2, *trend.Lifetimes[0].Survival, 1e-5, name)
	}
}
