package calibrationtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestKnownBugLinksNewerThanTheFillsStayUndecided(t *testing.T) {
	sweep := runSmallNetwork(t, simulator.Options{}, defaultReuse, "network.peers=100", "network.links=400",
		"network.unreachable_fraction=0", "network.churn.links_per_hour=0.2").Sweeps[0]
	requireMapConditions(t, sweep)
	recall := sweep.Score.Recall.AtInstant
	knownbug.RequireSymptom(t, "map-26", recall.GetFraction() < 0.98, "the map has %s of the instant's links", recall)
}

// The network has no keeper.
func TestKnownBugPeerChurnWithholdsStableLinks(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, defaultReuse, "seed=8157", "network={peers: 94, links: 131, unreachable_fraction: 0.2, "+
		"topology: {model: power_law, max_degree: 30}, delay: {jitter: 50ms}, churn: {links_per_hour: 0.05, peers_per_hour: 0.5, delisted_per_hour: 0.5}}")
	result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: time.Hour})
	require.NoError(t, err)
	sweep := result.Sweeps[0]
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	require.Empty(t, sweep.Score.ListBrokenPromises())
	stable, withheldCount := sweep.Score.Recall.Stable, len(sweep.Snapshot.UncertainLinks)
	knownbug.RequireSymptom(t, "sweep-24", stable.GetFraction() < 0.999 && withheldCount > 0, "the map has %s of the stable links, and withholds %d", stable, withheldCount)
}
