package replica_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

func takeBackup(t *testing.T, cluster *replicatest.Cluster) []byte {
	t.Helper()
	cluster.AwaitCaughtUp()
	var backup bytes.Buffer
	replicatest.WaitUntil(t, "a backup is complete", func() bool {
		backup.Reset()
		return cluster.Members[0].GetNode().Backup(t.Context(), &backup) == nil
	})
	return backup.Bytes()
}

// restoreDisk gives a stopped member a data directory with backup on the real file system.
func restoreDisk(t *testing.T, member *replicatest.Member, backup []byte) {
	t.Helper()
	member.Disk, member.Config.DataDirectory = nil, t.TempDir()
	t.Cleanup(member.Stop) // before the directory is removed
	require.NoError(t, replica.Restore(member.Config.DataDirectory, bytes.NewReader(backup)))
}

// requireDiscardedHistory starts member, and requires that it stops with ErrDiscardedHistory. It returns the message.
func requireDiscardedHistory(t *testing.T, member *replicatest.Member) string {
	t.Helper()
	err := member.Open()
	if err == nil {
		replicatest.WaitUntil(t, member.Config.Name+" has stopped or caught up", func() bool {
			return member.GetNode().Err() != nil || member.GetNode().GetStatus().CaughtUp
		})
		err = member.Close()
	}
	require.ErrorIs(t, err, replica.ErrDiscardedHistory)
	return err.Error()
}

func TestCrashedMemberWithOneLaterWriteStops(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		writeKeys(t, cluster, "before", 1)
		backup := takeBackup(t, cluster)
		writeKeys(t, cluster, "after", 1)
		cluster.AwaitCaughtUp()
		for _, member := range cluster.Members {
			member.Crash()
		}
		crashed, crashedConfig, crashedDisk := cluster.Members[2], cluster.Members[2].Config, cluster.Members[2].Disk
		for _, member := range cluster.Members {
			restoreDisk(t, member, backup)
		}
		cluster.Start().AwaitCaughtUp()
		crashed.Stop()
		crashed.Config, crashed.Disk = crashedConfig, crashedDisk
		requireDiscardedHistory(t, crashed)
	})
}

func TestLaterDiskStopsAtTheFirstStartOfARestore(t *testing.T) {
	t.Parallel()
	for _, isLaterBackup := range []bool{false, true} {
		t.Run(fmt.Sprintf("later_backup=%t", isLaterBackup), func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := replicatest.NewCluster(t, 3).Start()
				keptKeys := writeKeys(t, cluster, "before", 1)
				backup := takeBackup(t, cluster)
				discardedKeys := writeKeys(t, cluster, "after", 2)
				laterBackup, later := takeBackup(t, cluster), cluster.Members[2]
				for _, member := range cluster.Members {
					member.Stop()
				}
				if isLaterBackup {
					restoreDisk(t, later, laterBackup)
				}
				for _, member := range cluster.ListOthers(later) {
					restoreDisk(t, member, backup)
					member.Start()
				}
				requireDiscardedHistory(t, later)

				restartOnEmptyDisk(later)
				require.Empty(t, listLostKeys(t, cluster, keptKeys))
				require.Len(t, listLostKeys(t, cluster, discardedKeys), len(cluster.Members)*len(discardedKeys))
			})
		})
	}
}

func TestDiskThatARestoreStoppedCanContinueTheCluster(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		writeKeys(t, cluster, "before", 1)
		backup := takeBackup(t, cluster)
		keys := writeKeys(t, cluster, "after", 2)
		cluster.AwaitCaughtUp()
		for _, member := range cluster.Members {
			member.Stop()
		}
		restoreDisk(t, cluster.Members[0], backup)
		cluster.Members[0].Start()
		restartOnEmptyDisk(cluster.Members[1])
		requireDiscardedHistory(t, cluster.Members[2])

		cluster.Members[1].Stop()
		restartOnEmptyDisk(cluster.Members[0])
		restartOnEmptyDisk(cluster.Members[1])
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	})
}

func TestRestoredMinorityLeavesARunningMajorityAlone(t *testing.T) {
	t.Parallel()
	for _, trustsDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("trust_disk=%t", trustsDisk), func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := replicatest.NewCluster(t, 5).Start()
				writeKeys(t, cluster, "before", 1)
				backup := takeBackup(t, cluster)
				restored, restarted := cluster.Members[0], cluster.Members[1]
				restored.Stop()
				restarted.Stop()
				keys := writeKeys(t, cluster, "after", 1)
				restoreDisk(t, restored, backup)
				restored.Config.TrustDisk = trustsDisk

				addresses := maps.Clone(restored.Config.Members)
				for _, member := range cluster.Members[2:] {
					restored.Config.Members[member.Config.Name] = "unreachable.invalid:1"
				}
				cluster.Members[4].SetIsolated(true)
				cluster.Start()
				replicatest.WaitUntil(t, "c1 lacks only the report of c4", func() bool {
					return slices.Equal(restarted.GetNode().GetStatus().WaitingFor, []string{"c4"})
				})
				replicatest.WaitUntil(t, "no member leads, so that c1 needs every report", func() bool {
					return !slices.ContainsFunc(cluster.Members, func(member *replicatest.Member) bool { return member.GetNode().GetStatus().Leader != "" })
				})
				cluster.Members[4].SetIsolated(false)
				replicatest.WaitUntil(t, "c1 has caught up", func() bool { return restarted.GetNode().GetStatus().CaughtUp })

				restored.Stop()
				restored.Config.Members = addresses
				restored.Start()
				require.Empty(t, listLostKeys(t, cluster, keys))
				restoredAt, err := restarted.GetNode().GetRestoreTime()
				require.NoError(t, err)
				require.Zero(t, restoredAt)
			})
		})
	}
}
