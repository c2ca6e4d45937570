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
