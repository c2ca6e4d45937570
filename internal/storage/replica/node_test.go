package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

func TestWritesReachEveryMember(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := replicatest.NewCluster(t, memberCount).Start()
				require.Empty(t, listLostKeys(t, cluster, writeKeys(t, cluster, "key", 10)))
			})
		})
	}
}

func TestTransactions(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		leader, leadership := replicatest.NewCluster(t, 1).Start().AwaitLeader()
		node := leader.GetNode()
		write := func(transaction *replica.Transaction) error {
			return node.Write(t.Context(), leadership.Term, transaction)
		}
		one, two := []byte("1"), []byte("2")

		require.NoError(t, write(new(replica.Transaction).Put("a/1", one).Put("a/2", two).Put("b", one).Put("empty", nil).Require("b", nil)))
		require.ErrorIs(t, write(new(replica.Transaction).Put("c", one).Require("b", nil)), replica.ErrConflict)
		require.ErrorIs(t, write(new(replica.Transaction).Put("c", one).Require("b", two)), replica.ErrConflict)
		require.ErrorIs(t, write(new(replica.Transaction).Put("c", one).Require("empty", nil)), replica.ErrConflict)
		require.ErrorIs(t, write(new(replica.Transaction).Put("c", make([]byte, replica.MaxTransactionBytes))), replica.ErrTooLarge)
		key, value, err := node.GetLast("a/")
		require.NoError(t, err)
		require.Equal(t, "a/2=2", key+"="+string(value))

		require.NoError(t, write(new(replica.Transaction).Require("empty", []byte{}).DeletePrefix("a/").Delete("empty")))
		var keys []string
		require.NoError(t, node.ScanPrefix("", func(key string, _ []byte) error {
			keys = append(keys, key)
			return nil
		}))
		require.Equal(t, []string{"b"}, keys)

		leader.Stop()
		_, err = node.GetValue("b")
		require.ErrorIs(t, err, replica.ErrClosed)
		require.ErrorIs(t, write(newPut("c")), replica.ErrUnavailable)
	})
}

func TestLargestTransactionIsReplicated(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		const length = replica.MaxTransactionBytes - 64
		commitTransaction(t, cluster, new(replica.Transaction).Put("large", make([]byte, length)))
		value, err := awaitFollower(cluster).GetNode().GetValue("large")
		require.NoError(t, err)
		require.Len(t, value, length)
	})
}

func TestIsolatedLeaderNeitherWritesNorReads(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		cluster.AwaitCaughtUp()
		deposed, leadership := cluster.AwaitLeader()
		deposed.SetIsolated(true)

		readErrors := make(chan error, 1)
		go func() { readErrors <- deposed.GetNode().AwaitReadIndex(t.Context()) }()
		require.ErrorIs(t, deposed.GetNode().Write(t.Context(), leadership.Term, newPut("uncommitted")), replica.ErrNotLeader)
		require.Error(t, leadership.Context.Err())
		keys := writeKeys(t, cluster, "key", 3)
		require.ErrorContains(t, <-readErrors, "no quorum")

		deposed.SetIsolated(false)
		leader, _ := cluster.AwaitLeader()
		require.ErrorIs(t, leader.GetNode().Write(t.Context(), leadership.Term, newPut("fenced")), replica.ErrNotLeader)
		require.Empty(t, listLostKeys(t, cluster, keys))
		require.Len(t, listLostKeys(t, cluster, []string{"uncommitted", "fenced"}), 2*len(cluster.Members))
	})
}

func TestOpenRefusesInvalidConfiguration(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		for expected, change := range map[string]func(*replica.Config){
			`name "c9" is not in members`:       func(config *replica.Config) { config.Name = "c9" },
			`"c0=host" is not NAME=HOST:PORT`:   func(config *replica.Config) { config.Members["c0"] = "host" },
			"data directory path is empty":      func(config *replica.Config) { config.DataDirectory = "" },
			`the store was created with ["c0"]`: func(config *replica.Config) { config.Members["c1"] = "c1.invalid:1" },
		} {
			member := replicatest.NewCluster(t, 1).Start().Members[0]
			member.Stop()
			change(&member.Config)
			require.ErrorContains(t, member.Open(), expected)
		}
	})
}

func TestOpenRefusesDirectoryInUse(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		member := replicatest.NewCluster(t, 3).Members[0]
		member.Start()
		require.ErrorContains(t, member.Open(), `lock data directory "/data"`)
	})
}
