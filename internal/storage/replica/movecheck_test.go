package replica_test

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

// configureOwnAddress changes member's own entry in Config.Members, but not the address at which its next start listens.
func configureOwnAddress(member *replicatest.Member, address string) {
	member.WrapDisk = func(fs vfs.FS) vfs.FS { // Open calls it after it has selected the listener's address
		member.Config.Members[member.Config.Name] = address
		return fs
	}
}

func TestMoveOfTheLeaderToItsOutdatedAddressIsRefusedWithABareMajority(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		cluster.AwaitCaughtUp()
		original := cluster.Members[0]
		original.Stop()
		moved := original.NewReplacement("second.invalid:1")
		configureOwnAddress(moved, "c0.invalid:1")
		moved.Start()
		require.NoError(t, setMemberAddress(t, cluster, "c0", "second.invalid:1"))
		cluster.Members[0] = moved
		cluster.AwaitCaughtUp()
		cluster.Members[2].Stop()
		transferLeadership(t, moved)
		require.ErrorContains(t, setMemberAddress(t, cluster, "c0", "c0.invalid:1"), `would end the quorum while members ["c2"]`)
	})
}

func TestRepeatedMoveWithAnotherSpellingKeepsABareMajorityAvailable(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3)
		configureOwnAddress(cluster.Members[1], "alias.invalid:1")
		cluster.Start().AwaitCaughtUp()
		transferLeadership(t, cluster.Members[0])
		cluster.Members[2].Stop()
		cluster.Members = cluster.Members[:2]
		require.NoError(t, setMemberAddress(t, cluster, "c1", "c1.invalid:1"))
		require.Empty(t, listLostKeys(t, cluster, writeKeys(t, cluster, "key", 1)))
	})
}

func TestMoveIsRefusedWhileAConnectedMemberCannotWrite(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3)
	var diskLock sync.RWMutex
	cluster.Members[2].WrapDisk = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			diskLock.RLock()
			defer diskLock.RUnlock()
			return nil
		}))
	}
	cluster.Start().AwaitCaughtUp()
	transferLeadership(t, cluster.Members[0])
	diskLock.Lock()
	defer diskLock.Unlock()
	require.ErrorContains(t, setMemberAddress(t, cluster, "c1", "wrong.invalid:1"), `would end the quorum while members ["c2"]`)
}

func TestMoveOfOneOfTwoMembersRequiresAProcessAtTheAddress(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 2).Start()
		for _, name := range []string{"c0", "c1"} {
			require.ErrorContains(t, setMemberAddress(t, cluster, name, "wrong.invalid:1"), `does not answer at "wrong.invalid:1"`)
		}
		for _, previous := range cluster.Members { // first the leader, and then the follower
			transferLeadership(t, cluster.Members[0])
			moveMember(t, cluster, previous, previous.Config.Name+"-second.invalid:1")
		}
		require.Empty(t, listLostKeys(t, cluster, writeKeys(t, cluster, "key", 1)))
	})
}
