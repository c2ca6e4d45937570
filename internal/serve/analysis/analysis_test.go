package analysis

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func newTestAnalyzer(t testing.TB, source *snapshot.Snapshot, options finding.Options) *Analyzer {
	analyzer, err := NewAnalyzer(query.NewIndex(source), options)
	require.NoError(t, err)
	return analyzer
}

func mustAnalyze(t testing.TB, source *snapshot.Snapshot, options finding.Options) *finding.Report {
	report, err := newTestAnalyzer(t, source, options).ComputeReport(t.Context())
	require.NoError(t, err)
	return report
}

func TestUnmeasuredPeersAreNotIsolated(t *testing.T) {
	source := snapshottest.New([]string{"a", "linked partial", "partial", "unknown", "isolated"}, [2]string{"a", "linked partial"})
	source.Peers[1].Status, source.Peers[2].Status, source.Peers[3].Status = snapshot.StatusPartial, snapshot.StatusPartial, snapshot.StatusUnknown
	source.Peers[1].UndecidedByDefault, source.Peers[3].UndecidedByDefault = true, true
	source.Peers = append(source.Peers, snapshot.Peer{ID: "alias", Status: snapshot.StatusUnknown, AliasOf: "a"})
	source.UndecidedPairs = [][2]string{{"a", "partial"}, {"a", "isolated"}}
	source.Coverage.EstimatedHiddenRelays, source.Quality.Grade = 2.5, snapshot.GradeDegraded
	report := mustAnalyze(t, source, finding.Options{})
	assert.Equal(t, finding.Components{Count: 2, LargestSize: 2, IsolatedPeerCount: 1}, report.Map.Components)
	assert.Equal(t, finding.Basis{
		Snapshot: 1, Instant: source.Window.Instant, PeerCount: 3, LinkCount: 1, ExcludedPeerCount: 2, AliasCount: 1, PartialPeerCount: 1,
		MappedPeerCount: 4, UndecidedPairCount: 4, Bounds: report.Bounds, EstimatedHiddenRelays: 2.5, Quality: source.Quality,
		Assumption: snapshot.NoRelayAssumption,
	}, report.Basis)
	for _, removal := range report.Map.Removal.Regions {
		assert.Zero(t, removal.DisconnectedPeerCount, "a peer that was isolated before is not disconnected")
	}
}

func TestBetweennessIsSampledOnlyForLargeGraphs(t *testing.T) {
	assert.Equal(t, 20_000, countBetweennessSources(20_000, 400_000, DefaultSourceCount))
	assert.Equal(t, 8000, countBetweennessSources(100_000, 1_000_000, DefaultSourceCount))
	assert.Equal(t, 100_000, countBetweennessSources(100_000, 1_000_000, 100_000))

	a := newTestAnalyzer(t, snapshottest.NewRandom(400, 2000, 1), finding.Options{})
	order := a.graph.shufflePeers(0, 0)
	computeBetweenness := func(sources []int32) finding.Betweenness {
		dependencies, err := sumDependencies(t.Context(), a.graph, sources, a.options)
		require.NoError(t, err)
		return summarizeBetweenness(rankPeers(a.graph, sources, dependencies, countHops(t.Context(), a.graph, sources)), len(sources))
	}
	exact, sampled := computeBetweenness(order), computeBetweenness(order[:100])
	assert.InEpsilon(t, exact.Top[0].Closeness, sampled.Top[0].Closeness, 0.1)
	assert.Equal(t, []any{true, false, 100}, []any{exact.Exact, sampled.Exact, sampled.SourceCount})
	assert.InEpsilon(t, exact.Mean, sampled.Mean, 0.03)
}

func TestReportIsIndependentOfInputOrderAndWorkerCount(t *testing.T) {
	source := snapshottest.NewRandom(400, 900, 1)
	expected := mustAnalyze(t, source, finding.Options{WorkerCount: 1})
	slices.Reverse(source.Peers)
	slices.Reverse(source.Links)
	source.Links[0].A, source.Links[0].B = source.Links[0].B, source.Links[0].A
	actual := mustAnalyze(t, source, finding.Options{WorkerCount: 5})
	assert.Equal(t, expected.Map, actual.Map)
	assert.Equal(t, expected.Random, actual.Random)
	assert.Equal(t, expected.Ensemble, actual.Ensemble)
	assert.NotEqual(t, expected.Random, mustAnalyze(t, source, finding.Options{Seed: 2}).Random)
}

