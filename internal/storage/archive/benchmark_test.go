package archive

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot/snapshottest"
)

// The size of a sweep of 15,000 peers.
const (
	fullBatchCount  = 90
	fullProberCount = 60
	fullRecordCount = 500
)

var peerCount = flag.Int("peer-count", snapshottest.FullPeerCount, "size of the map in BenchmarkSnapshot")

func startBenchmarkArchive(b *testing.B) (*Archive, *Writer) {
	return awaitWriter(replicatest.NewDiskCluster(b, 3).Start())
}

func reportStoredSize(b *testing.B, store *Archive, prefix string) {
	byteCount := 0
	require.NoError(b, store.node.ScanPrefix(prefix, func(key string, value []byte) error {
		byteCount += len(key) + len(value)
		return nil
	}))
	b.ReportMetric(float64(byteCount)/1e6, "stored-MB")
}

func BenchmarkSaveState(b *testing.B) {
	_, writer := startBenchmarkArchive(b)
	value := make([]byte, 150_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		require.NoError(b, writer.SaveState(b.Context(), map[string][]byte{"state": value}))
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}

func BenchmarkSaveBatch(b *testing.B) {
	_, writer := startBenchmarkArchive(b)
	sweep := createSweep(b, writer)
	var id measurement.BatchID
	b.Run("concurrent", func(b *testing.B) {
		for b.Loop() {
			id++
			saveResult(b, writer, newResult(sweep.ID, id, fullProberCount, fullRecordCount))
		}
	})
	b.Run("sequential", func(b *testing.B) {
		for b.Loop() {
			id++
			for _, observation := range newResult(sweep.ID, id, fullProberCount, fullRecordCount).Observations {
				require.NoError(b, writer.SaveObservation(b.Context(), observation))
			}
		}
	})
}

func BenchmarkReadEvents(b *testing.B) {
	store, writer := startBenchmarkArchive(b)
	sweep := createSweep(b, writer)
	for id := range measurement.BatchID(fullBatchCount) {
		saveResult(b, writer, newResult(sweep.ID, id, fullProberCount, fullRecordCount))
	}
	for b.Loop() {
		require.Len(b, collectEvents(b, store, sweep.ID), fullBatchCount)
	}
	reportStoredSize(b, store, prefixObservation)
}

func BenchmarkSnapshot(b *testing.B) {
	store, writer := startBenchmarkArchive(b)
	content := snapshottest.NewRandom(*peerCount, *peerCount*snapshottest.FullLinkCount/snapshottest.FullPeerCount, 1)
	manifest, err := writer.Publish(b.Context(), createSweep(b, writer), content)
	require.NoError(b, err)
	b.Run("publish", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, getError(writer.Publish(b.Context(), createSweep(b, writer), content)))
		}
		b.ReportMetric(float64(manifest.Size)/1e6, "document-MB")
		reportStoredSize(b, store, makeSweepPrefix(prefixChunk, manifest.Sweep))
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, getError(store.ReadSnapshot(b.Context(), manifest.Number)))
		}
	})
}
