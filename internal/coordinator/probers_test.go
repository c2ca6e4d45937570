package coordinator

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
)

// The release's files supply an open batch, 13 of sweep 2, and the answers to its check.
func TestConflictingObservationIsSavedAndAcknowledgedButNotCited(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewDiskCluster(t, 1)
	require.NoError(t, os.CopyFS(cluster.Members[0].Config.DataDirectory, os.DirFS(releaseDirectory+"/data")))
	member, leadership := cluster.Start().AwaitLeader()
	store, first := archive.New(member.GetNode()), &measurement.Observation{Sweep: 2, Batch: 13, Prober: "p0", Incarnation: 1}
	require.NoError(t, store.NewWriter(leadership).SaveObservation(t.Context(), first))

	config := newConfig(t)
	config.MinProbers = 3 // the batch stays open until p2 starts
	c := startCoordinator(t, config, member)
	conflicting := submitReleaseSpool(t, c, "p0")
	saved, err := store.GetObservation(t.Context(), "2-13-p0~2")
	require.NoError(t, err)
	requireCBORFields(t, conflicting, saved)
	saved, err = store.GetObservation(t.Context(), first.ID())
	require.NoError(t, err)
	require.Equal(t, first, saved)

	submitReleaseSpool(t, c, "p1")
	submitReleaseSpool(t, c, "p2")
	var citedIDs []measurement.ObservationID
	replicatest.WaitUntil(t, "batch 13 is saved", func() bool {
		for event, err := range store.ReadEvents(t.Context(), 2) {
			if err == nil && event.Result != nil && event.Result.Batch.ID == 13 {
				citedIDs = event.Result.Batch.Observations
				return true
			}
		}
		return false
	})
	require.Contains(t, citedIDs, measurement.ObservationID("2-13-p1"))
	require.NotContains(t, citedIDs, first.ID())
}
