package inferredtest

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

const (
	network = `{seed: 5201, mapper: {probers: 6}, network: {peers: 160, links: 800, unreachable_fraction: 0.1, churn: {links_per_hour: 0, peers_per_hour: 0},
		delay: {slow_link_fraction: 0}}}`
	shortWait = "network.ignore_duration=60s"
)

func simulateSweep(t *testing.T, options simulator.Options, overrides ...string) *simulator.Sweep {
	t.Helper()
	config, err := scenario.Parse([]byte(network), "", overrides...)
	require.NoError(t, err)
	result, err := simulator.Run(t.Context(), config, options)
	require.NoError(t, err)
	sweep := result.Sweeps[0]
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	require.Empty(t, sweep.Score.ListBrokenPromises())
	require.Equal(t, snapshot.GradeGood, sweep.Snapshot.Quality.Grade, sweep.Snapshot.Quality.Reasons)
	return sweep
}

var (
	defaultSweep     *simulator.Sweep
	defaultSweepOnce sync.Once
)

// getDefaultSweep returns a sweep that the tests share, and must not modify.
func getDefaultSweep(t *testing.T) *simulator.Sweep {
	t.Helper()
	defaultSweepOnce.Do(func() { defaultSweep = simulateSweep(t, simulator.Options{}) })
	require.NotNil(t, defaultSweep)
	return defaultSweep
}

func listHiddenBatches(sweep *simulator.Sweep) (batches []*measurement.Batch) {
	for _, event := range sweep.Events {
		if event.Result != nil && event.Result.Batch.MapsHiddenPeers {
			batches = append(batches, event.Result.Batch)
		}
	}
	return batches
}

func requireHiddenPeers(t *testing.T, sweep *simulator.Sweep) {
	t.Helper()
	accuracy, inference := sweep.Score.Hidden, sweep.Snapshot.Coverage.HiddenPeerInference
	t.Logf("%.0f s: %+v %+v", sweep.DurationSeconds, accuracy, inference)
	require.Equal(t, snapshot.InferenceDone, inference.Status)
	assert.Greater(t, accuracy.Recall.GetFraction(), 0.2) // a map of this size withholds many links
	assert.Greater(t, accuracy.Precision.GetFraction(), 0.97)
	assert.Greater(t, accuracy.Delay.Coverage.GetFraction(), 0.95)
	assert.Len(t, listHiddenBatches(sweep), inference.BatchCount)
}

func TestDefaultSweepMapsHiddenPeersOnOpenChannels(t *testing.T) {
	t.Parallel()
	sweep := getDefaultSweep(t)
	requireHiddenPeers(t, sweep)
	assert.Positive(t, sweep.Progress.InferredLinks)
	assert.False(t, slices.ContainsFunc(listHiddenBatches(sweep), func(batch *measurement.Batch) bool { return batch.Members != nil || batch.Channel.Pair != nil }))
}

func TestHiddenPeersSurviveLeaderChanges(t *testing.T) {
	t.Parallel()
	var cluster *simulator.Cluster
	resultCount := 0
	requireHiddenPeers(t, simulateSweep(t, simulator.Options{
		HandleCluster: func(c *simulator.Cluster) { cluster = c },
		HandleEvent: func(event measurement.Event, _ *simulator.Sweep) {
			isHidden := event.Result != nil && event.Result.Batch.MapsHiddenPeers
			if isHidden {
				resultCount++
			}
			if isHidden && resultCount == 60 || event.Instant != nil {
				cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetLeader})
			}
		},
	}))
}

func TestHiddenPeerTimeProlongsTheWait(t *testing.T) {
	t.Parallel()
	sweep := simulateSweep(t, simulator.Options{MapperFlags: []string{"--hidden-peer-time=4m"}}, shortWait)
	requireHiddenPeers(t, sweep)
	assert.Less(t, listHiddenBatches(sweep)[0].ReleasedAt.Add(2*time.Minute), sweep.Snapshot.Window.Instant.Time())
}

func TestMapStatesWhyItHasNoHiddenPeers(t *testing.T) {
	addOptOut := func(listing gossip.Directory) gossip.Directory {
		listing.IsOptedOut = func(id string) bool { return id == "a peer that the directory lacks" }
		return listing
	}
	for name, test := range map[string]struct {
		expected snapshot.InferenceStatus
		flag     string
		override string
	}{
		"opt-out list":  {snapshot.InferenceOptOut, "--hidden-peers=auto", shortWait},
		"turned on":     {snapshot.InferenceDone, "--hidden-peers=on", shortWait},
		"turned off":    {snapshot.InferenceOff, "--hidden-peers=off", shortWait},
		"no relay":      {snapshot.InferenceNoRelay, "--hidden-peers=on", "network.unreachable_fraction=0"},
		"without pairs": {snapshot.InferenceUnsupported, "--hidden-peers=on", "mapper.reused_channels=false"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := simulator.Options{EditDirectory: addOptOut, MapperFlags: []string{test.flag, "--hidden-peer-time=30s"}}
			sweep := simulateSweep(t, options, "network.peers=60", "network.links=240", "network.unreachable_fraction=0.2", shortWait, test.override)
			assert.Equal(t, test.expected, sweep.Snapshot.Coverage.HiddenPeerInference.Status)
			assert.Equal(t, test.expected == snapshot.InferenceDone, len(listHiddenBatches(sweep)) > 0)
		})
	}
}
