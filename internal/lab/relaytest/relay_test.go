package relaytest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of the random tests")
	seedCount  = flag.Uint64("seeds", 3, "number of seeds of the random tests")
	logsLeader = flag.Bool("leader-log", false, "print the leader's log")
)

const ignoreDuration = 40 * time.Second

// baseDocument has 24 reachable and 16 hidden peers. No estimate of the risk refuses its maps.
var baseDocument = fmt.Sprintf(`{mapper: {probers: 3, max_link_delay: 1s, max_false_links: 100}, network: {peers: 40, links: 80, unreachable_fraction: 0.4,
	channel_expiry: 20s, ignore_duration: %s, churn: {links_per_hour: 0}, topology: {model: random},
	peer_classes: [{share: 1, unreachable_only: true, channel_expiry: 0s}]}}`, ignoreDuration)

const (
	twoLinksEach = "network.unreachable_outbound_links=2"
	// The small pools overflow between the first fill and the last seed.
	mixedRelays = `network.peer_classes=[{share: 0.35, unreachable_only: true, channel_expiry: 0s},
		{share: 0.13, unreachable_only: true, channel_expiry: 0s, pool_size: 100}, {share: 0.13, unreachable_only: true, channel_expiry: 0s, pool_size: 220},
		{share: 0.13, unreachable_only: true, channel_expiry: 23s}, {share: 0.13, unreachable_only: true, channel_expiry: 65s, ignore_duration: 0s},
		{share: 0.13, unreachable_only: true, channel_expiry: 0s, flood_limit: 20}]`
)

// run is a published sweep with its releases.
type run struct {
	*simulator.Sweep
	*recording
	*graph
}

// runSweep calls the function that newHandler returns for each release.
func runSweep(t *testing.T, seed uint64, newHandler func(*recording) func(*release), overrides ...string) *run {
	t.Helper()
	config, err := scenario.Parse([]byte(baseDocument), "", append(slices.Clone(overrides), fmt.Sprint("seed=", seed))...)
	require.NoError(t, err)
	r := &run{}
	options := simulator.Options{TimeLimit: 30 * time.Minute, HandleCluster: func(cluster *simulator.Cluster) {
		var handleRelease func(*release)
		r.recording = startRecording(cluster.GetNetwork(), func(released *release) { handleRelease(released) })
		handleRelease = newHandler(r.recording)
	}}
	if *logsLeader {
		options.Log = t.Output()
	}
	result, err := simulator.Run(t.Context(), config, options)
	require.NoError(t, err)
	r.Sweep, r.graph = result.Sweeps[0], newGraph(result.Truth)
	require.Equal(t, measurement.OutcomePublished, r.Outcome, r.Reason)
	return r
}

// listSingleRelayLinks returns the published links all of whose paths share a hidden peer.
func (r *run) listSingleRelayLinks() (links []string) {
	for _, link := range slices.Concat(r.Snapshot.Links, r.Snapshot.UncertainLinks) {
		if !r.hasDisjointPaths(link.A, link.B) {
			links = append(links, link.A+"-"+link.B)
		}
	}
	return links
}

func listPairBatches(events []measurement.Event) (batches []*measurement.Batch) {
	for _, event := range events {
		if event.Result != nil && event.Result.Batch.Channel != nil && event.Result.Batch.Channel.Pair != nil {
			batches = append(batches, event.Result.Batch)
		}
	}
	return batches
}

func TestNoSingleRelayBecomesALink(t *testing.T) {
	for name, overrides := range map[string][]string{
		"two links":   {twoLinksEach},
		"mixed rules": {twoLinksEach, mixedRelays},
		"chains":      {"network.links=56", mixedRelays},
		"slow links":  {"network.links=56", "mapper.max_link_delay=3s", "network.delay={slow_link_fraction: 0.2, slow_link_max: 2500ms}"},
		"budget of 8": {twoLinksEach, mixedRelays, "network.flood_limit=8"},
		"budget of 5": {twoLinksEach, mixedRelays, "network.flood_limit=5"},
	} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				r := runSweep(t, seed, func(recorded *recording) func(*release) {
					return (&adversary{recorded, rand.New(rand.NewPCG(seed, 0))}).handleRelease
				}, overrides...)
				t.Logf("%.0f s, %d false links, %.3f expected, recall %s", r.DurationSeconds, r.Score.FalseLinks.Count, r.Score.ExpectedFalseLinks, r.Score.Recall.Stable)
				require.Empty(t, r.listSingleRelayLinks())
				require.Zero(t, r.Score.FalseAbsences.Count)
				require.NotContains(t, fmt.Sprint(r.Snapshot.Quality.Reasons), "verification rejected")
				require.Greater(t, r.Score.Recall.Stable.GetFraction(), 0.9)
				for _, batch := range listPairBatches(r.Events) {
					require.NoError(t, r.checkPair(batch.Channel.Pair, ignoreDuration), "batch %d", batch.ID)
				}
			})
		}
	}
}
