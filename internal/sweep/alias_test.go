package sweep_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/snapshot"
)

// buildMapWithLostID maps 70 links, while the id of peer 5 stops answering and leaves the directory before the instant.
func buildMapWithLostID(t *testing.T, hasListedAlias bool) *snapshot.Snapshot {
	t.Helper()
	const peerCount, lostPeer = 30, measurement.PeerIndex(5)
	network, record := sweeptest.NewRandomNetwork(peerCount, 70, 1), sweeptest.NewRecord()
	network.Peers[lostPeer].Delisted = sweeptest.Interval{Start: 30 * time.Second, End: sweeptest.Forever}
	run := startRun(t, network, 1)
	finishRun(t, run)
	engine, end := replayEvents(t, record, run.Events), record.StartedAt.Add(run.Elapsed)
	if hasListedAlias {
		engine.Apply(measurement.Event{Roster: &measurement.RosterChange{At: end, Joined: []gossip.DirectoryEntry{{ID: "alias"}}}})
		engine.Apply(measurement.Event{Calibration: &measurement.Calibration{At: end, Peers: []measurement.PeerCalibration{{Peer: peerCount, AliasOf: new(lostPeer)}}}})
	}
	result, err := engine.BuildSnapshot(end)
	require.NoError(t, err)
	return result
}

func TestLinksOfPeerWithListedAliasCountTowardTheGrade(t *testing.T) {
	t.Parallel()
	require.Equal(t, snapshot.GradeGood, buildMapWithLostID(t, false).Quality.Grade)
	require.Contains(t, buildMapWithLostID(t, true).Quality.Weakens, snapshot.ResultConnectivity)
}
