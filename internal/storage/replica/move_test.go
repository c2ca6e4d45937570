package replica_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

// setMemberAddress repeats the call through changes of leader.
func setMemberAddress(t *testing.T, cluster *replicatest.Cluster, name, address string) error {
	for {
		leader, _ := cluster.AwaitLeader()
		if err := leader.GetNode().SetMemberAddress(t.Context(), name, address); !errors.Is(err, replica.ErrNotLeader) {
			return err
		}
	}
}

// switchProcess makes next the process of previous's member, and waits until it has caught up.
func switchProcess(t *testing.T, cluster *replicatest.Cluster, previous, next *replicatest.Member) {
	t.Helper()
	require.NoError(t, setMemberAddress(t, cluster, next.Config.Name, next.Config.Members[next.Config.Name]))
	cluster.Members[slices.Index(cluster.Members, previous)] = next
	cluster.AwaitCaughtUp()
}

// moveMember replaces previous, which keeps running, by an empty member at address.
func moveMember(t *testing.T, cluster *replicatest.Cluster, previous *replicatest.Member, address string) *replicatest.Member {
	t.Helper()
	cluster.AwaitCaughtUp()
	next := previous.NewReplacement(address)
	next.Start()
	switchProcess(t, cluster, previous, next)
	return next
}

func restartOnEmptyDisk(member *replicatest.Member) {
	member.Stop()
	member.Disk = vfs.NewCrashableMem()
	member.Start()
}

func TestEmptyMemberDoesNotCountAReplacedProcess(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := newCompactingCluster(t, 3).Start()
		wiped, lagging, replaced := cluster.Members[0], cluster.Members[1], cluster.Members[2]
		cluster.AwaitCaughtUp()
		replaced.Stop() // it never hears of its replacement
		replacement := moveMember(t, cluster, replaced, "second.invalid:1")
		replaced.Start()
		lagging.SetIsolated(true)
		keys := writeKeys(t, cluster, "key", 5)

		replacement.SetIsolated(true)
		restartOnEmptyDisk(wiped)
		lagging.SetIsolated(false)
		replicatest.WaitUntil(t, "c0 has caught up, or waits for the replacement", func() bool {
			status := wiped.GetNode().GetStatus()
			return status.CaughtUp || status.Members[2].Address == "second.invalid:1" && slices.Equal(status.WaitingFor, []string{"c2"})
		})
		require.False(t, wiped.GetNode().GetStatus().CaughtUp, "only the replacement has the keys")
		replacement.SetIsolated(false)
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}

func TestProcessThatRegainsItsNameAppliesTheRestartRule(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := newCompactingCluster(t, 3).Start()
		lagging, original := cluster.Members[1], cluster.Members[2]
		replacement := moveMember(t, cluster, original, "second.invalid:1")
		keys := writeKeys(t, cluster, "key", 5)

		original.SetIsolated(true)
		require.NoError(t, setMemberAddress(t, cluster, "c2", "c2.invalid:1"))
		replacement.Stop()
		cluster.AwaitCaughtUp()
		lagging.SetIsolated(true)
		original.SetIsolated(false)
		replicatest.WaitUntil(t, "the original process waits for c1", func() bool {
			return slices.Equal(original.GetNode().GetStatus().WaitingFor, []string{"c1"})
		})
		lagging.SetIsolated(false)
		cluster.Members[2] = original
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}

func TestRepeatedMoveKeepsABareMajorityAvailable(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := newCompactingCluster(t, 3).Start()
		replacement := moveMember(t, cluster, cluster.Members[2], "second.invalid:1")
		cluster.Members[1].Stop()
		switchProcess(t, cluster, replacement, replacement)
		switchProcess(t, cluster, cluster.Members[0], cluster.Members[0])
		keys := writeKeys(t, cluster, "key", 1)
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	})
}

func TestEmptyMemberFindsMembersThatHaveAllMoved(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := newCompactingCluster(t, 3).Start()
		for _, previous := range cluster.ListOthers(cluster.Members[0]) {
			moveMember(t, cluster, previous, previous.Config.Name+"-second.invalid:1")
			previous.Stop()
		}
		keys := writeKeys(t, cluster, "key", 5)
		restartOnEmptyDisk(cluster.Members[0])
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}

func TestMemberThatMissedAMoveFindsTheMovedLeader(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := newCompactingCluster(t, 5).Start()
		cluster.AwaitCaughtUp()
		cluster.Members[4].Stop()
		cluster.Members[2].Stop()
		moved := moveMember(t, cluster, cluster.Members[2], "second.invalid:1").GetNode()
		replicatest.WaitUntil(t, "the moved member leads", func() bool {
			return moved.RequestLeadership(t.Context()) == nil && replicatest.GetLeadership(moved) != nil
		})
		keys := writeKeys(t, cluster, "key", 5)
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	})
}

func TestEmptyMemberKeepsAConfiguredAddressThatFollowedAMove(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := newCompactingCluster(t, 3).Start()
		moveMember(t, cluster, cluster.Members[2], "second.invalid:1")
		for _, member := range cluster.Members {
			member.Stop()
			member.Config.Members["c2"] = "third.invalid:1"
		}
		cluster.Start().AwaitCaughtUp()
		restartOnEmptyDisk(cluster.Members[0])
		cluster.AwaitCaughtUp()
		cluster.Members[0].Stop()
		cluster.Start().AwaitCaughtUp()
		require.Equal(t, "third.invalid:1", cluster.Members[0].GetNode().GetStatus().Members[2].Address)
	})
}

func TestMoveThatWouldEndTheQuorumIsRefused(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		cluster.AwaitCaughtUp()
		cluster.Members[2].Stop()
		for _, running := range cluster.Members[:2] {
			replicatest.WaitUntil(t, "c2 is disconnected", func() bool { return !running.GetNode().GetStatus().Members[2].Connected })
		}
		for _, name := range []string{"c0", "c1"} {
			require.ErrorContains(t, setMemberAddress(t, cluster, name, "second.invalid:1"), `would end the quorum while members ["c2"]`)
		}
		moveMember(t, cluster, cluster.Members[2], "second.invalid:1")
		require.Empty(t, listLostKeys(t, cluster, writeKeys(t, cluster, "key", 1)))
	})
}

func TestWrongMoveIsUndoneWithoutAQuorum(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 2).Start()
		keys := writeKeys(t, cluster, "key", 1)
		moved := awaitFollower(cluster)
		other, name := cluster.ListOthers(moved)[0], moved.Config.Name
		wrong := moved.NewReplacement("wrong.invalid:1") // it answers the leader's check, but never catches up
		wrong.Config.Members[other.Config.Name] = "unreachable.invalid:1"
		wrong.Start()
		require.NoError(t, setMemberAddress(t, cluster, name, "wrong.invalid:1"))
		wrong.Stop()
		for _, address := range []string{"wrong.invalid:1", moved.Config.Members[name]} {
			other.Stop()
			other.Config.Members[name] = address
			other.Start()
		}
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}
