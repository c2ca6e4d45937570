package archive

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica"
)

// storeSweeps stores sweeps as an earlier release does, without an index.
func storeSweeps(t testing.TB, writer *Writer, sweeps []measurement.Sweep) {
	for chunk := range slices.Chunk(sweeps, 4096) {
		var transaction replica.Transaction
		for _, sweep := range chunk {
			value, err := encodeRecord(sweep)
			require.NoError(t, err)
			transaction.Put(makeKey(prefixSweep, sweep.ID), value)
		}
		require.NoError(t, writer.commitTransaction(t.Context(), &transaction))
	}
}

// newSweeps returns published sweeps that are an hour apart, starting at hour 1.
func newSweeps(count int) (sweeps []measurement.Sweep) {
	for id := 1; id <= count; id++ {
		sweeps = append(sweeps, measurement.Sweep{ID: measurement.SweepID(id), Outcome: measurement.OutcomePublished, StartedAt: makeTime(id)})
	}
	return sweeps
}

func TestPagesOfAnIndexedListEqualAFilteredScan(t *testing.T) {
	t.Parallel()
	const sweepCount = 1300
	store, writer := startArchive(t)
	sweeps, random := newSweeps(sweepCount), rand.New(rand.NewPCG(46, 1))
	for range 6 { // under wrong clocks
		sweeps[random.IntN(sweepCount)].StartedAt = makeTime(random.IntN(sweepCount))
	}
	storeSweeps(t, writer, sweeps)
	for trial := range 60 {
		if trial == 10 {
			require.NoError(t, writer.ExtendIndexes(t.Context()))
		}
		since := random.IntN(sweepCount)
		period := closedPeriod{makeTime(since), makeTime(since + random.IntN(400))}
		page := Page{Period: period, IsNewestFirst: trial%2 == 0, Limit: random.IntN(3) * 90}
		expected := slices.DeleteFunc(slices.Clone(sweeps), func(s measurement.Sweep) bool { return !period.Overlaps(s.StartedAt, s.StartedAt) })
		if page.IsNewestFirst {
			slices.Reverse(expected)
		}
		actual := []measurement.Sweep{}
		for isLast := false; !isLast; isLast = page.After == 0 {
			records, nextAfter, err := store.ListSweeps(t.Context(), page)
			require.NoError(t, err)
			require.True(t, nextAfter == 0 || len(records) == page.Limit)
			actual, page.After = append(actual, records...), nextAfter
		}
		require.Equal(t, expected, actual, "trial %d", trial)
	}
}

func TestIndexedQueriesReadNoOtherBlock(t *testing.T) {
	t.Parallel()
	store, writer := startArchive(t)
	sweeps := newSweeps(1100)
	sweeps[9].AlarmAt, sweeps[19].AlarmAt, sweeps[29].ScheduledFor = makeTime(20), makeTime(10), makeTime(30)
	for _, index := range []int{39, 49, 299} {
		sweeps[index].Outcome, sweeps[index].ReasonCode = measurement.OutcomeRefused, measurement.RefusalTooFewProbers
	}
	sweeps[39].ReasonCode = measurement.RefusalMissedSchedule
	storeSweeps(t, writer, sweeps)
	require.NoError(t, writer.ExtendIndexes(t.Context()))
	require.NoError(t, writer.commitTransaction(t.Context(), new(replica.Transaction).Put(makeKey(prefixSweep, uint64(100)), []byte("unreadable"))))
	_, _, err := store.ListSweeps(t.Context(), Page{})
	require.Error(t, err)

	recent, err := store.ListRecentSweeps(t.Context())
	require.NoError(t, err)
	require.Equal(t, append([]measurement.Sweep{sweeps[9], sweeps[29], sweeps[39], sweeps[299]}, sweeps[3*indexBlockLength-1:]...), recent)
	selected, _, err := store.ListSweeps(t.Context(), Page{Period: closedPeriod{makeTime(400), makeTime(401)}})
	require.NoError(t, err)
	require.Equal(t, sweeps[399:401], selected)
}
