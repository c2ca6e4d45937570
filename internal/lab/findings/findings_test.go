package findings

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

const (
	tolerance = 0.01
	// linkToleranceMs applies to the time to reach the last peer. That time includes
	// the error of one link's delay, which averaging over sources does not reduce.
	linkToleranceMs = 6
)

// smallScenario has no churn: at this size, one link that closes during the sweep
// can change a count such as the maximum degree by more than the tolerance.
const smallScenario = `
network: {peers: 600, links: 3600, topology: {model: %s, max_degree: 60}, churn: {links_per_hour: 0}}
mapper: {probers: 8}`

var (
	runDirectory   = flag.String("run-directory", "", "output directory of gossiplab run or simulate, for TestFindingsOfRun")
	firstSeed      = flag.Int("first-seed", 1, "seed of the first network of the tests of interval coverage")
	networkCount   = flag.Int("network-count", 100, "number of networks in the tests of interval coverage")
	topologyModels = []string{"random", "power_law", "regional", "small_world"}
)

func drawChoice[Value any](random *rand.Rand, choices ...Value) Value {
	return choices[random.IntN(len(choices))]
}

func simulateSweeps(t *testing.T, scenarioText string, options simulator.Options) (snapshots []*snapshot.Snapshot, _ *truth.Truth) {
	config, err := scenario.Parse([]byte(scenarioText), "", "mapper.reused_channels=false")
	require.NoError(t, err)
	result, err := simulator.Run(t.Context(), config, options)
	require.NoError(t, err)
	for _, sweep := range result.Sweeps {
		require.NotNil(t, sweep.Snapshot, sweep.Reason)
		snapshots = append(snapshots, sweep.Snapshot)
	}
	return snapshots, result.Truth
}

func analyzeSnapshot(t *testing.T, source *snapshot.Snapshot) (*analysis.Analyzer, finding.Metrics) {
	analyzer, err := analysis.NewAnalyzer(query.NewIndex(source), finding.Options{RandomGraphCount: 2})
	require.NoError(t, err)
	report, err := analyzer.ComputeReport(t.Context())
	require.NoError(t, err)
	return analyzer, report.Map
}

func TestFindingsOfSimulatedSweep(t *testing.T) {
	for _, model := range []string{"random", "power_law", "small_world"} {
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			snapshots, history := simulateSweeps(t, fmt.Sprintf(smallScenario, model), simulator.Options{})
			compareFindings(t, snapshots[0], history)
			checkBounds(t, snapshots[0], history)
		})
	}
}

func TestFindingsOfRun(t *testing.T) {
	if *runDirectory == "" {
		t.Skip("-run-directory is not set")
	}
	document, err := os.ReadFile(filepath.Join(*runDirectory, "snapshots", "1.json"))
	require.NoError(t, err)
	mapped, err := snapshot.Decode(document)
	require.NoError(t, err)
	history, err := truth.ReadFile(filepath.Join(*runDirectory, "truth.jsonl"))
	require.NoError(t, err)
	compareFindings(t, mapped, history)
}

func compareFindings(t *testing.T, mapped *snapshot.Snapshot, history *truth.Truth) {
	_, expected := analyzeSnapshot(t, buildTrueSnapshot(history, mapped.Window.Instant))
	_, actual := analyzeSnapshot(t, mapped)
	expectedFindings, actualFindings := listFindings(expected), listFindings(actual)
	for _, name := range slices.Sorted(maps.Keys(expectedFindings)) {
		trueValue, mappedValue := expectedFindings[name], actualFindings[name]
		t.Logf("%-32s truth %-12.6g map %.6g", name, trueValue, mappedValue)
		delta := tolerance * math.Abs(trueValue)
		if name == "broadcast to 100%" {
			delta = max(delta, linkToleranceMs)
		}
		assert.InDelta(t, trueValue, mappedValue, delta, name)
	}
	for index, interval := range actual.Broadcast {
		trueValue := expected.Broadcast[index].MeanMilliseconds
		assert.IsNonDecreasing(t, []float64{interval.MeanLowerMilliseconds, trueValue, interval.MeanUpperMilliseconds}, interval.ReachedPercent)
	}
	// These values can be near 0, so their tolerance is absolute.
	t.Logf("%-32s truth %-12.6g map %.6g", "assortativity", *expected.Assortativity, *actual.Assortativity)
	assert.InDelta(t, *expected.Assortativity, *actual.Assortativity, tolerance)
	assert.InDeltaSlice(t, expected.Removal.Random.LargestComponent, actual.Removal.Random.LargestComponent, tolerance)
}

// buildTrueSnapshot returns the network at instant.
func buildTrueSnapshot(history *truth.Truth, instant snapshot.Time) *snapshot.Snapshot {
	result := snapshot.Snapshot{Window: snapshot.Window{Instant: instant}}
	for _, peer := range history.Peers {
		if isPresent(&peer, instant.Time()) {
			result.Peers = append(result.Peers, snapshot.Peer{ID: peer.ID, Region: peer.Region, Status: snapshot.StatusMeasured})
		}
	}
	for _, link := range history.Links {
		if link.IsAliveThroughout(instant.Time(), instant.Time()) {
			result.Links = append(result.Links, snapshot.Link{A: link.A, B: link.B, Delay: snapshot.Delay{Estimate: link.DelayMs}})
		}
	}
	return &result
}

func listFindings(metrics finding.Metrics) map[string]float64 {
	findings := metrics.ListScalars()
	delete(findings, "assortativity")
	findings["max_core_size"], findings["max_betweenness"] = float64(metrics.Cores.MaxCoreSize), metrics.Betweenness.Max
	findings["diameter"], findings["mean_hop_count"] = float64(metrics.Distances.Diameter), metrics.Distances.MeanHopCount
	findings["modularity"] = metrics.Communities.Modularity
	for _, broadcast := range metrics.Broadcast {
		findings[fmt.Sprintf("broadcast to %d%%", broadcast.ReachedPercent)] = broadcast.MeanMilliseconds
	}
	return findings
}

func isPresent(peer *truth.Peer, at time.Time) bool {
	return !peer.Joined.After(at) && (peer.Left.IsZero() || peer.Left.After(at))
}
