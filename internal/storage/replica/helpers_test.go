package replica_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

const valueBytes = 4 << 10

// makeValue returns incompressible bytes that depend only on key.
func makeValue(key string, length int) []byte {
	value := make([]byte, length)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(value)
	return value
}

func newPut(key string) *replica.Transaction {
	return new(replica.Transaction).Put(key, makeValue(key, valueBytes))
}

// commitTransaction repeats an idempotent transaction through changes of leader.
func commitTransaction(t testing.TB, cluster *replicatest.Cluster, transaction *replica.Transaction) {
	t.Helper()
	for {
		leader, leadership := cluster.AwaitLeader()
		err := leader.GetNode().Write(t.Context(), leadership.Term, transaction)
		if err == nil {
			return
		}
		require.ErrorIs(t, err, replica.ErrNotLeader)
	}
}

func writeKeys(t testing.TB, cluster *replicatest.Cluster, prefix string, count int) (keys []string) {
	t.Helper()
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s/%d", prefix, index))
		commitTransaction(t, cluster, newPut(keys[index]))
	}
	return keys
}

// listLostKeys returns the keys that some member lacks after it has caught up.
func listLostKeys(t testing.TB, cluster *replicatest.Cluster, keys []string) (lost []string) {
	t.Helper()
	cluster.AwaitCaughtUp()
	for _, member := range cluster.Members {
		for _, key := range keys {
			value, err := member.GetNode().GetValue(key)
			require.NoError(t, err)
			if string(value) != string(makeValue(key, valueBytes)) {
				lost = append(lost, member.Config.Name+":"+key)
			}
		}
	}
	return lost
}

func awaitFollower(cluster *replicatest.Cluster) *replicatest.Member {
	cluster.AwaitCaughtUp()
	leader, _ := cluster.AwaitLeader()
	return cluster.ListOthers(leader)[0]
}

func newCompactingCluster(t testing.TB, memberCount int) *replicatest.Cluster {
	cluster := replicatest.NewCluster(t, memberCount)
	for _, member := range cluster.Members {
		member.Config.LogRetentionBytes = 16 * valueBytes
		member.Config.TickInterval = 20 * time.Millisecond
	}
	return cluster
}
