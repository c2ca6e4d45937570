package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

func TestOldDiskLearnsOfAMoveBackToTheConfiguredAddress(t *testing.T) {
	t.Parallel()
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
}
