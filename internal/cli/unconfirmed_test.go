package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/storage/replica/replicatest"
)

func TestIsolatedCoordinatorDoesNotHideAWithdrawal(t *testing.T) {
	cluster := startCluster(t)
	cluster.Publish(evidencetest.RunSweep(t, 1, "a", "b", "c", "d"))
	isolated, isolatedURL := cluster.Members[2], cluster.Servers[2].URL
	isolated.SetIsolated(true)
	replicatest.WaitUntil(t, "the member has no leader", func() bool { return isolated.GetNode().GetStatus().Leader == "" })
	leaderURL := cluster.GetStoreLeaderURL()
	requireOutput(t, "snapshot withdraw 1 --reason false-links --api "+leaderURL, "is withdrawn")

	for _, commandLine := range []string{"verify 1", "analyze 1", "snapshot download 1 --format csv --output -"} {
		var withQuorum, withoutQuorum strings.Builder
		require.NoError(t, executeCommand(t, commandLine+" --api "+isolatedURL+","+leaderURL, &withQuorum, &withQuorum))
		require.Contains(t, withQuorum.String(), "false-links", commandLine)
		require.NotContains(t, withQuorum.String(), "its status is unconfirmed", commandLine)
		require.NoError(t, executeCommand(t, commandLine+" --api "+isolatedURL, &withoutQuorum, &withoutQuorum))
		require.Equal(t, 1, strings.Count(withoutQuorum.String(), "its status is unconfirmed"), commandLine)
	}
	require.HTTPBodyContains(t, cluster.Servers[2].Config.Handler.ServeHTTP, "GET", isolatedURL+"/v1/snapshots/1/manifest", nil, "withdrawal_unconfirmed")
}

func TestRestoreWarnsThatItUndoesWithdrawals(t *testing.T) {
	startCluster(t)
	requireOutput(t, "backup --output maps.backup", "maps.backup")
	requireOutput(t, "restore maps.backup --data-directory restored", "undoes .* withdrawals")
}
