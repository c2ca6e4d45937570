package coordinator

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

type readableGauge struct {
	prometheus.Gauge
	value atomic.Int64
}

func (g *readableGauge) Set(value float64) { g.value.Store(int64(value)) }

func saveEvents(t *testing.T, writer *archive.Writer, id measurement.SweepID, events []measurement.Event) {
	for _, event := range events {
		if event.Result != nil {
			for _, observation := range event.Result.Observations {
				require.NoError(t, writer.SaveObservation(t.Context(), observation))
			}
		}
		require.NoError(t, writer.AppendEvent(t.Context(), id, event))
	}
}

// saveFiller writes 1 MiB, which exceeds the log retention of the test's members.
func saveFiller(t *testing.T, writer *archive.Writer) {
	filler := make([]byte, 1<<20)
	_, _ = rand.Read(filler)
	require.NoError(t, writer.SaveState(t.Context(), map[string][]byte{"filler": filler}))
}

func TestFollowerKeepsItsEngineAcrossATransferButNotAQuarantine(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3)
	var damagedMember atomic.Pointer[replicatest.Member]
	var transferCount atomic.Int32
	logger := slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Value.String() == "installed the leader's state" {
			transferCount.Add(1)
		}
		return attribute
	}}))
	for _, member := range cluster.Members {
		member.Config.LogRetentionBytes, member.Config.Logger = 1<<16, logger
		member.WrapDisk = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if damagedMember.Load() == member && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && !member.HasQuarantinedStore() {
					return syscall.EIO
				}
				return nil
			}))
		}
	}
	firstLeader, term := cluster.Start().AwaitLeader()
	writer, member := archive.New(firstLeader.GetNode()).NewWriter(term), cluster.ListOthers(firstLeader)[0]
	record := sweeptest.NewRecord()
	record.Outcome, record.ProofRulesVersion = measurement.OutcomeRunning, verify.RulesVersion
	record, err := writer.CreateSweep(t.Context(), record)
	require.NoError(t, err)
	run, err := sweeptest.NewRun(sweeptest.NewRandomNetwork(20, 50, 1), record, nil, 1)
	require.NoError(t, err)
	expected, err := run.FinishSweep()
	require.NoError(t, err)

	var engineCount atomic.Int32
	var engine leader.Engine
	replay := leader.NewReplay(func(record measurement.Sweep, previous *snapshot.Snapshot, seed uint64) (_ leader.Engine, err error) {
		engineCount.Add(1)
		engine, err = newEngine(record, previous, seed)
		return engine, err
	}, 2, member.Config.Logger)
	c, elected := New(newConfig(t), member.GetNode(), archive.New(member.GetNode()), member.Config.Logger, prometheus.NewRegistry()), make(chan error, 1)
	gauge := new(readableGauge)
	c.metrics.followedEvents = gauge
	runInBackground(t, func(ctx context.Context) {
		_, err := c.followUntilElected(ctx, replay)
		elected <- err
	})
	awaitEvents := func(expectedEngineCount int32, expectedEventCount int) {
		t.Helper()
		replicatest.WaitUntil(t, "the follower has applied the events", func() bool {
			return engineCount.Load() == expectedEngineCount && gauge.value.Load() == int64(expectedEventCount)
		})
	}
	thirdCount := len(run.Events) / 3
	saveEvents(t, writer, record.ID, run.Events[:thirdCount])
	awaitEvents(1, thirdCount)

	member.SetIsolated(true)
	saveEvents(t, writer, record.ID, run.Events[thirdCount:2*thirdCount])
	for range 4 {
		saveFiller(t, writer)
	}
	member.SetIsolated(false)
	awaitEvents(1, 2*thirdCount)
	require.Positive(t, transferCount.Load())

	incarnationID := member.GetNode().GetIncarnationID()
	damagedMember.Store(member)
	replicatest.WaitUntil(t, "the store is reopened", func() bool {
		saveFiller(t, writer) // flushes the records to a table, whose first read fails
		return member.GetNode().GetIncarnationID() != incarnationID
	})
	saveEvents(t, writer, record.ID, run.Events[2*thirdCount:])
	replicatest.WaitUntil(t, "the follower has a new engine with all events", func() bool {
		return engineCount.Load() > 1 && gauge.value.Load() == int64(len(run.Events))
	})

	replicatest.WaitUntil(t, "the follower is elected", func() bool {
		assert.NoError(t, member.GetNode().RequestLeadership(t.Context()))
		return len(elected) > 0
	})
	require.NoError(t, <-elected)
	actual, err := engine.BuildSnapshot(record.StartedAt)
	require.NoError(t, err)
	require.Equal(t, expected.Links, actual.Links)
}
