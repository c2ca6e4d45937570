package replica_test

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

// startDamageableMember returns a member whose store has keys. damageStore isolates it, and returns once it has opened an empty store.
func startDamageableMember(t *testing.T, cluster *replicatest.Cluster) (member *replicatest.Member, keys []string, damageStore func()) {
	var isDamaged atomic.Bool
	member = cluster.Members[0]
	injectErrors(member, func(op errorfs.Op) error {
		if isDamaged.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && !member.HasQuarantinedStore() {
			member.SetIsolated(true)
			return syscall.EIO
		}
		return nil
	})
	keys = writeKeys(t, cluster.Start(), "key", 1)
	cluster.AwaitCaughtUp()
	return member, keys, func() {
		isDamaged.Store(true)
		replicatest.WaitUntil(t, "the member has an empty store", func() bool {
			node := member.GetNode()
			if value, _ := node.GetValue(keys[0]); value != nil { // the writes flush it to a table, whose first read fails
				leader, leadership := cluster.AwaitLeader()
				err := leader.GetNode().Write(t.Context(), leadership.Term, new(replica.Transaction).Put("large", makeValue("large", 1<<20)))
				isExpected := errors.Is(err, replica.ErrNotLeader) || leader == member && errors.Is(err, replica.ErrUnavailable) // member can win an election
				require.True(t, err == nil || isExpected, "%v", err)
			}
			return member.HasQuarantinedStore() && len(node.GetStatus().WaitingFor) > 0
		})
	}
}

// A caller can have passed AwaitReadIndex, or have read a key that refers to others, before the quarantine.
func TestKeyIsNotAbsentAfterAQuarantine(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3)
	member, keys, damageStore := startDamageableMember(t, cluster)
	transferLeadership(t, cluster.Members[1])
	damageStore()
	_, err := member.GetNode().GetValue(keys[0])
	require.ErrorIs(t, err, replica.ErrUnavailable)
	_, _, err = member.GetNode().GetLast("key")
	require.ErrorIs(t, err, replica.ErrUnavailable)
	member.SetIsolated(false)
	require.Empty(t, listLostKeys(t, cluster, keys))
}

func TestStalledBackupDoesNotDelayAQuarantine(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3)
	member, _, damageStore := startDamageableMember(t, cluster)
	transferLeadership(t, cluster.Members[1])
	reader, writer := io.Pipe()
	defer func() { require.NoError(t, reader.Close()) }()
	go func() { writer.CloseWithError(member.GetNode().Backup(t.Context(), writer)) }()
	_, err := reader.Read(make([]byte, 1))
	require.NoError(t, err)
	damageStore()
}
