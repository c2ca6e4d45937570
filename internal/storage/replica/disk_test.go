package replica_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

const storePath = "/data/store-v5"

// listStoreFiles returns the paths of the store's files whose names contain pattern.
func listStoreFiles(t *testing.T, disk vfs.FS, pattern string) (paths []string) {
	names, err := disk.List(storePath)
	require.NoError(t, err)
	for _, name := range names {
		if strings.Contains(name, pattern) {
			paths = append(paths, disk.PathJoin(storePath, name))
		}
	}
	require.NotEmpty(t, paths)
	return paths
}

// overwriteFiles damages a range, given in percent of the length, of each matching file.
func overwriteFiles(t *testing.T, disk vfs.FS, pattern string, startPercent, endPercent int64) {
	for _, path := range listStoreFiles(t, disk, pattern) {
		file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, int(info.Size()*(endPercent-startPercent)/100)), info.Size()*startPercent/100)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func removeFiles(t *testing.T, disk vfs.FS, pattern string) {
	for _, path := range listStoreFiles(t, disk, pattern) {
		require.NoError(t, disk.Remove(path))
	}
}

func TestCorruptStoreIsQuarantinedAndRebuilt(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testing.T, vfs.FS){
		"all files":      func(t *testing.T, disk vfs.FS) { overwriteFiles(t, disk, "", 0, 100) },
		"manifest":       func(t *testing.T, disk vfs.FS) { overwriteFiles(t, disk, "MANIFEST", 0, 50) },
		"manifest tail":  func(t *testing.T, disk vfs.FS) { overwriteFiles(t, disk, "MANIFEST", 90, 100) },
		"data blocks":    func(t *testing.T, disk vfs.FS) { overwriteFiles(t, disk, ".sst", 30, 31) },
		"log blocks":     func(t *testing.T, disk vfs.FS) { overwriteFiles(t, disk, ".sst", 80, 81) },
		"missing tables": func(t *testing.T, disk vfs.FS) { removeFiles(t, disk, ".sst") },
		"missing marker": func(t *testing.T, disk vfs.FS) { removeFiles(t, disk, "marker") },
	} {
		t.Run(name, func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := replicatest.NewCluster(t, 3).Start()
				keys := writeKeys(t, cluster, "first", 50)
				member := awaitFollower(cluster)
				member.Stop()
				member.Start() // flushes the write-ahead log to tables
				keys = append(keys, writeKeys(t, cluster, "second", 50)...)
				cluster.AwaitCaughtUp()
				member.Stop()
				member.Start()
				member.Stop()
				damage(t, member.Disk)

				member.Start()
				replicatest.WaitUntil(t, "the store is quarantined", func() bool { return member.HasQuarantinedStore() })
				require.Empty(t, listLostKeys(t, cluster, keys))
			})
		})
	}
}

func TestDamagedWriteAheadLogLosesNothing(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		keys := writeKeys(t, cluster, "key", 100)
		member := awaitFollower(cluster)
		member.Crash()
		overwriteFiles(t, member.Disk, ".log", 50, 100)
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
	})
}

func TestCorruptionOfEveryCopyDoesNotCreateEmptyCluster(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		single, triple := replicatest.NewCluster(t, 1).Start(), replicatest.NewCluster(t, 3).Start()
		for _, cluster := range []*replicatest.Cluster{single, triple} {
			writeKeys(t, cluster, "key", 1)
			for _, member := range cluster.Members {
				member.Stop()
				overwriteFiles(t, member.Disk, "", 0, 100)
			}
		}
		require.ErrorContains(t, single.Members[0].Open(), "restore a backup")
		require.False(t, single.Members[0].HasQuarantinedStore())
		require.ErrorIs(t, triple.Start().Members[0].GetNode().AwaitReadIndex(t.Context()), replica.ErrUnavailable)
	})
}

