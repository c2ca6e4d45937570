package replica_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

// Two members are rolled back and trusted, so they continue without writes that the third has applied.
func TestDivergedMemberStopsServingAndKeepsItsData(t *testing.T) {
	t.Parallel()
	// The cluster's log is shorter than the member's, longer, or compacted beyond it.
	for _, laterCount := range []int{0, 8, 60} {
		t.Run(fmt.Sprintf("later writes=%d", laterCount), func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := newCompactingCluster(t, 3).Start()
				writeKeys(t, cluster, "common", 1)
				cluster.AwaitCaughtUp()
				diverged, others := cluster.Members[0], cluster.Members[1:]
				restartOthers := func(trustsDisk bool, disks ...*vfs.MemFS) {
					for index, member := range others {
						member.Crash()
						member.Disk, member.Config.TrustDisk = disks[index], trustsDisk
					}
					for _, member := range others {
						member.Start()
					}
				}
				oldDisks := []*vfs.MemFS{others[0].CopyDisk(), others[1].CopyDisk()}
				keys := writeKeys(t, cluster, "lost", 5)
				cluster.AwaitCaughtUp()
				diverged.SetIsolated(true)
				restartOthers(true, oldDisks...)
				cluster.AwaitLeader()
				writeKeys(t, cluster, "later", laterCount)

				diverged.SetIsolated(false)
				replicatest.WaitUntil(t, "the member refuses local reads", func() bool {
					_, err := diverged.GetNode().GetValue(keys[0])
					return err != nil
				})
				require.ErrorContains(t, diverged.GetNode().AwaitReadIndex(t.Context()), `the data of member "c0" differs from that of members`)
				others[0].Crash()
				others[0].Config.TrustDisk = false
				writeKeys(t, cluster.Start(), "after a restart that needs the member's report", 1)

				restartOthers(false, vfs.NewCrashableMem(), vfs.NewCrashableMem())
				require.Empty(t, listLostKeys(t, cluster, keys))
			})
		})
	}
}
