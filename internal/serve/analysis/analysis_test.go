package analysis

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func readFixture[T any](t *testing.T, name string) *T {
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	value := new(T)
	require.NoError(t, json.Unmarshal(content, value))
	return value
}

func mustAnalyze(t testing.TB, source *snapshot.Snapshot, options Options) *Report {
	report, err := Analyze(t.Context(), source, options)
	require.NoError(t, err)
	return report
}

// testdata/reference.py wrote both fixtures, the second with --source-count 50.
func TestMetricsEqualNetworkX(t *testing.T) {
	report := mustAnalyze(t, readFixture[snapshot.Snapshot](t, "snapshot.json"), Options{SourceCount: 50})
	expected := readFixture[Metrics](t, "networkx.json")
	require.NotEmpty(t, expected.Bridges)
	assert.Empty(t, cmp.Diff(*expected, report.Map, cmpopts.EquateApprox(1e-9, 0)))
}

func TestUnmeasuredPeersAreNotIsolated(t *testing.T) {
	source := snapshottest.New([]string{"a", "linked partial", "partial", "unknown", "isolated"}, [2]string{"a", "linked partial"})
	source.Peers[1].Status, source.Peers[2].Status, source.Peers[3].Status = snapshot.StatusPartial, snapshot.StatusPartial, snapshot.StatusUnknown
	report := mustAnalyze(t, source, Options{})
	assert.Equal(t, Components{Count: 2, LargestSize: 2, IsolatedPeerCount: 1}, report.Map.Components)
	assert.Equal(t, []int{3, 2, 1}, []int{report.PeerCount, report.ExcludedPeerCount, report.PartialPeerCount})
}

func TestReportIsIndependentOfInputOrderAndWorkerCount(t *testing.T) {
	source := snapshottest.NewRandom(400, 900, 1)
	expected := mustAnalyze(t, source, Options{WorkerCount: 1})
	slices.Reverse(source.Peers)
	slices.Reverse(source.Links)
	source.Links[0].A, source.Links[0].B = source.Links[0].B, source.Links[0].A
	actual := mustAnalyze(t, source, Options{WorkerCount: 5})
	assert.Equal(t, expected.Map, actual.Map)
	assert.Equal(t, expected.Random, actual.Random)
	assert.NotEqual(t, expected.Random, mustAnalyze(t, source, Options{Seed: 2}).Random)
}

func TestRandomGraphHasNoLocalStructure(t *testing.T) {
	ring := snapshottest.NewRandom(500, 0, 1)
	for index, peer := range ring.Peers {
		for distance := 1; distance <= 3; distance++ {
			ring.Links = append(ring.Links, snapshot.Link{A: peer.ID, B: ring.Peers[(index+distance)%500].ID})
		}
	}
	report := mustAnalyze(t, ring, Options{})
	assert.InDelta(t, 0.6, report.Map.Clustering.Average, 1e-9)
	assert.Less(t, report.Random.Clustering.Average, 0.02)
	assert.Nil(t, report.Map.Assortativity, "all degrees are equal")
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
		report := mustAnalyze(t, source, Options{})
		_, err := json.Marshal(report)
		require.NoError(check, err, "a value is NaN or infinite")

		g, err := buildGraph(source)
		require.NoError(check, err)
		for _, link := range g.edges {
			expected := countComponents(g, func(other edge) bool { return other == link }) > report.Map.Components.Count
			require.Equal(check, expected, slices.Contains(report.Map.Bridges, [2]string{g.peers[link.a].ID, g.peers[link.b].ID}))
		}
		for peer := range g.getPeerCount() {
			expected := countComponents(g, func(link edge) bool { return link.a == peer || link.b == peer }) > report.Map.Components.Count+1
			require.Equal(check, expected, slices.Contains(report.Map.ArticulationPoints, g.peers[peer].ID))
		}

		random, err := rewireGraph(t.Context(), g, 1)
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
	for _, options := range []Options{{SourceCount: -1}, {WorkerCount: -1}, {TrialCount: -1}, {TrialCount: maxTrialCount + 1}} {
		_, err := Analyze(t.Context(), source, options)
		require.ErrorIs(t, err, ErrInvalidOptions)
	}
	source.Links[3].B = "missing"
	_, err := Analyze(t.Context(), source, Options{})
	require.ErrorContains(t, err, `"missing"`)
}

func TestCancellationReturnsNoReport(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	report, err := Analyze(ctx, snapshottest.NewRandom(10, 20, 1), Options{})
	require.ErrorIs(t, err, context.Canceled)
	require.Nil(t, report)
}

func BenchmarkFullSize(b *testing.B) {
	source := snapshottest.NewRandom(snapshottest.FullPeerCount, snapshottest.FullLinkCount, 1)
	for _, workerCount := range []int{1, 8} {
		b.Run(fmt.Sprint("workers=", workerCount), func(b *testing.B) {
			for b.Loop() {
				mustAnalyze(b, source, Options{WorkerCount: workerCount})
			}
		})
	}
}
