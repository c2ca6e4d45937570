package sweep_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/snapshot"
)

// mapPeerThatMissesTheBaseline returns the map of 150 stable links, of which 3 are those of that peer.
func mapPeerThatMissesTheBaseline(t *testing.T) *snapshot.Snapshot {
	network := sweeptest.NewRandomNetwork(60, 147, 1)
	network.AddPeer(sweeptest.Peer{Disconnected: sweeptest.Interval{End: time.Minute}}, 20*time.Millisecond, 1, 20, 40)
	record := sweeptest.NewRecord()
	record.Settings.Canaries, record.Settings.ReusedChannels = true, true
	run, err := sweeptest.NewRun(network, record, nil, 1)
	require.NoError(t, err)
	result := finishRun(t, run)
	checkMap(t, network, result)
	return result
}

func TestLinksOfAPeerThatMissesTheBaselineCountTowardTheGrade(t *testing.T) {
	t.Parallel()
	result := mapPeerThatMissesTheBaseline(t)
	require.Contains(t, strings.Join(result.Quality.Reasons, "\n"), "3 of the 150 candidate links are undecided")
}

func TestKnownBugPeerThatMissesTheBaselineLosesItsLinks(t *testing.T) {
	t.Parallel()
	count := len(mapPeerThatMissesTheBaseline(t).Links)
	knownbug.RequireSymptom(t, "map-30", count == 147, "the map has %d of 150 links", count)
}
