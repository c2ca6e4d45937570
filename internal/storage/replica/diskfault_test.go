package replica_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

func TestTableTruncatedWhileOpenIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewDiskCluster(t, 3)
	member, keys := fillStore(t, cluster, 2000) // the scrubber reads them for 2 s
	var isOpen, isTruncated atomic.Bool
	interceptWrites(member, func([]byte) { isOpen.Store(true) })
	member.Config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && isOpen.Load() && !isTruncated.Swap(true) {
			return os.Truncate(op.Path, op.Offset)
		}
		return nil
	}))
	member.Start()
	replicatest.WaitUntil(t, "the store is quarantined", func() bool {
		paths, err := filepath.Glob(filepath.Join(member.Config.DataDirectory, "corrupt-*"))
		return err == nil && len(paths) > 0
	})
	require.Empty(t, listLostKeys(t, cluster, keys))
}

// startFailingTransfer starts a member that needs a transfer. Its operations of the given
// kind in the staging directory return errno while isFailing is set.
func startFailingTransfer(t *testing.T, cluster *replicatest.Cluster, kind errorfs.OpKind, errno error) (member *replicatest.Member, keys []string, isFailing *atomic.Bool) {
	member, isFailing = awaitFollower(cluster), new(atomic.Bool)
	member.Stop()
	keys = writeKeys(t, cluster, "key", 100)
	isFailing.Store(true)
	injectErrors(member, func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == kind && strings.Contains(op.Path, "staging") {
			return errno
		}
		return nil
	})
	member.Start()
	return member, keys, isFailing
}

func TestFullDiskDuringTransferIsReported(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]errorfs.OpKind{"mkdir": errorfs.OpMkdirAll, "create": errorfs.OpCreate, "write": errorfs.OpFileWrite} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newCompactingCluster(t, 3).Start()
			member, keys, isFailing := startFailingTransfer(t, cluster, kind, syscall.ENOSPC)
			replicatest.WaitUntil(t, "the status reports the full disk", func() bool { return member.GetNode().GetStatus().DiskFull })
			keys = append(keys, writeKeys(t, cluster, "later", 5)...)
			isFailing.Store(false)
			require.Empty(t, listLostKeys(t, cluster, keys))
			require.False(t, member.GetNode().GetStatus().DiskFull)
		})
	}
}

func TestWriteErrorDuringTransferStopsTheMember(t *testing.T) {
	t.Parallel()
	cluster := newCompactingCluster(t, 3).Start()
	member, keys, _ := startFailingTransfer(t, cluster, errorfs.OpFileWrite, syscall.EIO)
	replicatest.WaitUntil(t, "the member stops", func() bool { return member.GetNode().Err() != nil })
	require.ErrorContains(t, member.Close(), syscall.EIO.Error())
	member.Disk, member.WrapDisk = member.CopyDisk(), nil
	require.Empty(t, listLostKeys(t, cluster.Start(), keys))
}
