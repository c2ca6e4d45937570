package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

func transferLeadership(t *testing.T, member *replicatest.Member) {
	t.Helper()
	replicatest.WaitUntil(t, member.Config.Name+" leads", func() bool {
		return member.GetNode().RequestLeadership(t.Context()) == nil && replicatest.GetLeadership(member.GetNode()) != nil
	})
}

func TestRestoredMemberDoesNotCountReplacedProcesses(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		restored, replaced := cluster.Members[0], cluster.ListOthers(cluster.Members[0])
		cluster.AwaitCaughtUp()
		for _, previous := range replaced {
			previous.Stop()
			moveMember(t, cluster, previous, previous.Config.Name+"-second.invalid:1")
		}
		backup := takeBackup(t, cluster)
		keys := writeKeys(t, cluster, "after", 1)
		restored.Stop()
		restoreDisk(t, restored, backup)
		for index, previous := range replaced {
			cluster.Members[index+1].SetIsolated(true)
			previous.Start()
		}
		restored.Start()
		replicatest.WaitUntil(t, "c0 has caught up, or knows the move of c1", func() bool {
			status := restored.GetNode().GetStatus()
			return status.CaughtUp || status.Members[1].Address == "c1-second.invalid:1"
		})
		require.False(t, restored.GetNode().GetStatus().CaughtUp, "c0 has formed a cluster with the replaced processes")
		for _, member := range cluster.Members {
			member.SetIsolated(false)
		}
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}

func TestRestoredMemberWaitsForTheQueriesOfARunningMajority(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		restored, replaced := cluster.Members[0], cluster.ListOthers(cluster.Members[0])
		writeKeys(t, cluster, "before", 1)
		backup := takeBackup(t, cluster)
		for _, previous := range replaced {
			previous.Stop()
			moveMember(t, cluster, previous, previous.Config.Name+"-second.invalid:1")
		}
		keys := writeKeys(t, cluster, "after", 1)
		restored.Stop()
		restoreDisk(t, restored, backup)
		for index, previous := range replaced {
			cluster.Members[index+1].SetIsolated(true)
			restartOnEmptyDisk(previous) // so only the majority knows of the moves
		}
		restored.Config.TickInterval = 300 * time.Millisecond
		restored.Start()
		replicatest.WaitUntil(t, "c0 has all reports", func() bool { return len(restored.GetNode().GetStatus().WaitingFor) == 0 })
		for _, member := range cluster.Members {
			member.SetIsolated(false)
		}
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}

func TestOutdatedConfigurationOfOneMemberLeavesTheOthersAvailable(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		moveMember(t, cluster, cluster.Members[2], "second.invalid:1")
		outdated := cluster.Members[0]
		outdated.Stop()
		outdated.Config.Members["c2"] = "outdated.invalid:1"
		outdated.Start()
		replicatest.WaitUntil(t, "c1 has answered c0", func() bool {
			return slices.Equal(outdated.GetNode().GetStatus().WaitingFor, []string{"c2"})
		})
		outdated.Stop()
		cluster.Members = cluster.ListOthers(outdated)
		require.Empty(t, listLostKeys(t, cluster, writeKeys(t, cluster, "key", 1)))
	})
}

func TestReplacedProcessDoesNotRedirectARestoredCluster(t *testing.T) {
	t.Parallel()
	for _, knowsLastMove := range []bool{false, true} {
		t.Run(fmt.Sprintf("knows_last_move=%t", knowsLastMove), func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := replicatest.NewCluster(t, 3).Start()
				replaced := moveMember(t, cluster, cluster.Members[2], "first.invalid:1")
				if knowsLastMove {
					transferLeadership(t, replaced)
				}
				replaced.SetIsolated(!knowsLastMove)
				replacement := replaced.NewReplacement("second.invalid:1")
				replacement.Start()
				switchProcess(t, cluster, replaced, replacement)
				replaced.SetIsolated(false)
				keys := writeKeys(t, cluster, "key", 1)
				backup := takeBackup(t, cluster)
				for _, member := range cluster.Members {
					member.Stop()
					member.Config.Members["c2"] = "third.invalid:1"
				}
				for index, member := range cluster.Members[:2] {
					restartOnEmptyDisk(member)
					replicatest.WaitUntil(t, "the replaced process has connected", func() bool { return replaced.GetNode().GetStatus().Members[index].Connected })
				}
				restoreDisk(t, cluster.Members[2], backup)
				require.Empty(t, listLostKeys(t, cluster.Start(), keys))
			})
		})
	}
}

func TestRestartOfAnEmptyMemberDiscardsItsMoves(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		empty, replaced := cluster.Members[0], cluster.Members[2]
		moveMember(t, cluster, replaced, "second.invalid:1").Stop()
		replaced.Stop()
		restartOnEmptyDisk(empty)
		replicatest.WaitUntil(t, "c0 knows the move", func() bool { return empty.GetNode().GetStatus().Members[2].Address == "second.invalid:1" })
		cluster.Members[1].Stop()
		empty.Stop()
		empty.Start()
		require.Equal(t, "c2.invalid:1", empty.GetNode().GetStatus().Members[2].Address)
	})
}

func TestProcessThatRegainsItsNameLearnsTheMovesThatItMissed(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		original := cluster.Members[0]
		for _, previous := range cluster.Members {
			moveMember(t, cluster, previous, previous.Config.Name+"-second.invalid:1")
		}
		keys := writeKeys(t, cluster, "key", 1)
		switchProcess(t, cluster, cluster.Members[0], original)
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}

func TestEmptyMemberDoesNotAdoptTheRestoreOfAnotherCluster(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		other := replicatest.NewCluster(t, 3).Start()
		writeKeys(t, other, "other", 1)
		backup := takeBackup(t, other)
		for _, member := range other.Members {
			member.Stop()
		}
		restoreDisk(t, other.Members[0], backup)
		restartOnEmptyDisk(other.Members[1])
		restartOnEmptyDisk(other.Members[2])
		other.Start().AwaitCaughtUp()
		other.Members[1].Stop()

		cluster := replicatest.NewCluster(t, 3).Start()
		keys := writeKeys(t, cluster, "key", 1)
		cluster.AwaitCaughtUp()
		intact, foreign, empty := cluster.Members[0], cluster.Members[1], cluster.Members[2]
		intact.SetIsolated(true)
		foreign.Stop()
		ownDisk := foreign.Disk
		foreign.Disk = other.Members[1].Disk
		foreign.Start()
		restartOnEmptyDisk(empty)
		isWaitingForIntact := func() bool { return slices.Equal(empty.GetNode().GetStatus().WaitingFor, []string{"c0"}) }
		replicatest.WaitUntil(t, "c2 has the report of the other cluster", isWaitingForIntact)
		intact.SetIsolated(false)
		replicatest.WaitUntil(t, "c2 has heard from c0", func() bool { return !isWaitingForIntact() })
		foreign.Stop()
		foreign.Disk = ownDisk
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
		require.Zero(t, replica.CountRestores(empty.GetNode().GetStatus().Term))
	})
}

func TestEmptyMemberOfTwoFindsTheMovedOne(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 2).Start()
		replaced := cluster.Members[1]
		moveMember(t, cluster, replaced, "second.invalid:1")
		replaced.Stop()
		keys := writeKeys(t, cluster, "key", 1)
		restartOnEmptyDisk(cluster.Members[0])
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}
