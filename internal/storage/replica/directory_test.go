package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

// Releases without claims open store-v3, and refuse a directory with a later version.
func TestStartRenamesAStoreOfVersionThree(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 1).Start()
		member, keys := cluster.Members[0], writeKeys(t, cluster, "key", 1)
		member.Stop()
		require.NoError(t, member.Disk.Rename(storePath, "/data/store-v3"))
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
		names, err := member.Disk.List("/data")
		require.NoError(t, err)
		require.NotContains(t, names, "store-v3")
	})
}
