package replica_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

// runPowerLoss cuts the power of all members under load and returns the acknowledged keys that were lost.
func runPowerLoss(t *testing.T, memberCount int, wrapDisk func(vfs.FS) vfs.FS) []string {
	cluster := replicatest.NewCluster(t, memberCount)
	for _, member := range cluster.Members {
		member.WrapDisk = wrapDisk
	}
	load := startWorkload(t, cluster.Start())
	load.awaitWrites(20)
	for _, member := range cluster.Members {
		member.Crash()
	}
	keys := load.stop()
	return listLostKeys(t, cluster.Start(), keys)
}

func TestPowerLossLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	require.Empty(t, runPowerLoss(t, 1, nil))
	require.Empty(t, runPowerLoss(t, 3, nil))
}

func TestPowerLossDetectsMissingFsync(t *testing.T) {
	t.Parallel()
	require.NotEmpty(t, runPowerLoss(t, 3, replica.WrapWithoutFsync))
}

// Writes reach only the leader and one follower. That follower loses them while
// the leader is down. Plain Raft would elect a leader without the writes.
func TestMemberThatLostDataDoesNotVote(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprintf("wiped=%t", isWiped), func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster, forgetful, keys := loseOnlyRunningCopy(t)
				if isWiped {
					forgetful.Disk = vfs.NewCrashableMem()
				}
				forgetful.Start()
				require.ErrorContains(t, forgetful.GetNode().AwaitReadIndex(t.Context()), "is waiting for members")
				require.Empty(t, listLostKeys(t, cluster.Start(), keys))
			})
		})
	}
}

func TestTrustingRolledBackDiskLosesWrites(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, forgetful, keys := loseOnlyRunningCopy(t)
		forgetful.Config.TrustDisk = true
		forgetful.Start()
		cluster.AwaitCaughtUp()
		value, err := forgetful.GetNode().GetValue(keys[0])
		require.NoError(t, err)
		require.Nil(t, value)
	})
}

// loseOnlyRunningCopy leaves one member running that never had keys, one
// stopped that has them, and forgetful stopped with a disk from before them.
func loseOnlyRunningCopy(t *testing.T) (cluster *replicatest.Cluster, forgetful *replicatest.Member, keys []string) {
	cluster = replicatest.NewCluster(t, 3).Start()
	lagging := awaitFollower(cluster)
	holder, forgetful := cluster.ListOthers(lagging)[0], cluster.ListOthers(lagging)[1]
	oldDisk := forgetful.CopyDisk()
	lagging.SetIsolated(true)
	keys = writeKeys(t, cluster, "key", 5)
	holder.Crash()
	forgetful.Crash()
	forgetful.Disk = oldDisk
	lagging.SetIsolated(false)
	return cluster, forgetful, keys
}

func TestOneSurvivingDiskRestoresTheCluster(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := newCompactingCluster(t, 3).Start()
		keys := writeKeys(t, cluster, "key", 50)
		cluster.AwaitCaughtUp()
		for _, member := range cluster.Members {
			member.Crash()
		}
		cluster.Members[0].Disk, cluster.Members[1].Disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	})
}

func TestFiveMembersRecoverOneWhileAnotherIsDown(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 5).Start()
		keys := writeKeys(t, cluster, "key", 5)
		cluster.AwaitCaughtUp()
		cluster.Members[0].Crash()
		cluster.Members = cluster.Members[1:]
		cluster.Members[0].Crash()
		cluster.Members[0].Disk = vfs.NewCrashableMem()
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	})
}

func TestCatchUpThroughCompaction(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := newCompactingCluster(t, 3).Start()
		deletedKeys := writeKeys(t, cluster, "deleted", 1)
		follower := awaitFollower(cluster)
		follower.Crash()
		commitTransaction(t, cluster, new(replica.Transaction).DeletePrefix("deleted/"))
		keys := writeKeys(t, cluster, "key", 100)
		leader, _ := cluster.AwaitLeader()
		require.Greater(t, leader.GetNode().GetStatus().CompactedIndex, follower.GetNode().GetStatus().AppliedIndex)

		for range 2 { // the second start reads the installed state from disk
			follower.Start()
			require.Empty(t, listLostKeys(t, cluster, keys))
			require.Len(t, listLostKeys(t, cluster, deletedKeys), len(cluster.Members))
			follower.Crash()
		}
	})
}

func TestMemberReplacement(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		const newAddress = "replacement.invalid:1"
		cluster := newCompactingCluster(t, 3).Start()
		keys := writeKeys(t, cluster, "before", 50)
		replaced := awaitFollower(cluster) // keeps running
		name, others := replaced.Config.Name, cluster.ListOthers(replaced)
		require.ErrorIs(t, replaced.GetNode().SetMemberAddress(t.Context(), "c9", newAddress), replica.ErrUnknownMember)
		require.ErrorIs(t, replaced.GetNode().SetMemberAddress(t.Context(), name, "host"), replica.ErrInvalidMember)

		replacement := replaced.NewReplacement(newAddress)
		replacement.Start()
		for err := replica.ErrNotLeader; err != nil; {
			require.ErrorIs(t, err, replica.ErrNotLeader)
			leader, _ := cluster.AwaitLeader()
			err = leader.GetNode().SetMemberAddress(t.Context(), name, newAddress)
		}
		cluster.Members = []*replicatest.Member{others[0], others[1], replacement}
		require.Empty(t, listLostKeys(t, cluster, keys))

		others[0].Crash() // the replacement is now needed for a majority
		keys = append(keys, writeKeys(t, cluster, "after", 5)...)
		require.Empty(t, listLostKeys(t, cluster.Start(), keys), "the new address outlasts a restart")

		others[0].Stop()
		others[0].Config.Members[name] = "configured.invalid:1"
		others[0].Start()
		replicatest.WaitUntil(t, "a changed configuration overrides the new address", func() bool {
			return slices.ContainsFunc(others[0].GetNode().GetStatus().Members, func(member replica.Member) bool {
				return member.Name == name && member.Address == "configured.invalid:1" && !member.Connected
			})
		})
	})
}

func TestDiskOfAnotherClusterIsNotAdmitted(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, other := replicatest.NewCluster(t, 3).Start(), replicatest.NewCluster(t, 3).Start()
		writeKeys(t, cluster, "key", 3)
		writeKeys(t, other, "other", 3)
		other.AwaitCaughtUp()
		cluster.AwaitCaughtUp()
		member := cluster.Members[0]
		member.Stop()
		other.Members[0].Stop()
		member.Disk = other.Members[0].Disk
		member.Start()
		require.ErrorContains(t, member.GetNode().AwaitReadIndex(t.Context()), `is waiting for members ["c1" "c2"]`)
		writeKeys(t, cluster, "later", 1)
	})
}
