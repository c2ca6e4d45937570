package archive

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

type sizedFS struct {
	vfs.FS
	freeBytes uint64
}

func (fs *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeBytes}, nil
}

func TestForecastSeparatesKeptAndExpiringRecords(t *testing.T) {
	t.Parallel()
	const unitBytes = 4_000_000
	cluster, disk := replicatest.NewCluster(t, 1), &sizedFS{freeBytes: 100 * unitBytes}
	cluster.Members[0].WrapDisk = func(fs vfs.FS) vfs.FS {
		disk.FS = fs
		return disk
	}
	store, writer := awaitWriter(cluster.Start())
	now := makeTime(49)
	require.NoError(t, store.UpdateDiskForecast(t.Context(), now, 7*day, 0))
	require.Nil(t, store.GetDiskForecast().DaysUntilFull, "an empty store does not grow")

	// Each of two days has a sweep that keeps 1 unit, and 3 units for the retention period.
	sweeps, random := newSweeps(2), rand.NewChaCha8([32]byte{})
	sweeps[1].StartedAt = makeTime(25)
	storeSweeps(t, writer, sweeps)
	for _, sweep := range sweeps {
		for prefix, byteCount := range map[string]int{prefixEvidence: unitBytes, prefixObservation: 3 * unitBytes} {
			for index := range uint64(200) { // the estimate includes the adjacent blocks of a table, so values and log entries must be small
				value := make([]byte, byteCount/200)
				_, _ = random.Read(value)
				require.NoError(t, writer.commitTransaction(t.Context(), new(replica.Transaction).Put(makeKey(makeSweepPrefix(prefix, sweep.ID), index), value)))
			}
		}
	}
	cluster.Members[0].Stop() // the next start writes the tables
	store, _ = awaitWriter(cluster.Start())
	for freeUnits, expectedDays := range map[uint64]float64{100: 100 - 5*3, 8: 2, 0: 0} {
		disk.freeBytes = freeUnits * unitBytes
		require.NoError(t, store.UpdateDiskForecast(t.Context(), now, 7*day, 0))
		require.InDelta(t, expectedDays, *store.GetDiskForecast().DaysUntilFull, 0.06*expectedDays)
	}
	disk.freeBytes = 100 * unitBytes
	require.NoError(t, store.UpdateDiskForecast(t.Context(), now, day, 0))
	require.InDelta(t, 100, *store.GetDiskForecast().DaysUntilFull, 6, "the expiring records no longer grow")
	require.NoError(t, store.UpdateDiskForecast(t.Context(), now.Add(30*day), 7*day, 0))
	require.Nil(t, store.GetDiskForecast().DaysUntilFull, "no sweep is recent")
}
