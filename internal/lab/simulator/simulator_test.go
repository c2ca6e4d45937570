package simulator

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/internal/verify"
	"gossipmap/scenarios"
	"gossipmap/snapshot"
)

func parseScenario(t *testing.T, overrides ...string) *scenario.Scenario {
	t.Helper()
	config, err := scenario.Parse([]byte("{name: test, network: {peers: 200, links: 800}, mapper: {probers: 6, reused_channels: false}}"), "", overrides...)
	require.NoError(t, err)
	return config
}

func runScenario(t *testing.T, options Options, overrides ...string) *Result {
	t.Helper()
	result, err := Run(t.Context(), parseScenario(t, overrides...), options)
	require.NoError(t, err)
	require.Empty(t, result.ListBrokenPromises())
	return result
}

func requirePassingMap(t *testing.T, sweep *Sweep) {
	t.Helper()
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	require.Empty(t, sweep.Score.ListFailures(), sweep.Snapshot.Quality.Reasons)
}

func TestSweepsPassAllConditionsAndVerify(t *testing.T) {
	t.Parallel()
	for _, override := range []string{
		"network.topology.model=random", "network.topology.model=power_law",
		"network.topology.model=regional", "network.topology.model=small_world",
		"network.flood_limit=3", "network.flood_limit=4", "network.flood_limit=7", "network.flood_limit=20", "network.flood_limit=40",
		"network.replace_bump_percent=1", "network.replace_bump_percent=100",
		"network.delay={jitter: 10ms, slow_link_fraction: 0.1, slow_link_max: 2s}",
		"network.links=150", "network.links=0", "network={peers: 20, links: 190}",
		"network.silent_fraction=0.05", "network.churn.peers_per_hour=1", "mapper.probers=2",
		"network.unreachable_fraction=0.005", "network.unreachable_fraction=0.5", "mapper.exclusive_channels=false",
	} {
		t.Run(override, func(t *testing.T) {
			t.Parallel()
			var events []measurement.Event
			options := Options{HandleEvent: func(event measurement.Event, _ *Sweep) { events = append(events, event) }}
			sweep := runScenario(t, options, override).Sweeps[0]
			requirePassingMap(t, sweep)
			require.NoError(t, verify.CheckSnapshot(sweep.Snapshot, func(yield func(measurement.Event, error) bool) {
				for _, event := range events {
					if !yield(event, nil) {
						return
					}
				}
			}))
		})
	}
}

// Two peers yield so few timing samples that the delay bounds must be wide.
func TestSmallestNetworkIsMapped(t *testing.T) {
	t.Parallel()
	sweep := runScenario(t, Options{}, "network={peers: 2, links: 1}").Sweeps[0]
	require.NotNil(t, sweep.Score, sweep.Reason)
	assert.Equal(t, score.Ratio{Count: 1, Total: 1}, sweep.Score.Delay.Coverage)
}

func TestHiddenRelaysAreReportedWithoutFalseLinks(t *testing.T) {
	t.Parallel()
	sweep := runScenario(t, Options{}, "network.unreachable_fraction=0.1", "network.links=1600").Sweeps[0]
	requirePassingMap(t, sweep)
	assert.Positive(t, sweep.Snapshot.Coverage.EstimatedHiddenRelays)
}

// With one layer in a batch, a layer that decides nothing stops the sweep if it is repeated.
func TestClusteredNetworkWithChurnHasNoFalseLink(t *testing.T) {
	for _, seed := range []string{"88106", "88403"} {
		t.Run(seed, func(t *testing.T) {
			t.Parallel()
			config, err := scenarios.Load("triangles", "seed="+seed, "mapper.reused_channels=false")
			require.NoError(t, err)
			result, err := Run(t.Context(), config, Options{})
			require.NoError(t, err)
			requirePassingMap(t, result.Sweeps[0])
		})
	}
}

