package analysis

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

var referenceDirectory = flag.String("reference-directory", "testdata",
	"directory with snapshot.json, and networkx.json from testdata/reference.py with --source-count 50")

type reference struct {
	Map               finding.Metrics
	Centrality        []finding.CentralPeer
	LouvainModularity float64                   `json:"louvain_modularity"`
	WhatIf            map[string]finding.WhatIf `json:"what_if"`
	Cuts              []struct {
		From, To  []string
		LinkCount int  `json:"link_count"`
		PeerCount *int `json:"peer_count"`
	}
}

func readFixture[T any](t *testing.T, name string) *T {
	content, err := os.ReadFile(filepath.Join(*referenceDirectory, name))
	require.NoError(t, err)
	value := new(T)
	require.NoError(t, json.Unmarshal(content, value))
	return value
}

func loadReference(t *testing.T) (*Analyzer, *reference) {
	return newTestAnalyzer(t, readFixture[snapshot.Snapshot](t, "snapshot.json"), finding.Options{SourceCount: 50}), readFixture[reference](t, "networkx.json")
}

func assertApproximatelyEqual(t *testing.T, expected, actual any) {
	t.Helper()
	assert.Empty(t, cmp.Diff(expected, actual, cmpopts.EquateApprox(1e-9, 0)))
}

func TestMetricsEqualNetworkX(t *testing.T) {
	analyzer, expected := loadReference(t)
	report, err := analyzer.ComputeReport(t.Context())
	require.NoError(t, err)
	assert.InDelta(t, expected.LouvainModularity, report.Map.Communities.Modularity, 0.02)
	expected.Map.Communities = report.Map.Communities // the partition depends on the order of the peers
	assertApproximatelyEqual(t, expected.Map, report.Map)
	for _, peers := range [][]finding.CentralPeer{expected.Centrality, report.Centrality} { // rounding errors order equal values
		slices.SortFunc(peers, func(a, b finding.CentralPeer) int { return strings.Compare(a.ID, b.ID) })
	}
	assertApproximatelyEqual(t, expected.Centrality, report.Centrality)
}

func TestWhatIfAndRankingEqualNetworkX(t *testing.T) {
	analyzer, expected := loadReference(t)
	ranking, err := analyzer.RankValues(t.Context(), query.RegionAttribute)
	require.NoError(t, err)
	require.Len(t, ranking.Values, len(expected.WhatIf))
	var lossCounts []int
	for _, damage := range ranking.Values {
		actual, err := analyzer.ComputeWhatIf(t.Context(), finding.Selection{Attributes: []string{"region=" + damage.Value}})
		require.NoError(t, err)
		e := expected.WhatIf[damage.Value]
		e.Basis, e.SourceCount, e.PossiblyDisconnectedPeers = analyzer.GetBasis(), 50, []string{}
		e.Before = finding.Connectivity{Components: expected.Map.Components, Broadcast: expected.Map.Broadcast}
		assertApproximatelyEqual(t, e, *actual)
		assertApproximatelyEqual(t, finding.Damage{
			Value: damage.Value, RemovedPeerCount: e.RemovedPeerCount, LargestSize: e.After.Components.LargestSize, Broadcast: e.After.Broadcast,
			Disconnection: finding.Disconnection{DisconnectedPeerCount: len(e.DisconnectedPeers)},
		}, damage)
		lossCounts = append(lossCounts, e.RemovedPeerCount+len(e.DisconnectedPeers))
	}
	assert.IsNonIncreasing(t, lossCounts)
}

// assertSeparated checks that no path joins from and to without the links for which isCut is true.
func assertSeparated(t *testing.T, g *graph, from, to []string, isCut func(a, b string) bool) {
	t.Helper()
	edges := slices.DeleteFunc(slices.Clone(g.edges), func(link edge) bool { return isCut(g.peers[link.a].ID, g.peers[link.b].ID) })
	roots := buildSubgraph(newGraph(g.peers, edges), make([]bool, len(g.peers))).parents
	for _, a := range from {
		for _, b := range to {
			indexA, _ := g.findPeer(a)
			indexB, _ := g.findPeer(b)
			assert.NotEqual(t, roots[indexA], roots[indexB], "%s reaches %s", a, b)
		}
	}
}

func TestCutsSeparateAndEqualNetworkXInSize(t *testing.T) {
	analyzer, all := loadReference(t)
	require.NotEmpty(t, all.Cuts)
	for _, expected := range all.Cuts {
		cut, err := analyzer.FindCut(t.Context(), finding.Selection{Peers: expected.From}, finding.Selection{Peers: expected.To})
		require.NoError(t, err)
		assert.Len(t, cut.Links, expected.LinkCount)
		assertSeparated(t, analyzer.graph, expected.From, expected.To, func(a, b string) bool { return slices.Contains(cut.Links, [2]string{a, b}) })
		require.Equal(t, expected.PeerCount == nil, cut.Peers == nil)
		if cut.Peers != nil {
			assert.Len(t, cut.Peers, *expected.PeerCount)
			assertSeparated(t, analyzer.graph, expected.From, expected.To, func(a, b string) bool {
				return slices.Contains(cut.Peers, a) || slices.Contains(cut.Peers, b)
			})
		}
	}
}