func TestRandomGraphHasNoLocalStructure(t *testing.T) {
	ring := snapshottest.NewRandom(500, 0, 1)
	for index, peer := range ring.Peers {
		for distance := 1; distance <= 3; distance++ {
			ring.Links = append(ring.Links, snapshot.Link{A: peer.ID, B: ring.Peers[(index+distance)%500].ID})
		}
	}
	report := mustAnalyze(t, ring, finding.Options{})
	assert.InDelta(t, 0.6, report.Map.Clustering.Average, 1e-9)
	assert.Less(t, report.Random.Clustering.Average, 0.02)
	assert.Nil(t, report.Map.Assortativity, "all degrees are equal")
	assert.Equal(t, []int{84, 84}, []int{report.Map.Distances.Diameter, report.Map.Distances.Radius})
	for _, name := range []string{"average_clustering", "diameter", "modularity"} {
		assert.Equal(t, finding.RelationAbove, report.Ensemble.Metrics[name].Relation, name)
	}
	assert.NotContains(t, report.Ensemble.Metrics, "assortativity")
}

func TestSmallGraphs(t *testing.T) {
	countComponents := func(g *graph, isRemoved func(edge) bool) int {
		components, _ := findComponents(newGraph(g.peers, slices.DeleteFunc(slices.Clone(g.edges), isRemoved)))
		return components.Count
	}
	rapid.Check(t, func(check *rapid.T) {
		peerCount := rapid.IntRange(0, 12).Draw(check, "peerCount")
		linkCount := rapid.IntRange(0, peerCount*(peerCount-1)/2).Draw(check, "linkCount")
		source := snapshottest.NewRandom(peerCount, linkCount, rapid.Uint64().Draw(check, "seed"))
		report := mustAnalyze(t, source, finding.Options{})
		_, err := json.Marshal(report)
		require.NoError(check, err, "a value is NaN or infinite")

		g, err := buildGraph(source.Peers, source)
		require.NoError(check, err)
		for _, link := range g.edges {
			expected := countComponents(g, func(other edge) bool { return other == link }) > report.Map.Components.Count
			require.Equal(check, expected, slices.Contains(report.Map.Bridges, [2]string{g.peers[link.a].ID, g.peers[link.b].ID}))
		}
		for peer := range g.getPeerCount() {
			expected := countComponents(g, func(link edge) bool { return link.a == peer || link.b == peer }) > report.Map.Components.Count+1
			require.Equal(check, expected, slices.Contains(report.Map.ArticulationPoints, g.peers[peer].ID))
		}

		random, err := rewireGraph(t.Context(), g, 1, 0)
		require.NoError(check, err)
		for peer := range g.getPeerCount() {
			neighbors := slices.Compact(slices.Sorted(slices.Values(random.getNeighbors(peer))))
			require.Len(check, neighbors, g.getDegree(peer))
			require.NotContains(check, neighbors, peer)
		}
	})
}

func TestInvalidInputIsRejected(t *testing.T) {
	source := snapshottest.NewRandom(10, 20, 1)
	for _, options := range []finding.Options{{SourceCount: -1}, {WorkerCount: -1}, {TrialCount: -1}, {TrialCount: maxTrialCount + 1}, {RandomGraphCount: 1}, {RandomGraphCount: maxRandomGraphCount + 1}} {
		_, err := NewAnalyzer(query.NewIndex(source), options)
		require.ErrorIs(t, err, ErrInvalidOptions)
	}
	source.Links[3].B = "missing"
	_, err := NewAnalyzer(query.NewIndex(source), finding.Options{})
	require.ErrorContains(t, err, `"missing"`)
}

func TestCancellationReturnsNoReport(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	report, err := newTestAnalyzer(t, snapshottest.NewRandom(10, 20, 1), finding.Options{}).ComputeReport(ctx)
	require.ErrorIs(t, err, context.Canceled)
	require.Nil(t, report)
}

func BenchmarkFullSize(b *testing.B) {
	source := snapshottest.NewRandom(snapshottest.FullPeerCount, snapshottest.FullLinkCount, 1)
	for _, workerCount := range []int{1, 8} {
		b.Run(fmt.Sprint("workers=", workerCount), func(b *testing.B) {
			for b.Loop() {
				mustAnalyze(b, source, finding.Options{WorkerCount: workerCount})
			}
		})
	}
}

// One long delay puts all other arrivals into one bucket.
func TestBroadcastIsIndependentOfBucketWidth(t *testing.T) {
	source := snapshottest.NewRandom(300, 1500, 1)
	source.Links[1].Delay = snapshot.Delay{}
	source.Links[0].Delay = snapshot.Delay{Estimate: 1e9, Lower: 1e9, Upper: 1e9}
	actual := mustAnalyze(t, source, finding.Options{}).Map.Broadcast
	source.Links = source.Links[1:]
	assert.Equal(t, mustAnalyze(t, source, finding.Options{}).Map.Broadcast, actual)
}

func TestExtrapolatedBroadcastBoundsAreNearSearchedOnes(t *testing.T) {
	source := snapshottest.NewRandom(4000, 32_000, 1)
	require.Less(t, boundsWorkLimit/len(source.Links), DefaultSourceCount/4)
	actual, err := ComputeBroadcastTimes(source, DefaultSourceCount)
	require.NoError(t, err)
	for index := range source.Links {
		source.Links[index].Delay.Estimate = source.Links[index].Delay.Upper
	}
	expected, err := ComputeBroadcastTimes(source, DefaultSourceCount)
	require.NoError(t, err)
	for row := range expected {
		assert.InEpsilon(t, expected[row].MeanMilliseconds, actual[row].MeanUpperMilliseconds, 0.005)
	}
}

