package archive

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
)

func readBackup(t *testing.T, store *Archive) []byte {
	var backup bytes.Buffer
	require.NoError(t, store.Backup(t.Context(), &backup))
	return backup.Bytes()
}

func createBackup(t *testing.T) ([]byte, snapshot.Manifest) {
	store, writer := startArchive(t)
	manifest := publishSweep(t, writer)
	return readBackup(t, store), manifest
}

// restoreCluster restores backup on the first member and starts the others empty.
func restoreCluster(t *testing.T, memberCount int, backup []byte) *replicatest.Cluster {
	cluster := replicatest.NewDiskCluster(t, memberCount)
	require.NoError(t, Restore(cluster.Members[0].Config.DataDirectory, bytes.NewReader(backup)))
	cluster.Start().AwaitCaughtUp()
	return cluster
}

func TestRestoredClusterContinuesNumbersAndTerms(t *testing.T) {
	t.Parallel()
	backup, first := createBackup(t)
	cluster := restoreCluster(t, 3, backup)
	_, writer := awaitWriter(cluster)
	require.Greater(t, writer.term, uint64(100_000))
	second := publishSweep(t, writer)
	require.Greater(t, second.Number, first.Number)

	member := cluster.Members[0]
	member.Stop()
	require.ErrorIs(t, Restore(member.Config.DataDirectory, bytes.NewReader(backup)), os.ErrExist)
	require.NoError(t, os.RemoveAll(member.Config.DataDirectory))
	require.NoError(t, Restore(member.Config.DataDirectory, bytes.NewReader(backup)))
	cluster.Start().AwaitCaughtUp()
	for _, member := range cluster.Members { // the old backup has not replaced later data
		requirePublished(t, New(member.GetNode()), first)
		requirePublished(t, New(member.GetNode()), second)
	}
	store, writer := awaitWriter(cluster)
	requireSchedulePaused(t, store, false)
	require.Equal(t, second.Number+1, publishSweep(t, writer).Number)
}

func requireSchedulePaused(t *testing.T, store *Archive, expected bool) {
	t.Helper()
	isPaused, err := store.IsSchedulePaused(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, isPaused)
}

func TestRepeatedRestoresReuseNoNumberOrTerm(t *testing.T) {
	t.Parallel()
	store, writer := startArchive(t)
	publishSweep(t, writer)
	backup := readBackup(t, store)
	lostNumber, lostTerm := publishSweep(t, writer).Number, writer.term
	for range 2 {
		_, writer = awaitWriter(restoreCluster(t, 1, backup))
		number := publishSweep(t, writer).Number
		require.Greater(t, number, lostNumber)
		require.Greater(t, writer.term, lostTerm)
		lostNumber, lostTerm = number, writer.term
	}
}

func TestEachRestorePausesTheScheduleUntilASweepIsRequested(t *testing.T) {
	t.Parallel()
	store, writer := startArchive(t)
	createSweep(t, writer)
	for range 2 {
		requireSchedulePaused(t, store, false)
		cluster := restoreCluster(t, 1, readBackup(t, store))
		cluster.Members[0].Stop()
		store, writer = awaitWriter(cluster.Start())
		require.NoError(t, getError(writer.CreateSweep(t.Context(), measurement.Sweep{ScheduledFor: makeTime(6)})))
		requireSchedulePaused(t, store, true)
		createSweep(t, writer)
	}
}

func TestDiskFromBeforeARestoreIsRefused(t *testing.T) {
	t.Parallel()
	earlier := replicatest.NewDiskCluster(t, 3).Start()
	store, writer := awaitWriter(earlier)
	publishSweep(t, writer)
	backup := readBackup(t, store)
	for range 2 { // the second disk is from the first restore of the same backup
		_, writer = awaitWriter(earlier)
		publishSweep(t, writer)
		earlier.AwaitCaughtUp()
		earlier.Members[1].Stop()
		restored := restoreCluster(t, 3, backup)
		member := restored.Members[2]
		member.Stop()
		member.Config.DataDirectory = earlier.Members[1].Config.DataDirectory
		require.ErrorContains(t, member.Open(), "is from before the restore")
		earlier = restored
	}
}

func TestDamagedBackupIsRefused(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		backup, _ := createBackup(t)
		directory := t.TempDir()
		for offset := len(backup) - 1; offset >= 0; offset -= 37 { // 37 bytes is the length of the checksum frame
			require.Error(t, Restore(directory, bytes.NewReader(backup[:offset])), "truncated at %d", offset)
			damaged := bytes.Clone(backup)
			damaged[offset] ^= 1
			require.Error(t, Restore(directory, bytes.NewReader(damaged)), "changed at %d", offset)
		}
		require.ErrorContains(t, Restore(directory, bytes.NewReader(backup[:len(backup)-37])), "truncated")
		require.NoError(t, Restore(directory, bytes.NewReader(backup)), "a refused backup leaves no store")
	})
}

func TestRestoreVoidsReplacedAddresses(t *testing.T) {
	t.Parallel()
	leader, _ := replicatest.NewCluster(t, 3).Start().AwaitLeader()
	replaced := "c2"
	if leader.Config.Name == replaced {
		replaced = "c1"
	}
	require.NoError(t, leader.GetNode().SetMemberAddress(t.Context(), replaced, "replacement.invalid:1"))
	cluster := restoreCluster(t, 3, readBackup(t, New(leader.GetNode())))
	for _, member := range cluster.Members[1:] { // a start reads the addresses at once
		member.Stop()
		cluster.Start().AwaitCaughtUp()
	}
	cluster.Members[0].Stop()
	_, writer := awaitWriter(cluster)
	createSweep(t, writer)
}
