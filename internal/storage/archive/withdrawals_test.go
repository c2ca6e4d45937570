package archive

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
)

func TestWithdrawalReachesEveryReaderAndOutlastsARestore(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3).Start()
	store, writer := awaitWriter(cluster)
	leader, _ := cluster.AwaitLeader()
	follower := New(cluster.ListOthers(leader)[0].GetNode())
	kept, withdrawn := publishSweep(t, writer), publishSweep(t, writer)
	withdrawn.Withdrawal = snapshot.Withdrawal{Reason: "the directory was incomplete", At: withdrawn.Window.End}
	cluster.AwaitCaughtUp()
	require.ErrorIs(t, follower.WithdrawSnapshot(t.Context(), 2, withdrawn.Withdrawal), replica.ErrNotLeader)
	require.ErrorIs(t, store.WithdrawSnapshot(t.Context(), 3, withdrawn.Withdrawal), ErrNotFound)
	for _, reason := range []string{" \n", "\xff", "escape \x1b", strings.Repeat("a", maxReasonBytes+1)} {
		require.ErrorIs(t, store.WithdrawSnapshot(t.Context(), 1, snapshot.Withdrawal{Reason: reason}), ErrInvalidReason)
	}
	requireWithdrawn := func(reader *Archive) {
		requirePublished(t, reader, withdrawn)
		latest, err := reader.GetLatestManifest(t.Context())
		require.NoError(t, err)
		require.Equal(t, withdrawn, latest)
		manifests, _, err := reader.ListManifests(t.Context(), Page{})
		require.NoError(t, err)
		require.Equal(t, []snapshot.Manifest{kept, withdrawn}, manifests)
	}

	require.NoError(t, store.WithdrawSnapshot(t.Context(), 2, withdrawn.Withdrawal))
	requireWithdrawn(follower)
	restored, _ := awaitWriter(restoreCluster(t, 1, readBackup(t, store)))
	requireWithdrawn(restored)
}
