package calibrationtest

import (
	"testing"
	"time"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
	"gossipmap/snapshot"
)

func requireFalseLinkInGoodMap(t *testing.T, bugID string, sweep *simulator.Sweep) {
	t.Helper()
	count, grade := sweep.Score.NeverLinkedCount, sweep.Snapshot.Quality.Grade
	knownbug.RequireSymptom(t, bugID, count == 1 && grade == snapshot.GradeGood, "%d published pairs were never linked, and the grade is %s", count, grade)
}

func TestKnownBugKeeperThatRestartsAfterTheFillsIsPublishedAsALink(t *testing.T) {
	var cluster *simulator.Cluster
	requireFalseLinkInGoodMap(t, "map-16", mapRing(t, "0s", simulator.Options{
		MapperFlags:   []string{"--reused-channels"},
		HandleCluster: func(started *simulator.Cluster) { cluster = started },
		HandleEvent: func(event measurement.Event, _ *simulator.Sweep) {
			if event.Alarm != nil {
				cluster.ScheduleAfter(5*time.Minute, cluster.RestartHiddenPeers)
			}
		},
	}))
}
