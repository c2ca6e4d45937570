package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

func TestOldDiskLearnsOfAMoveBackToTheConfiguredAddress(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 2).Start()
		rolledBack, first := cluster.Members[0], cluster.Members[1]
		second := moveMember(t, cluster, first, "second.invalid:1")
		first.Stop()
		oldDisk := rolledBack.CopyDisk()
		third := moveMember(t, cluster, second, "c1.invalid:1")
		keys := writeKeys(t, cluster, "key", 1)
		for _, member := range []*replicatest.Member{second, third, rolledBack} {
			member.Stop()
		}
		rolledBack.Disk = oldDisk
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	})
}

func TestPreviousAddressInOneConfigurationDoesNotUndoAMove(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		outdated, unchanged := cluster.Members[0], cluster.Members[1]
		moveMember(t, cluster, cluster.Members[2], "second.invalid:1")
		restartWithAddresses(outdated, map[string]string{"c2": "second.invalid:1"})
		cluster.AwaitCaughtUp()
		restartWithAddresses(outdated, map[string]string{"c2": "c2.invalid:1"})
		requireWaitForConnectedMembers(t, outdated, "c2")
		require.Equal(t, "second.invalid:1", unchanged.GetNode().GetStatus().Members[2].Address)
		keys := writeKeys(t, cluster, "key", 1)

		restartWithAddresses(outdated, map[string]string{"c2": "second.invalid:1"})
		restartWithAddresses(unchanged, nil)
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}

func TestUnchangedMemberFollowsAReturnByConfiguration(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		first := cluster.Members[2]
		second := moveMember(t, cluster, first, "second.invalid:1")
		restartWithAddresses(cluster.Members[0], map[string]string{"c2": "second.invalid:1"})
		cluster.AwaitCaughtUp()
		keys := writeKeys(t, cluster, "key", 1)
		oldDisk := cluster.Members[1].CopyDisk()
		second.Stop()
		cluster.Members[2] = first
		restartOnEmptyDisk(first)
		restartWithAddresses(cluster.Members[0], map[string]string{"c2": "c2.invalid:1"})
		require.Empty(t, listLostKeys(t, cluster, keys))

		cluster.Members[1].Stop()
		cluster.Members[1].Disk = oldDisk
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	})
}
