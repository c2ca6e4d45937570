package replica_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

func TestRestartWhileTheThirdMemberIsDeadWaitsForARemedy(t *testing.T) {
	t.Parallel()
	for name, applyRemedy := range map[string]func(restarted, dead *replicatest.Member){
		"trusted disk": func(restarted, _ *replicatest.Member) {
			restarted.Stop()
			restarted.Config.TrustDisk = true
			restarted.Start()
		},
		"empty replacement": func(_, dead *replicatest.Member) { dead.Disk = vfs.NewCrashableMem(); dead.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := newCompactingCluster(t, 3).Start()
				cluster.AwaitCaughtUp()
				restarted, dead := cluster.Members[0], cluster.Members[2]
				dead.Crash()
				keys := writeKeys(t, cluster, "before", 3)
				restarted.Stop()
				restarted.Start()
				err := restarted.GetNode().AwaitReadIndex(t.Context())
				require.ErrorContains(t, err, `is waiting for members ["c2"]`)
				require.ErrorContains(t, err, "start a coordinator with its name and an empty data directory")
				applyRemedy(restarted, dead)
				keys = append(keys, writeKeys(t, cluster, "after", 3)...)
				require.Empty(t, listLostKeys(t, cluster.Start(), keys))
			})
		})
	}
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
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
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
	})
}
