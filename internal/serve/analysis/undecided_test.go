package analysis

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func TestPartialPeerWithoutLinkIsNoComponentButMayConnectOthers(t *testing.T) {
	source := snapshottest.New(strings.Split("abcdp", ""), parsePairs("ab bc cd")...)
	source.Peers[4].Status, source.UndecidedPairs = snapshot.StatusPartial, parsePairs("ap dp")
	analyzer, err := NewAnalyzer(query.NewIndex(source), finding.Options{})
	require.NoError(t, err)
	report, err := analyzer.ComputeReport(t.Context())
	require.NoError(t, err)
	assert.Equal(t, finding.BoundAtMost, report.Bounds["isolated_peer_count"])
	assert.Equal(t, finding.Components{Count: 1, LargestSize: 4}, report.Map.Components)
	assert.InDelta(t, 6.0/4, report.Map.Degrees.Mean, 1e-9)

	whatIf, err := analyzer.ComputeWhatIf(t.Context(), finding.Selection{Peers: []string{"c"}})
	require.NoError(t, err)
	assert.Empty(t, whatIf.DisconnectedPeers)
	assert.Equal(t, []string{"d"}, whatIf.PossiblyDisconnectedPeers)
}

func TestChurnIsUnbiasedIfUndecidedPairsDependOnSurvival(t *testing.T) {
	const ratePerHour = 0.2
	for name, test := range map[string]struct{ withheldShare, defaultPeerShare float64 }{
		"withheld links":             {withheldShare: 0.6},
		"peers undecided by default": {defaultPeerShare: 0.3},
		"both":                       {0.6, 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			random, first := rand.New(rand.NewPCG(1, 0)), snapshottest.NewRandom(4000, 40_000, 1)
			second := &snapshot.Snapshot{Peers: slices.Clone(first.Peers), Quality: snapshot.Quality{Weakens: []snapshot.ResultKind{snapshot.ResultConnectivity}}}
			isDefault := map[string]bool{}
			for index, peer := range second.Peers {
				isDefault[peer.ID] = random.Float64() < test.defaultPeerShare
				second.Peers[index].UndecidedByDefault = isDefault[peer.ID]
			}
			for _, link := range first.Links {
				switch {
				case random.ExpFloat64() < ratePerHour:
				case random.Float64() < test.withheldShare:
					second.UndecidedPairs = append(second.UndecidedPairs, [2]string{link.A, link.B})
				default:
					second.Links = append(second.Links, link)
				}
			}
			trend, err := computeTestTrend(t, newTimedIndex(&snapshot.Snapshot{Peers: first.Peers}, 0), newTimedIndex(first, 1), newTimedIndex(second, 2))
			require.NoError(t, err)
			assert.InEpsilon(t, ratePerHour, *trend.ChurnPerHour, 0.05)
			assert.InEpsilon(t, ratePerHour, *trend.ClosurePerHour, 0.05)
			assert.InDelta(t, math.Exp(-ratePerHour), *trend.Lifetimes[0].Survival, 0.01)
		})
	}
}