func TestLowestBudgetFindsAllLinks(t *testing.T) {
	t.Parallel()
	for _, seed := range []string{"9", "19", "84"} {
		sweep := runScenario(t, Options{}, "seed="+seed, "mapper.probers=8",
			"network={peers: 32, links: 44, flood_limit: 3, replace_bump_percent: 5, topology: {max_degree: 9}}").Sweeps[0]
		require.NotNil(t, sweep.Score, sweep.Reason)
		assert.Equal(t, sweep.Score.Recall.Stable.Total, sweep.Score.Recall.Stable.Count, "seed %s", seed)
	}
}

// With exclusive channels, a small sweep fills its wait with further layers.
func TestWarmStartNeedsFewerLayersThanColdStart(t *testing.T) {
	t.Parallel()
	warm := runScenario(t, Options{Gap: 5 * time.Minute}, "mapper.sweeps=2", "mapper.exclusive_channels=false").Sweeps
	cold := runScenario(t, Options{ColdStart: true}, "mapper.sweeps=2", "mapper.exclusive_channels=false").Sweeps
	requirePassingMap(t, warm[1])
	requirePassingMap(t, cold[1])
	assert.Less(t, warm[1].LayerCount, cold[1].LayerCount)
	assert.EqualValues(t, 2, warm[1].SnapshotNumber)
	assert.Greater(t, warm[1].Snapshot.Window.Start.Time().Sub(warm[0].Snapshot.Window.End.Time()), 5*time.Minute)
}

func TestEqualSeedsGiveEqualResults(t *testing.T) {
	t.Parallel()
	const churn = "network.churn.peers_per_hour=1"
	first := runScenario(t, Options{}, churn)
	assert.True(t, assert.ObjectsAreEqual(first, runScenario(t, Options{}, churn)))
	assert.False(t, assert.ObjectsAreEqual(first.Sweeps, runScenario(t, Options{}, churn, "seed=2").Sweeps))
}

func TestLimitsEndSweep(t *testing.T) {
	t.Parallel()
	result := runScenario(t, Options{TimeLimit: 18 * time.Second}, "mapper.max_link_delay=1s")
	assert.Equal(t, measurement.OutcomeCancelled, result.Sweeps[0].Outcome)
	var summary strings.Builder
	require.NoError(t, result.WriteSummary(&summary))
	assert.Contains(t, summary.String(), "Extrapolated")
	assert.Equal(t, measurement.OutcomeRefused, runScenario(t, Options{MaxWindow: 12 * time.Second}).Sweeps[0].Outcome)
	assert.Contains(t, runScenario(t, Options{}, "network.unreachable_fraction=1").Sweeps[0].Reason, "lists 0 peers")

	first := &Sweep{DurationSeconds: 5, Progress: measurement.Progress{UndecidedPairs: 1000}}
	last := &Sweep{DurationSeconds: 15, Progress: measurement.Progress{UndecidedPairs: 900}}
	assert.InDelta(t, 105, extrapolateDuration(first, last), 1e-9)
	assert.Zero(t, extrapolateDuration(first, first))
}

func TestRunRejectsUnusableInput(t *testing.T) {
	t.Parallel()
	for override, expected := range map[string]string{
		"network.flood_limit=2": "flood_limit is 2", "mapper.probers=1": "probers is 1", "mapper.planner=missing": `"missing"`,
	} {
		_, err := Run(t.Context(), parseScenario(t, override), Options{})
		assert.ErrorContains(t, err, expected)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, parseScenario(t), Options{})
	assert.ErrorIs(t, err, context.Canceled)
}

func TestOutputFilesReproduceScore(t *testing.T) {
	t.Parallel()
	result, outputDirectory := runScenario(t, Options{}), t.TempDir()
	require.NoError(t, result.WriteFiles(outputDirectory))
	document, err := os.ReadFile(filepath.Join(outputDirectory, "snapshots", "1.json"))
	require.NoError(t, err)
	published, err := snapshot.Decode(document)
	require.NoError(t, err)
	history, err := truth.ReadFile(filepath.Join(outputDirectory, "truth.jsonl"))
	require.NoError(t, err)
	report := score.Evaluate(published, history, score.Options{})
	assert.Empty(t, report.ListFailures())
	assert.Equal(t, result.Sweeps[0].Score.Recall, report.Recall)
	document, err = os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	require.NoError(t, err)
	assert.Contains(t, string(document), `"simulated": true`)
}
