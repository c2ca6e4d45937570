package replica_test

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

var storeMebibytes = flag.Int("store-mib", 64, "size of the store in BenchmarkCatchUp")

// BenchmarkFailover measures from the leader's stop to the next acknowledged write.
func BenchmarkFailover(b *testing.B) {
	cluster := replicatest.NewDiskCluster(b, 3)
	var seconds []float64
	for b.Loop() {
		cluster.Start().AwaitCaughtUp()
		leader, _ := cluster.AwaitLeader()
		start := time.Now()
		leader.Stop()
		writeKeys(b, cluster, "key", 1)
		seconds = append(seconds, time.Since(start).Seconds())
	}
	slices.Sort(seconds)
	b.ReportMetric(seconds[len(seconds)/2], "median-s")
	b.ReportMetric(slices.Max(seconds), "max-s")
}

// BenchmarkFollowerWipe measures a follower's return with an empty disk, and counts the elections that it causes.
func BenchmarkFollowerWipe(b *testing.B) {
	cluster := replicatest.NewDiskCluster(b, 3).Start()
	writeKeys(b, cluster, "key", 100)
	_, before := cluster.AwaitLeader()
	for b.Loop() {
		wipeMember(b, awaitFollower(cluster))
		cluster.Start().AwaitCaughtUp()
	}
	_, after := cluster.AwaitLeader()
	b.ReportMetric(float64(after.Term-before.Term), "elections")
}

func wipeMember(b *testing.B, member *replicatest.Member) {
	member.Stop()
	require.NoError(b, os.RemoveAll(member.Config.DataDirectory))
}

// BenchmarkCatchUp measures a full transfer to an empty member and that member's
// next start. The heap is the peak of both members together during the transfer.
func BenchmarkCatchUp(b *testing.B) {
	cluster := replicatest.NewDiskCluster(b, 2)
	for _, member := range cluster.Members {
		member.Config.LogRetentionBytes, member.Config.Logger = 8*mebibyte, slog.New(slog.DiscardHandler)
	}
	cluster.Start()
	for index := range *storeMebibytes {
		var transaction replica.Transaction
		for part := range 128 {
			key := fmt.Sprintf("%08d/%03d", index, part)
			transaction.Put(key, makeValue(key, mebibyte/128))
		}
		commitTransaction(b, cluster, &transaction)
	}
	for b.Loop() {
		follower := awaitFollower(cluster)
		wipeMember(b, follower)
		runtime.GC()
		start := time.Now()
		follower.Start()
		var peakHeapBytes uint64
		for ticks := time.Tick(20 * time.Millisecond); !follower.GetNode().GetStatus().CaughtUp; <-ticks {
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			peakHeapBytes = max(peakHeapBytes, memory.HeapAlloc)
		}
		b.ReportMetric(time.Since(start).Seconds(), "transfer-s")
		b.ReportMetric(float64(peakHeapBytes)/mebibyte, "heap-MiB")

		follower.Stop()
		start = time.Now()
		follower.Start()
		b.ReportMetric(time.Since(start).Seconds(), "open-s")
	}
}