func TestLaterFormatVersionIsRefused(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		member := replicatest.NewCluster(t, 3).Members[0]
		require.NoError(t, member.Disk.MkdirAll("/data/store-v6", 0o700))
		err := member.Open()
		require.ErrorIs(t, err, replica.ErrUnsupportedFormat)
		require.ErrorContains(t, err, "has version 6")
		require.False(t, member.HasQuarantinedStore())
	})
}

// fillableFS fails with ENOSPC, in the middle of a write, while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (fs fillableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.isFull.Load() {
		return nil, syscall.ENOSPC
	}
	file, err := fs.FS.Create(name, category)
	return &fillableFile{File: file, isFull: fs.isFull}, err
}

type fillableFile struct {
	vfs.File
	isFull    *atomic.Bool
	hasFailed bool
}

func (f *fillableFile) Write(data []byte) (count int, err error) {
	if !f.isFull.Load() {
		return f.File.Write(data)
	}
	if !f.hasFailed {
		f.hasFailed = true
		count, _ = f.File.Write(data[:len(data)/2])
	}
	return count, syscall.ENOSPC
}

func startFillableCluster(t *testing.T, memberCount int) (*replicatest.Cluster, map[*replicatest.Member]*atomic.Bool) {
	cluster, isFull := replicatest.NewCluster(t, memberCount), make(map[*replicatest.Member]*atomic.Bool)
	for _, member := range cluster.Members {
		isFull[member] = new(atomic.Bool)
		member.WrapDisk = func(fs vfs.FS) vfs.FS { return fillableFS{fs, isFull[member]} }
	}
	cluster.Start().AwaitCaughtUp()
	return cluster, isFull
}

func TestFullDisksStopAcknowledgementsUntilSpaceReturns(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		cluster, isFull := startFillableCluster(t, memberCount)
		keys := writeKeys(t, cluster, "before", 5)
		leader, leadership := cluster.AwaitLeader()
		for _, flag := range isFull {
			flag.Store(true)
		}
		require.ErrorIs(t, leader.GetNode().Write(t.Context(), leadership.Term, newPut("refused")), replica.ErrUnavailable)
		replicatest.WaitUntil(t, "the status reports the full disk", func() bool { return leader.GetNode().GetStatus().DiskFull })
		value, err := leader.GetNode().GetValue(keys[0])
		require.NoError(t, err)
		require.NotNil(t, value)

		for _, flag := range isFull {
			flag.Store(false)
		}
		keys = append(keys, writeKeys(t, cluster, "after", 5)...)
		_, resumed := cluster.AwaitLeader()
		require.Greater(t, resumed.Term, leadership.Term)
		for _, member := range cluster.Members {
			member.Crash()
		}
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
		require.False(t, leader.HasQuarantinedStore())
	}
}

func TestLeaderWithFullDiskIsReplacedAndCanBeClosed(t *testing.T) {
	t.Parallel()
	cluster, isFull := startFillableCluster(t, 3)
	leader, _ := cluster.AwaitLeader()
	isFull[leader].Store(true)
	keys := writeKeys(t, cluster, "key", 5)
	replicatest.WaitUntil(t, "the status reports the full disk", func() bool { return leader.GetNode().GetStatus().DiskFull })
	require.ErrorContains(t, leader.GetNode().Close(), "the disk is full")
	isFull[leader].Store(false)
	replicatest.WaitUntil(t, "the store is closed", func() bool { return leader.GetNode().Close() == nil })
	leader.Crash()
	require.Empty(t, listLostKeys(t, cluster.Start(), keys))
}

func TestOpenOnFullDiskFailsWithoutQuarantine(t *testing.T) {
	t.Parallel()
	cluster, isFull := startFillableCluster(t, 3)
	keys := writeKeys(t, cluster, "key", 5)
	member := awaitFollower(cluster)
	member.Crash()
	isFull[member].Store(true)
	require.ErrorContains(t, member.Open(), syscall.ENOSPC.Error())
	require.False(t, member.HasQuarantinedStore())
	isFull[member].Store(false)
	replicatest.WaitUntil(t, "the failed start has released its lock", func() bool { return member.Open() == nil })
	require.Empty(t, listLostKeys(t, cluster, keys))
}
