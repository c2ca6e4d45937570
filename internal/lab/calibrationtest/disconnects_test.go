package calibrationtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
)

type trigger = func(measurement.Event) bool

func isStage(stage measurement.Stage) trigger {
	return func(event measurement.Event) bool { return event.Stage != nil && event.Stage.Stage == stage }
}

func isControlResult(event measurement.Event) bool {
	if event.Result == nil {
		return false
	}
	use, _ := event.Result.Batch.GetPairUse()
	return use.IsControl
}

// callAtEvent returns options that call action at the first event that satisfies isTrigger.
func callAtEvent(action func(*simulator.Cluster), isTrigger trigger) simulator.Options {
	var cluster *simulator.Cluster
	hasCalled := false
	return simulator.Options{
		HandleCluster: func(started *simulator.Cluster) { cluster = started },
		HandleEvent: func(event measurement.Event, _ *simulator.Sweep) {
			if !hasCalled && isTrigger(event) {
				hasCalled = true
				action(cluster)
			}
		},
	}
}

// disconnectKeeper closes the links of a hidden peer for duration. It keeps its pool, and regains its neighbors with the same delays.
func disconnectKeeper(cluster *simulator.Cluster, duration time.Duration) {
	network := cluster.GetNetwork()
	actual := network.BuildTruth()
	keeper := actual.Peers[slices.IndexFunc(actual.Peers, func(peer truth.Peer) bool { return peer.Kind == truth.KindUnreachable })]
	for index, link := range actual.Links {
		if link.Down.IsZero() && (link.A == keeper.ID || link.B == keeper.ID) {
			network.InterruptLink(index, duration)
		}
	}
}

func TestKeeperThatIsDisconnectedDuringTheFillsIsNoLink(t *testing.T) {
	for name, outage := range map[string]struct{ delay, duration time.Duration }{
		"all fills": {0, 10 * time.Minute}, "all fills, but no later probe": {0, 40 * time.Second}, "the first fills": {0, 2 * time.Second}, "the later fills": {2 * time.Second, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			sweep := runRingWithKeeper(t, "0s", callAtEvent(func(cluster *simulator.Cluster) {
				cluster.ScheduleAfter(outage.delay, func() { disconnectKeeper(cluster, outage.duration) })
			}, isStage(measurement.StageFill)))
			require.Len(t, slices.DeleteFunc(slices.Clone(sweep.Events), func(event measurement.Event) bool { return !isStage(measurement.StageFill)(event) }), 1)
		})
	}
}

// A keeper has no link during the fills, and then gains both neighbors of another keeper. The two paths differ by 10 ms.
func TestKnownBugTwoKeepersOnOnePairArePublishedAsALink(t *testing.T) {
	t.Parallel()
	sweep := mapKeepersWithLinkChurn(t, "seed=4063")
	require.Positive(t, sweep.Snapshot.Coverage.ExpectedFalseLinks)
	knownbug.RequireSymptom(t, "map-36", sweep.Score.FalseLinks.Count > 0, "the map has %d false links", sweep.Score.FalseLinks.Count)
}

// No peer joins or leaves, so no event follows the screening until the refresh.
func TestRefreshFindsNewLinksAfterAWaitWithoutEvents(t *testing.T) {
	t.Parallel()
	require.Greater(t, mapKeepersWithLinkChurn(t, "seed=4073").Score.Recall.Instant.GetFraction(), 0.8)
}

// Peers are offline at the instant, and regain their links with the same delays.
func TestPeersThatAreOfflineAtTheInstantLeaveNoFalseLink(t *testing.T) {
	sweep := runSmallNetwork(t, simulator.Options{}, "seed=79", "network.peers=100", "network.links=400", "network.churn={outages_per_hour: 6, outage_mean: 20s}").Sweeps[0]
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	require.Zero(t, sweep.Score.FalseLinks.Count)
	require.Greater(t, sweep.Score.Recall.Instant.GetFraction(), 0.8)
}
