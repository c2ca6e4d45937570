package coordinator

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
)

func TestConflictingObservationIsSavedAndAcknowledged(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewDiskCluster(t, 1)
	require.NoError(t, os.CopyFS(cluster.Members[0].Config.DataDirectory, os.DirFS(releaseDirectory+"/data")))
	member, leadership := cluster.Start().AwaitLeader()
	store, first := archive.New(member.GetNode()), &measurement.Observation{Sweep: 2, Batch: 13, Prober: "p0", Incarnation: 1}
	require.NoError(t, store.NewWriter(leadership).SaveObservation(t.Context(), first))

	c := startCoordinator(t, newConfig(t), member)
	conflicting := submitReleaseSpool(t, c, "p0")
	saved, err := store.GetObservation(t.Context(), "2-13-p0~2")
	require.NoError(t, err)
	requireCBORFields(t, conflicting, saved)
	saved, err = store.GetObservation(t.Context(), first.ID())
	require.NoError(t, err)
	require.Equal(t, first, saved)
}
