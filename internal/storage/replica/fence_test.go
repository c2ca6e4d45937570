package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

func hasFence(member *replicatest.Member) bool {
	return slices.ContainsFunc(member.GetNode().GetStatus().Members, func(other replica.Member) bool { return other.Fenced })
}

func awaitFence(t *testing.T, member *replicatest.Member, expected bool) {
	t.Helper()
	replicatest.WaitUntil(t, fmt.Sprintf("the fence of %s is %t", member.Config.Name, expected), func() bool { return hasFence(member) == expected })
}

func TestTwoMembersRestartWhileTheThirdIsDead(t *testing.T) {
	t.Parallel()
	cluster := newCompactingCluster(t, 3).Start()
	first, second, dead := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	keys := writeKeys(t, cluster, "initial", 3)
	cluster.AwaitCaughtUp()
	oldDisk := first.CopyDisk()
	dead.Crash()
	for name, restart := range map[string]func(){
		"clean":      func() { first.Stop(); first.Start() },
		"old disk":   func() { first.Crash(); first.Disk = oldDisk; first.Start() },
		"empty disk": func() { second.Crash(); second.Disk = vfs.NewCrashableMem(); second.Start() },
		"power loss": func() { first.Crash(); second.Crash(); first.Start(); second.Start() },
	} {
		awaitFence(t, first, true)
		awaitFence(t, second, true)
		restart()
		keys = append(keys, writeKeys(t, cluster, name, 3)...)
	}
	require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	awaitFence(t, first, false)
	second.Crash()
	writeKeys(t, cluster, "with the third", 1)
}

func TestCleanStopFencesOutASilentLeader(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3).Start()
	keys := writeKeys(t, cluster, "before", 3)
	restarted := awaitFollower(cluster)
	silent, _ := cluster.AwaitLeader()
	silent.SetIsolated(true)
	restarted.Stop()
	restarted.Start()
	replicatest.WaitUntil(t, "the status shows the disconnection", func() bool {
		return slices.ContainsFunc(restarted.GetNode().GetStatus().Members, func(other replica.Member) bool { return !other.DisconnectedSince.IsZero() })
	})
	keys = append(keys, writeKeys(t, cluster, "after", 3)...)
	silent.SetIsolated(false)
	require.Empty(t, listLostKeys(t, cluster, keys))
}

// If the member wrote with the third, it could forget that, and recover from its witness alone.
func TestFenceOfASilentMemberEndsOnlyWithTheWitness(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3)
	for _, member := range cluster.Members {
		member.Config.TickInterval = 10 * time.Millisecond
	}
	member, witness, third := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	keys := writeKeys(t, cluster.Start(), "key", 3)
	cluster.AwaitCaughtUp()
	third.SetIsolated(true)
	awaitFence(t, member, true)
	witness.Crash()
	third.SetIsolated(false)
	replicatest.WaitUntil(t, "the member waits", func() bool { return len(member.GetNode().GetStatus().WaitingFor) > 0 })
	err := member.GetNode().AwaitReadIndex(t.Context())
	require.ErrorContains(t, err, `is waiting for members ["c1"]`)
	require.ErrorContains(t, err, "start a coordinator with its name and an empty data directory")
	witness.Disk = vfs.NewCrashableMem()
	require.Empty(t, listLostKeys(t, cluster.Start(), keys))
}

// Unlike TestRandomFaults, this leaves members down while others restart. One member's disk is unreliable.
func TestRandomFaultsWhileMembersAreDown(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			cluster, random := newCompactingCluster(t, 3).Start(), rand.New(rand.NewPCG(seed, 1))
			load, unreliable := startWorkload(t, cluster), cluster.Members[0]
			load.awaitWrites(1)
			var oldDisks []*vfs.MemFS
			for range 2 * faultRoundCount {
				oldDisks = append(oldDisks, unreliable.CopyDisk())
				absent, isDown := cluster.Members[1+random.IntN(2)], random.IntN(3) > 0
				absent.SetIsolated(true)
				cluster.Start()
				if isDown {
					absent.Crash()
				}
				if random.IntN(2) == 0 {
					[]func(){unreliable.Stop, unreliable.Crash}[random.IntN(2)]()
					unreliable.Disk = oldDisks[random.IntN(len(oldDisks))].CrashClone(vfs.CrashCloneCfg{})
					unreliable.Start()
				}
				for _, member := range cluster.Members {
					member.SetIsolated(member == absent && !isDown)
				}
				time.Sleep(time.Duration(random.IntN(1200)) * time.Millisecond) // the two members may rightly wait
			}
			cluster.Start()
			for _, member := range cluster.Members {
				member.SetIsolated(false)
			}
			load.awaitWrites(1)
			require.Empty(t, listLostKeys(t, cluster, load.stop()))
		})
	}
}

func TestTransferToARestartedMemberOfFiveNeedsOneTerm(t *testing.T) {
	t.Parallel()
	for _, deadCount := range []int{0, 1} {
		cluster := replicatest.NewCluster(t, 5).Start()
		cluster.AwaitCaughtUp()
		leader, before := cluster.AwaitLeader()
		followers := cluster.ListOthers(leader)
		for _, dead := range followers[1 : 1+deadCount] {
			dead.Stop()
		}
		followers[0].Stop()
		followers[0].Start()
		cluster.AwaitCaughtUp()
		replicatest.WaitUntil(t, "the leadership has ended", func() bool {
			return !assert.NoError(t, followers[0].GetNode().RequestLeadership(t.Context())) || before.Context.Err() != nil
		})
		leader, after := cluster.AwaitLeader()
		require.Equal(t, before.Term+1, after.Term)
		require.Same(t, followers[0], leader)
	}
}
