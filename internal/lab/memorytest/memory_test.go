// Package memorytest runs one leader through many sweeps in virtual time, on the real store.
package memorytest

import (
	"cmp"
	"errors"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/coordinator"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/protocol"
)

var sweepCount = flag.Int("sweep-count", 6, "number of sweeps; a year has 1460")

const (
	sampleBytes = 8 << 10
	// maxBufferBytes covers the block cache, which includes the memtables, and the metadata of the tables.
	maxBufferBytes = 112 << 20
	// maxGrowthBytes does not depend on sweepCount, so a longer run finds a smaller leak.
	maxGrowthBytes = 3 << 19
)

// measureHeap estimates the live bytes that Pebble and pools have allocated, and all others. It
// leaves out the buffers of zstd, which has one set for each core.
func measureHeap(t *testing.T) (bufferBytes, otherBytes float64) {
	for range 3 { // pools and the profile both lag behind a collection
		runtime.GC()
	}
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*count)
	count, isComplete := runtime.MemProfile(records, false)
	require.True(t, isComplete)
	for _, record := range records[:count] {
		sampledBytes := float64(record.InUseBytes())
		byteCount := sampledBytes / -math.Expm1(-sampledBytes/float64(record.InUseObjects())/sampleBytes)
		isAllocatedBy := func(path string) bool {
			return slices.ContainsFunc(record.Stack(), func(pc uintptr) bool { return strings.Contains(runtime.FuncForPC(pc).Name(), path) })
		}
		if isAllocatedBy("/pebble/") || isAllocatedBy("sync.(*Pool).Get") {
			bufferBytes += byteCount
		} else if !isAllocatedBy("/zstd") {
			otherBytes += byteCount
		}
	}
	return bufferBytes, otherBytes
}

func startCluster(t *testing.T) (*virtual.Network, *simulator.Cluster) {
	config, err := scenario.Parse([]byte("{name: memory, network: {peers: 30, links: 90}, mapper: {probers: 3}}"), "")
	require.NoError(t, err)
	network, err := virtual.New(config)
	require.NoError(t, err)
	mapper := leader.NewConfig(new(pflag.FlagSet), protocol.Capabilities{ExpiresChannels: true})
	mapper.SweepInterval = 0
	mapper.Settings.ReusedChannels = false
	require.NoError(t, mapper.Resolve())
	cluster := simulator.StartCluster(network, *mapper, config.Network.AssignRegions(config.Mapper.Probers), rand.New(rand.NewPCG(1, 2)), slog.New(slog.DiscardHandler))

	member, leadership := replicatest.NewDiskCluster(t, 1).Start().AwaitLeader()
	store := archive.New(member.GetNode())
	cluster.Store = coordinator.NewStore(store, store.NewWriter(leadership), func() {})
	cluster.ApplyFault(scenario.Fault{Action: scenario.ActionKill, Target: scenario.TargetLeader}) // its successor uses that store
	return network, cluster
}

func TestLeaderMemoryIsBounded(t *testing.T) {
	runtime.MemProfileRate = sampleBytes
	network, cluster := startCluster(t)
	var initialBytes float64
	for number := 1; number <= *sweepCount; number++ {
		network.AdvanceTime(10 * time.Second)
		network.BeginSweep()
		cluster.GetLeader().StartSweep(status.SweepRequest{ColdStart: number%2 == 0}, network.GetWallTime(), func(_ measurement.Sweep, err error) { require.NoError(t, err) })
		var sweep measurement.Sweep
		for int(sweep.ID) < number || sweep.EndedAt.IsZero() {
			network.AdvanceTime(time.Second)
			var err error
			sweep, err = cluster.Store.GetLatestSweep(t.Context())
			require.NoError(t, errors.Join(err, cluster.GetLeader().Err()))
		}
		require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
		if number%max(2, *sweepCount/20) != 0 {
			continue
		}
		bufferBytes, otherBytes := measureHeap(t)
		initialBytes = cmp.Or(initialBytes, otherBytes)
		t.Logf("sweep %d: Pebble and pools have %.1f MiB, and all other code %.2f MiB", number, bufferBytes/(1<<20), otherBytes/(1<<20))
		assert.Less(t, bufferBytes, float64(maxBufferBytes))
		assert.Less(t, otherBytes, initialBytes+maxGrowthBytes)
	}
}
