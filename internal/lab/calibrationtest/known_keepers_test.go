package calibrationtest

import (
	"slices"
	"testing"
	"time"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
)

// The keeper gets the control channels and misses every fill. It then regains both neighbors, with the same delays.
func TestKnownBugKeeperThatIsDisconnectedDuringTheFillsIsPublishedAsALink(t *testing.T) {
	var cluster *simulator.Cluster
	hasDisconnected := false
	sweep := mapRing(t, "0s", simulator.Options{
		HandleCluster: func(started *simulator.Cluster) { cluster = started },
		HandleEvent: func(event measurement.Event, _ *simulator.Sweep) {
			if hasDisconnected || event.Result == nil || !event.Result.Batch.IsControl {
				return
			}
			hasDisconnected = true
			network := cluster.GetNetwork()
			actual := network.BuildTruth()
			keeper := actual.Peers[slices.IndexFunc(actual.Peers, func(peer truth.Peer) bool { return peer.Kind == truth.KindUnreachable })]
			for index, link := range actual.Links {
				if link.A == keeper.ID || link.B == keeper.ID {
					network.InterruptLink(index, 10*time.Minute)
				}
			}
		},
	}, defaultReuse)
	count := sweep.Score.NeverLinkedCount
	knownbug.RequireSymptom(t, "map-29", count == 1, "%d published pairs were never linked, and the grade is %s", count, sweep.Snapshot.Quality.Grade)
}

// A keeper has no link during the fills, and gains new neighbors later.
func TestKnownBugKeeperThatGainsNeighborsAfterTheFillsIsPublishedAsALink(t *testing.T) {
	t.Parallel()
	count := mapKeepersWithLinkChurn(t, "seed=4063").Score.NeverLinkedCount
	knownbug.RequireSymptom(t, "map-32", count == 1, "%d published pairs were never linked", count)
}

func TestKnownBugLinksNewerThanTheFillsStayUndecided(t *testing.T) {
	sweep := runSmallNetwork(t, simulator.Options{}, defaultReuse, "network.peers=100", "network.links=400",
		"network.unreachable_fraction=0", "network.churn.links_per_hour=0.2").Sweeps[0]
	requireMapConditions(t, sweep)
	recall := sweep.Score.Recall.AtInstant
	knownbug.RequireSymptom(t, "map-26", recall.GetFraction() < 0.98, "the map has %s of the instant's links", recall)
}
