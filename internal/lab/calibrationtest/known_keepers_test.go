package calibrationtest

import (
	"testing"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/platform/knownbug"
)

// The keeper is connected only from the second seeds of each round until the next round has its first control channel.
func TestKnownBugKeeperThatMissesTheFillsOfBothRoundsIsPublishedAsALink(t *testing.T) {
	sweep := mapRing(t, "0s", disconnectKeeper(isAlarm, isControlResult), defaultReuse)
	count := sweep.Score.NeverLinkedCount
	knownbug.RequireSymptom(t, "map-29", count == 1, "%d published pairs were never linked, and the grade is %s", count, sweep.Snapshot.Quality.Grade)
}

func TestKnownBugLinksNewerThanTheFillsStayUndecided(t *testing.T) {
	sweep := runSmallNetwork(t, simulator.Options{}, defaultReuse, "network.peers=100", "network.links=400",
		"network.unreachable_fraction=0", "network.churn.links_per_hour=0.2").Sweeps[0]
	requireMapConditions(t, sweep)
	recall := sweep.Score.Recall.AtInstant
	knownbug.RequireSymptom(t, "map-26", recall.GetFraction() < 0.98, "the map has %s of the instant's links", recall)
}
