package audittest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/platform/knownbug"
	"gossipmap/snapshot"
)

// findMapSymptom is findSymptom for the published map of the first sweep.
func findMapSymptom(t *testing.T, document string, options simulator.Options, hasSymptom func(*simulator.Sweep) bool) (*simulator.Sweep, bool) {
	t.Helper()
	result, isFound := findSymptom(t, document, options, func(result *simulator.Result) bool {
		return result.Sweeps[0].Snapshot != nil && hasSymptom(result.Sweeps[0])
	})
	return requirePublished(t, result), isFound
}

func requirePublished(t *testing.T, result *simulator.Result) *simulator.Sweep {
	t.Helper()
	require.NotNil(t, result.Sweeps[0].Snapshot, result.Sweeps[0].Reason)
	return result.Sweeps[0]
}

// A first run finds the instant. The second is the same until the link closes.
func TestKnownBugLinkClosedOnlyAroundTheInstantIsPublished(t *testing.T) {
	t.Parallel()
	const document = `{mapper: {probers: 4}, network: {peers: 40, links: 120, churn: {links_per_hour: 0}}}`
	const closedDuration = time.Second
	var sweep *simulator.Sweep
	isFound := false
	for seed := uint64(0); seed < maxSeedCount && !isFound; seed++ {
		instant := requirePublished(t, simulateSeed(t, document, seed, simulator.Options{})).Snapshot.Window.Instant
		sweep = requirePublished(t, simulateSeed(t, document, seed, simulator.Options{HandleCluster: func(cluster *simulator.Cluster) {
			network := cluster.GetNetwork()
			network.ScheduleAfter(instant.Time().Sub(network.GetWallTime())-closedDuration/2, func() { network.InterruptLink(0, closedDuration) })
		}}))
		isFound = sweep.Score.FalseLinks.Count > sweep.Score.NeverLinkedCount && sweep.Snapshot.Quality.Grade == snapshot.GradeGood
	}
	knownbug.RequireSymptom(t, "map-10", isFound, "the map expects %.2g false links, and has %+v", sweep.Snapshot.Coverage.ExpectedFalseLinks, sweep.Score.FalseLinks)
}

// writeHubGraph returns the path of an edge list in which each leaf has links to two hubs.
func writeHubGraph(t *testing.T, hubCount, leafCount int) string {
	t.Helper()
	var edgeList []byte
	random, path := rand.New(rand.NewPCG(1, 1)), filepath.Join(t.TempDir(), "hubs.txt")
	for leaf := range leafCount {
		for _, hub := range random.Perm(hubCount)[:2] {
			edgeList = fmt.Appendf(edgeList, "hub%d leaf%d\n", hub, leaf)
		}
	}
	require.NoError(t, os.WriteFile(path, edgeList, 0o600))
	return path
}

func TestDelayBoundsCoverLinksOfHubs(t *testing.T) {
	t.Parallel()
	document := fmt.Sprintf(`{mapper: {probers: 6}, network: {topology: {model: file, path: %q}}}`, writeHubGraph(t, 3, 300))
	options := simulator.Options{Machines: virtual.Machines{Count: 2, PacketRate: 8000}}
	for seed := range uint64(6) {
		coverage := requirePublished(t, simulateSeed(t, document, seed, options)).Score.Delay.Coverage
		require.GreaterOrEqual(t, coverage.GetFraction(), 0.95, "seed %d", seed)
	}
}

func TestKnownBugClusteredNetworkWithChurnHasLowRecall(t *testing.T) {
	t.Parallel()
	const document = `{mapper: {probers: 4}, network: {peers: 100, links: 900, topology: {model: small_world}, churn: {links_per_hour: 2}}}`
	sweep, isFound := findMapSymptom(t, document, simulator.Options{}, func(sweep *simulator.Sweep) bool {
		stable := sweep.Score.Recall.Stable
		return stable.GetFraction() < 0.8 && 5*len(sweep.Snapshot.UncertainLinks) > stable.Total
	})
	knownbug.RequireSymptom(t, "map-17", isFound, "the map has %s of the stable links, and withholds %d", sweep.Score.Recall.Stable, len(sweep.Snapshot.UncertainLinks))
}

func TestClusteredNetworkKeepsItsProofsNearTheInstantOnReusedChannels(t *testing.T) {
	t.Parallel()
	config, err := scenario.Parse([]byte(`{seed: 1, mapper: {probers: 6}, network: {peers: 100, links: 900, topology: {model: small_world}, churn: {links_per_hour: 0.3}}}`), "")
	require.NoError(t, err)
	result, err := simulator.Run(t.Context(), config, simulator.Options{})
	require.NoError(t, err)
	sweep := requirePublished(t, result)
	require.True(t, sweep.Snapshot.Settings.ReusedChannels)
	var totalGap time.Duration
	for _, link := range sweep.Snapshot.Links {
		totalGap += link.Evidence[1].ObservedAt.Time().Sub(link.Evidence[0].ObservedAt.Time())
	}
	require.Less(t, totalGap/time.Duration(len(sweep.Snapshot.Links)), 25*time.Second, "mean time between the proofs")
	require.Empty(t, sweep.Snapshot.UncertainLinks)
}

// The last measurement alone bounds the churn of these links only at over three closures of each an hour.
func TestWaitForReusedChannelsBoundsTheChurn(t *testing.T) {
	t.Parallel()
	config, err := scenario.Parse([]byte(`{seed: 1, mapper: {probers: 6}, network: {peers: 8, links: 24, topology: {model: random}, churn: {links_per_hour: 0}}}`), "")
	require.NoError(t, err)
	result, err := simulator.Run(t.Context(), config, simulator.Options{})
	require.NoError(t, err)
	require.Less(t, requirePublished(t, result).Snapshot.Coverage.ExpectedFalseLinks, 0.01)
}
