package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/internal/storage/segment"
)

const (
	mebibyte = 1 << 20
	// largeValueCount values of one mebibyte fill three segments and a half.
	largeValueCount = 56
	// partCount keeps the blocks of tables small. Pebble searches a damaged block for a flipped bit, in quadratic time.
	partCount = 64
)

func getLargeKey(index int) string { return fmt.Sprintf("large/%03d", index) }

func writeLargeValues(t *testing.T, cluster *replicatest.Cluster) {
	for index := range largeValueCount {
		var transaction replica.Transaction
		for part := range partCount {
			key := fmt.Sprintf("%s/%02d", getLargeKey(index), part)
			transaction.Put(key, makeValue(key, mebibyte/partCount))
		}
		commitTransaction(t, cluster, &transaction)
	}
}

// computeContentSegment returns the checksum of all pairs that node has applied.
func computeContentSegment(t *testing.T, node *replica.Node) segment.Segment {
	var builder segment.Builder
	require.NoError(t, node.ScanPrefix("", func(key string, value []byte) error {
		builder.AddPair([]byte(key), value)
		return nil
	}))
	return builder.TakeSegment()
}

// limitedConnection fails every large write once the members together have sent more than limit bytes in such writes.
type limitedConnection struct {
	net.Conn
	sentBytes, limit *atomic.Int64
}

func (c limitedConnection) Write(data []byte) (int, error) {
	if len(data) < 2*valueBytes {
		return c.Conn.Write(data)
	}
	if c.sentBytes.Load() > c.limit.Load() {
		return 0, errors.Join(io.ErrClosedPipe, c.Close())
	}
	c.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func listStagedFiles(member *replicatest.Member) []string {
	names, _ := member.Disk.List("/data/staging") // a missing directory has none
	return names
}

func overwriteStagedFiles(t *testing.T, member *replicatest.Member) {
	for _, name := range listStagedFiles(member) {
		file, err := member.Disk.OpenReadWrite("/data/staging/"+name, "")
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 1000)
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

func TestInterruptedTransferResumes(t *testing.T) {
	t.Parallel()
	const interruptedAfterBytes = 40 * mebibyte
	for name, test := range map[string]struct {
		interrupt                  func(t *testing.T, cluster *replicatest.Cluster, receiver *replicatest.Member)
		minMebibytes, maxMebibytes int64
	}{
		"broken connection": {func(*testing.T, *replicatest.Cluster, *replicatest.Member) {}, 16, 19},
		"power loss":        {func(_ *testing.T, _ *replicatest.Cluster, receiver *replicatest.Member) { receiver.Crash() }, 16, 26},
		"deleted key": {func(t *testing.T, cluster *replicatest.Cluster, _ *replicatest.Member) {
			commitTransaction(t, cluster, new(replica.Transaction).Delete(getLargeKey(20)+"/07"))
		}, 46, 50}, // also the first segment, which has the checkpoints
		"damaged files": {func(t *testing.T, _ *replicatest.Cluster, receiver *replicatest.Member) {
			receiver.Stop()
			overwriteStagedFiles(t, receiver)
		}, largeValueCount, largeValueCount + 1},
	} {
		t.Run(name, func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := newCompactingCluster(t, 3)
				var sentBytes, limit atomic.Int64
				limit.Store(1 << 40)
				for _, member := range cluster.Members {
					member.WrapConnection = func(connection net.Conn) net.Conn { return limitedConnection{connection, &sentBytes, &limit} }
				}
				receiver := awaitFollower(cluster.Start())
				receiver.Stop()
				writeLargeValues(t, cluster)
				writeKeys(t, cluster, "z", 20) // the log then has no large entry
				limit.Store(sentBytes.Load() + interruptedAfterBytes)
				receiver.Start()
				replicatest.WaitUntil(t, "the transfer is interrupted", func() bool { return sentBytes.Load() > limit.Load() })
				test.interrupt(t, cluster, receiver)

				sentBytes.Store(0)
				cluster.Start().AwaitCaughtUp()
				leader, _ := cluster.AwaitLeader()
				require.Equal(t, computeContentSegment(t, leader.GetNode()), computeContentSegment(t, receiver.GetNode()))
				require.GreaterOrEqual(t, sentBytes.Load()/mebibyte, test.minMebibytes)
				require.LessOrEqual(t, sentBytes.Load()/mebibyte, test.maxMebibytes)
				replicatest.WaitUntil(t, "the staged files are deleted", func() bool { return len(listStagedFiles(receiver)) == 0 })
			})
		})
	}
}

func TestStagedFilesAreDeletedAfterACatchUpFromTheLog(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		member := awaitFollower(cluster)
		member.Stop()
		keys := writeKeys(t, cluster, "key", 3)
		require.NoError(t, member.Disk.MkdirAll("/data/staging/store", 0o700))
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))
		replicatest.WaitUntil(t, "the staged files are deleted", func() bool { return len(listStagedFiles(member)) == 0 })
	})
}

func takeIncrementalBackup(t *testing.T, node *replica.Node, base []byte) []byte {
	segments, err := replica.ListBackupSegments(bytes.NewReader(base))
	require.NoError(t, err)
	var backup bytes.Buffer
	require.NoError(t, node.Backup(t.Context(), &backup, segments...))
	return backup.Bytes()
}

func restoreChain(directory string, backups ...[]byte) error {
	var readers []io.Reader
	for _, backup := range backups {
		readers = append(readers, bytes.NewReader(backup))
	}
	return replica.Restore(directory, readers...)
}

func TestChainOfIncrementalBackupsRestoresTheLastState(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 1).Start()
	writeLargeValues(t, cluster)
	node, random := cluster.Members[0].GetNode(), rand.New(rand.NewPCG(46, 0))
	var full bytes.Buffer
	require.NoError(t, node.Backup(t.Context(), &full))
	backups := [][]byte{full.Bytes()}
	for _, change := range []*replica.Transaction{
		newPut("z"), new(replica.Transaction).Delete(getLargeKey(random.IntN(largeValueCount)) + "/07"),
		newPut(getLargeKey(random.IntN(largeValueCount)) + "/inserted"), newPut(getLargeKey(random.IntN(largeValueCount)) + "/07"),
		new(replica.Transaction).DeletePrefix("large/00"),
	} {
		commitTransaction(t, cluster, change)
		backups = append(backups, takeIncrementalBackup(t, node, backups[len(backups)-1]))
		require.Less(t, len(backups[len(backups)-1]), 34*mebibyte, "one segment has the checkpoints, and one the change")
	}
	require.Less(t, len(takeIncrementalBackup(t, node, backups[len(backups)-1])), 4<<10, "nothing has changed")

	restored := replicatest.NewDiskCluster(t, 1)
	directory := restored.Members[0].Config.DataDirectory
	require.ErrorIs(t, restoreChain(directory, backups[1:]...), replica.ErrMissingBase)
	require.Error(t, restoreChain(directory, backups[0], backups[1][:len(backups[1])-1]))
	require.NoError(t, restoreChain(directory, backups...))
	names, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(names, func(entry os.DirEntry) bool { return entry.Name() == "staging" }))
	restored.Start().AwaitCaughtUp()
	require.Equal(t, computeContentSegment(t, node), computeContentSegment(t, restored.Members[0].GetNode()))
}
