package replica_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

func injectErrors(member *replicatest.Member, inject errorfs.InjectorFunc) {
	member.WrapDisk = func(fs vfs.FS) vfs.FS { return errorfs.Wrap(fs, inject) }
}

func TestWriteErrorStopsTheMember(t *testing.T) {
	t.Parallel()
	// Each value is written to the write-ahead log in 128 blocks with an fsync, and then in 128 without.
	for name, test := range map[string]struct {
		suffix       string
		successCount int64
	}{
		"synced log write":   {".log", 0},
		"unsynced log write": {".log", 131},
		"table write":        {".sst", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := replicatest.NewCluster(t, 1)
			var isFailing atomic.Bool
			var writeCount atomic.Int64
			injectErrors(cluster.Members[0], func(op errorfs.Op) error {
				if isFailing.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, test.suffix) && writeCount.Add(1) > test.successCount {
					return syscall.EIO
				}
				return nil
			})
			member, leadership := cluster.Start().AwaitLeader()
			keys, node := writeKeys(t, cluster, "key", 1), member.GetNode()
			isFailing.Store(true)
			var err error
			for err == nil {
				err = node.Write(t.Context(), leadership.Term, new(replica.Transaction).Put("large", makeValue("large", 4<<20)))
				time.Sleep(20 * time.Millisecond) // an unsynced write fails while no commit waits for it
			}
			replicatest.WaitUntil(t, "the member stops", func() bool { return node.Err() != nil })
			require.Empty(t, node.GetStatus().Leader)
			require.ErrorContains(t, member.Close(), syscall.EIO.Error())

			member.Disk, member.WrapDisk = member.CopyDisk(), nil
			require.Empty(t, listLostKeys(t, cluster.Start(), keys))
		})
	}
}

func TestMemberWithHungDiskDoesNotReportThatItLeads(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 1)
	var isHung atomic.Bool
	injectErrors(cluster.Members[0], func(errorfs.Op) error {
		if isHung.Load() {
			<-t.Context().Done()
		}
		return nil
	})
	member, leadership := cluster.Start().AwaitLeader()
	isHung.Store(true)
	go func() { _ = member.GetNode().Write(t.Context(), leadership.Term, newPut("key")) }()
	replicatest.WaitUntil(t, "the status has no leader", func() bool { return member.GetNode().GetStatus().Leader == "" })
}

func TestUnreadableBlockIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3)
	member, keys := fillStore(t, cluster, 100, 1)
	injectErrors(member, func(op errorfs.Op) error {
		// A start does not read the block at these offsets.
		if op.Kind == errorfs.OpFileReadAt && op.Offset > 100<<10 && op.Offset < 140<<10 && !member.HasQuarantinedStore() {
			return syscall.EIO
		}
		return nil
	})
	member.Start()
	replicatest.WaitUntil(t, "the store is quarantined", func() bool { return member.HasQuarantinedStore() })
	require.Empty(t, listLostKeys(t, cluster, keys))
}
