package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

func TestRemedyOfAnUnintendedRestoreKeepsTheDiskOfAnIsolatedMember(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		restored, isolated, lagging := cluster.Members[0], cluster.Members[1], cluster.Members[2]
		writeKeys(t, cluster, "before", 1)
		backup := takeBackup(t, cluster)
		writeKeys(t, cluster, "after", 1)
		cluster.AwaitCaughtUp()
		lagging.Stop()
		keys := writeKeys(t, cluster, "last", 1)
		restored.Stop()
		isolated.Stop()
		restoreDisk(t, restored, backup)
		restored.Start()

		// An empty disk gives the member's report, so that the intact one certainly misses the announcement.
		intactDisk := isolated.Disk
		restartOnEmptyDisk(isolated)
		message := requireDiscardedHistory(t, lagging)
		isolated.Stop()
		isolated.SetIsolated(true)
		isolated.Disk = intactDisk
		isolated.Start()

		var minTerm uint64
		_, remedy, _ := strings.Cut(message, "a term of at least ")
		_, _ = fmt.Sscanf(remedy, "%d", &minTerm) // without a term, the remedy applies to all running members
		replicatest.WaitUntil(t, "c0 shows the restored term", func() bool { return restored.GetNode().GetStatus().Term >= minTerm })
		for _, member := range cluster.ListOthers(lagging) {
			term := member.GetNode().GetStatus().Term
			if member.Stop(); term >= minTerm {
				member.Disk = vfs.NewCrashableMem()
			}
		}
		isolated.SetIsolated(false)
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	})
}
