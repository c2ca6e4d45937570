package replica_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

// fileDamage returns the new content of a file that is not empty, or nil to delete it.
type fileDamage func(random *rand.Rand, content []byte) []byte

var fileDamages = map[string]fileDamage{
	"deletion":   func(*rand.Rand, []byte) []byte { return nil },
	"truncation": func(random *rand.Rand, content []byte) []byte { return content[:random.IntN(len(content))] },
	"bit flip": func(random *rand.Rand, content []byte) []byte {
		content[random.IntN(len(content))] ^= 1 << random.IntN(8)
		return content
	},
	"bit flip in the last record": func(_ *rand.Rand, content []byte) []byte {
		content[len(content)-2] ^= 1
		return content
	},
	"zeroed sector": func(random *rand.Rand, content []byte) []byte {
		offset := random.IntN(len(content)) &^ 511
		clear(content[offset:min(offset+512, len(content))])
		return content
	},
}

// damageFile deletes the file if it is empty.
func damageFile(t *testing.T, disk vfs.FS, path string, damage fileDamage, seed uint64) {
	file, err := disk.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, disk.Remove(path))
	if len(content) == 0 {
		return
	}
	if content = damage(rand.New(rand.NewPCG(seed, uint64(len(content)))), content); content != nil {
		file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

// requireWholeOrStopped starts member, and fails if it serves a wrong value of one of keys.
// It returns the error with which the member stopped, or nil once it has served them all.
func requireWholeOrStopped(t *testing.T, member *replicatest.Member, keys []string) error {
	if err := member.Open(); err != nil {
		return err
	}
	node := member.GetNode()
	var wrongKeys []string
	replicatest.WaitUntil(t, "the member serves every key or stops", func() bool {
		err := node.AwaitReadIndex(t.Context())
		for index := 0; index < len(keys) && err == nil; index++ {
			var value []byte
			if value, err = node.GetValue(keys[index]); err == nil && !slices.Equal(value, makeValue(keys[index], valueBytes)) {
				wrongKeys = append(wrongKeys, keys[index])
			}
		}
		return err == nil || node.Err() != nil
	})
	err := member.Close()
	require.Empty(t, wrongKeys)
	return err
}

// fillStore runs a member once for each of keyCounts, and leaves it stopped.
func fillStore(t *testing.T, cluster *replicatest.Cluster, keyCounts ...int) (member *replicatest.Member, keys []string) {
	member = cluster.Members[0]
	for round, keyCount := range keyCounts { // each start flushes the write-ahead log to a table
		keys = append(keys, writeKeys(t, cluster.Start(), fmt.Sprint(round), keyCount)...)
		cluster.AwaitCaughtUp()
		member.Stop()
	}
	return member, keys
}

func TestDamageToAnyFileLosesNothingSilently(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		// The manifest ends with a flush or with a compaction, depending on the number of starts.
		for _, startCount := range []int{2, 3} {
			t.Run(fmt.Sprintf("members=%d/starts=%d", memberCount, startCount), func(t *testing.T) {
				t.Parallel()
				member, keys := fillStore(t, newCompactingCluster(t, memberCount), slices.Repeat([]int{6}, startCount)...)
				damageEachFile(t, member, keys)
			})
		}
	}
}

func damageEachFile(t *testing.T, member *replicatest.Member, keys []string) {
	intactDisk := member.Disk
	for _, path := range listStoreFiles(t, intactDisk, "") {
		for name, damage := range fileDamages {
			for seed := range *seedCount / 4 {
				t.Run(fmt.Sprintf("%s/%s/seed=%d", intactDisk.PathBase(path), name, seed), func(t *testing.T) {
					member.Disk = vfs.NewCrashableMem()
					_, err := vfs.Clone(intactDisk, member.Disk, "/data", "/data", vfs.CloneSync)
					require.NoError(t, err)
					damageFile(t, member.Disk, path, damage, seed)
					if requireWholeOrStopped(t, member, keys) != nil {
						err = requireWholeOrStopped(t, member, keys) // the first start must not hide the damage
						require.True(t, len(member.Config.Members) == 1 || err == nil, "the member does not catch up: %v", err)
					}
				})
			}
		}
	}
}

func TestSingleMemberRefusesDamagedLogUntilWatermarkIsDeleted(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 1).Start()
		keys, member := writeKeys(t, cluster, "key", 2), cluster.Members[0]
		member.Crash()
		for _, path := range listStoreFiles(t, member.Disk, ".log") {
			damageFile(t, member.Disk, path, func(_ *rand.Rand, content []byte) []byte {
				return content[:max(0, strings.Index(string(content), keys[1]))]
			}, 0)
		}
		err := member.Open()
		require.ErrorContains(t, err, "acknowledged writes are missing")
		require.ErrorContains(t, err, `delete "`+storePath+`/WATERMARK"`)
		removeFiles(t, member.Disk, "WATERMARK")
		require.Equal(t, []string{"c0:" + keys[1]}, listLostKeys(t, cluster.Start(), keys))
	})
}