func TestEverySignOfMissingLinksGivesBounds(t *testing.T) {
	getBound := func(modify func(*snapshot.Snapshot)) finding.Bound {
		source := snapshottest.NewRandom(5, 5, 1)
		modify(source)
		return newTestAnalyzer(t, source, finding.Options{}).GetBasis().Bounds["component_count"]
	}
	for name, modify := range map[string]func(*snapshot.Snapshot){
		"hidden peer":    func(s *snapshot.Snapshot) { s.Coverage.EstimatedHiddenRelays = 0.4 },
		"skipped entry":  func(s *snapshot.Snapshot) { s.Coverage.SkippedEntryCount = 1 },
		"opt-out":        func(s *snapshot.Snapshot) { s.Coverage.OptOutCount = 1 },
		"receipts":       func(s *snapshot.Snapshot) { s.Settings.Receipts = true },
		"uncertain link": func(s *snapshot.Snapshot) { snapshottest.WithholdLinks(s, 1) },
		"unknown entry": func(s *snapshot.Snapshot) {
			s.Peers = append(s.Peers, snapshot.Peer{ID: "x", Status: snapshot.StatusUnknown})
		},
	} {
		assert.Equal(t, finding.BoundAtMost, getBound(modify), name)
	}
	assert.Equal(t, finding.BoundAtMost, getBound(func(*snapshot.Snapshot) {}), "an undetected hidden peer leaves no sign")
	assert.Equal(t, finding.BoundMapOnly, getBound(func(s *snapshot.Snapshot) { s.Quality.Weakens = []snapshot.ResultKind{snapshot.ResultLinks} }))
}

func TestUndecidedPairMayConnectPeer(t *testing.T) {
	source := snapshottest.New(strings.Split("abcdefh", ""), parsePairs("ab bc ah hd de hf")...)
	source.UndecidedPairs = parsePairs("ce")
	removeHub := func() [][]string {
		result, err := newTestAnalyzer(t, source, finding.Options{}).ComputeWhatIf(t.Context(), finding.Selection{Peers: []string{"h"}})
		require.NoError(t, err)
		return [][]string{result.DisconnectedPeers, result.PossiblyDisconnectedPeers}
	}
	source.Peers[6].UndecidedByDefault = true
	assert.Equal(t, [][]string{{"f"}, {"d", "e"}}, removeHub())
	source.Peers[1].UndecidedByDefault = true
	assert.Equal(t, [][]string{{}, {"d", "e", "f"}}, removeHub())
}

func TestQuantityHasOneValueInAllFindings(t *testing.T) {
	source := snapshottest.NewRandom(2*DefaultSourceCount, 1500, 1)
	source.Peers[3].Region, source.Peers[6].Region = "Europe", " EUROPE\u00a0"
	analyzer, report := newTestAnalyzer(t, source, finding.Options{}), mustAnalyze(t, source, finding.Options{})
	whatIf, err := analyzer.ComputeWhatIf(t.Context(), finding.Selection{Attributes: []string{"Region = Europe"}})
	require.NoError(t, err)
	ranking, err := analyzer.RankValues(t.Context(), "REGION")
	require.NoError(t, err)
	trend, err := ComputeTrend(t.Context(), []*query.Index{analyzer.index}, loadTestIndex, finding.Options{})
	require.NoError(t, err)

	for _, actual := range [][]finding.Broadcast{whatIf.Before.Broadcast, ranking.Before.Broadcast, trend.Points[0].Broadcast} {
		assert.Equal(t, report.Map.Broadcast, actual)
	}
	assertApproximatelyEqual(t, report.Map.ListScalars(), trend.Points[0].Metrics)
	assert.Len(t, report.Map.Removal.Regions, 3)
	require.Len(t, ranking.Values, 3)
	europe := ranking.Values[slices.IndexFunc(ranking.Values, func(damage finding.Damage) bool { return damage.Value == "europe" })]
	assert.Equal(t, whatIf.After.Broadcast, europe.Broadcast)
}

func TestArrivalsAreIndependentOfHorizon(t *testing.T) {
	g := newTestAnalyzer(t, snapshottest.NewRandom(300, 600, 1), finding.Options{}).graph
	for source := range g.getPeerCount() {
		expected, actual := newFloodSearch(g), newFloodSearch(g)
		actual.bulkDuration = 3 * float64(source)
		expected.computeArrivals(source, delayEstimate)
		actual.computeArrivals(source, delayEstimate)
		require.Equal(t, expected.times, actual.times)
		require.Equal(t, expected.selectTime(90), actual.selectTime(90))
	}
}
