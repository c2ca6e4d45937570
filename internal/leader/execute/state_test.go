package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/platform/codec"
)

func TestBatchIDsAreNotReusedAfterARestore(t *testing.T) {
	saved, err := codec.Marshal(counters{LastBatch: 13})
	require.NoError(t, err)
	loadLastBatch := func(restoreCount uint64, unixSeconds int64) measurement.BatchID {
		now := time.Unix(unixSeconds, 0)
		executor, err := New(Config{
			Fleet: NewFleet(1, now), Anchor: clock.Anchor{Local: now, Cluster: now},
			State: map[string][]byte{countersKey: saved}, RestoreCount: restoreCount,
		}, now)
		require.NoError(t, err)
		return executor.counters.LastBatch
	}
	const lostBatchCount = 1_000_000
	require.EqualValues(t, 13, loadLastBatch(0, 1000))
	require.Greater(t, loadLastBatch(1, 1000), loadLastBatch(0, 1000)+lostBatchCount)
	require.Greater(t, loadLastBatch(1, 1001), loadLastBatch(1, 1000)+lostBatchCount, "second restore of one backup")
}

func TestChannelsOfASweepAreNotReusedAfterARestore(t *testing.T) {
	startedAt := time.Unix(1000, 0)
	getFirstChannel := func(restoreCount uint64, now time.Time) uint64 {
		executor, err := New(Config{
			Fleet: NewFleet(1, now), Anchor: clock.Anchor{Local: now, Cluster: now},
			Sweep: measurement.Sweep{ID: 1, StartedAt: startedAt}, RestoreCount: restoreCount,
		}, now)
		require.NoError(t, err)
		return executor.addFlight(flightRecord{Batch: measurement.Batch{ID: executor.counters.LastBatch + 1}}, now).Slot.Channel
	}
	require.NotEqual(t, getFirstChannel(0, startedAt), getFirstChannel(1, startedAt.Add(time.Minute)))
}

func TestClockStepDoesNotShortenTheWaitForExpiry(t *testing.T) {
	now := time.Now()
	saved, err := codec.Marshal([]channelRecord{{Sweep: 1, RemainingWait: 40 * time.Second}})
	require.NoError(t, err)
	executor, err := New(Config{
		Fleet: NewFleet(1, now), Anchor: clock.Anchor{Local: now, Cluster: now.Add(time.Hour)}, PredecessorStoppedAt: now,
		Sweep: measurement.Sweep{ID: 1}, State: map[string][]byte{channelsKey: saved},
	}, now)
	require.NoError(t, err)
	require.Equal(t, now.Add(40*time.Second), executor.channels[0].exclusiveAt)
}
