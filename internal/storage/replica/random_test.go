package replica_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

var seedCount = flag.Uint64("seed-count", 4, "number of seeds for TestRandomFaults")

const faultRoundCount = 8

func TestRandomFaults(t *testing.T) {
	runRandomFaults(t, func(*testing.T, *replicatest.Cluster) {})
}

func TestRandomFaultsDuringLeadershipTransfers(t *testing.T) {
	runRandomFaults(t, func(t *testing.T, cluster *replicatest.Cluster) {
		_, leadership := cluster.AwaitLeader()
		replicatest.WaitUntil(t, "a transfer has ended the leadership", func() bool {
			for _, member := range cluster.Members { // the requests race with each other and with the crashes
				assert.NoError(t, member.GetNode().RequestLeadership(t.Context()))
			}
			return leadership.Context.Err() != nil
		})
	})
}

func runRandomFaults(t *testing.T, beforeCrash func(*testing.T, *replicatest.Cluster)) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			cluster := newCompactingCluster(t, 3+2*int(seed%2)).Start()
			schedule := faultSchedule{
				random: rand.New(rand.NewPCG(seed, 0)), cluster: cluster, load: startWorkload(t, cluster),
				oldDisks: make(map[*replicatest.Member]*vfs.MemFS), beforeCrash: func() { beforeCrash(t, cluster) },
			}
			for range faultRoundCount {
				schedule.runRound()
			}
			require.Empty(t, listLostKeys(t, cluster, schedule.load.stop()))
		})
	}
}

type faultSchedule struct {
	random   *rand.Rand
	cluster  *replicatest.Cluster
	load     *workload
	oldDisks map[*replicatest.Member]*vfs.MemFS
	// beforeCrash runs in each round, while some members may be isolated.
	beforeCrash func()
}

func (s *faultSchedule) chooseMembers(count int) (members []*replicatest.Member) {
	for _, index := range s.random.Perm(len(s.cluster.Members))[:count] {
		members = append(members, s.cluster.Members[index])
	}
	return members
}

// runRound lets a minority lag, crashes any number of members, rolls back or
// wipes a minority of the disks, and restarts the members in random order.
func (s *faultSchedule) runRound() {
	memberCount := len(s.cluster.Members)
	minority := memberCount / 2
	s.cluster.AwaitCaughtUp()
	for _, member := range s.cluster.Members {
		if s.oldDisks[member] == nil || s.random.IntN(2) == 0 {
			s.oldDisks[member] = member.CopyDisk()
		}
	}
	isolated := s.chooseMembers(s.random.IntN(minority + 1))
	for _, member := range isolated {
		member.SetIsolated(true)
	}
	s.load.awaitWrites(1 + s.random.IntN(40))

	s.beforeCrash()
	crashed := s.chooseMembers(1 + s.random.IntN(memberCount))
	for index, member := range crashed {
		member.Crash()
		if index < minority {
			s.damageDisk(member)
		}
	}
	for _, member := range isolated {
		member.SetIsolated(false)
	}
	for _, index := range s.random.Perm(len(crashed)) {
		crashed[index].Start()
	}
	s.load.awaitWrites(1)
	if s.random.IntN(2) == 0 { // possibly while it catches up
		crashed[0].Crash()
		crashed[0].Start()
	}
}

func (s *faultSchedule) damageDisk(member *replicatest.Member) {
	switch s.random.IntN(4) {
	case 0:
		member.Disk = vfs.NewCrashableMem()
	case 1, 2:
		member.Disk, s.oldDisks[member] = s.oldDisks[member], nil
	}
}
