package analysis

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/query"
	"gossipmap/snapshot/snapshottest"
)

func TestTrendTakesNoRateFromSnapshotsWhoseInstantsAreOutOfOrder(t *testing.T) {
	var indexes []*query.Index
	for index, hour := range []int{1, 2, 3, 1004, 5, 6, 7} {
		links := parsePairs("ab c" + string(rune('d'+index)))
		indexes = append(indexes, newTimedIndex(newSparseSnapshot(strings.Split("abcdefghij", ""), links...), hour))
		indexes[index].Snapshot.Number = uint64(index + 1)
	}
	trend, err := computeTestTrend(t, indexes...)
	require.NoError(t, err)
	require.Len(t, trend.Steps, 6)
	for _, step := range trend.Steps {
		require.Equal(t, 1, step.Gone)
		require.Equal(t, step.From >= 3 && step.From <= 5, step.ChurnPerHour == nil, step.From)
	}
	require.InDelta(t, math.Ln2, *trend.ChurnPerHour, 1e-5)
	require.InDelta(t, math.Ln2, *trend.ClosurePerHour, 1e-5)
	require.Len(t, trend.Lifetimes, 1)
	require.InDelta(t, 1, trend.Lifetimes[0].AgeHours, 1e-9)
}

func TestTrendAcceptsAMisdatedSnapshotAfterANewLinkHasSurvived(t *testing.T) {
	var indexes []*query.Index
	for index, hour := range []int{1, 2, 1003, 4} {
		links := parsePairs([]string{"ab", "ab bc"}[min(index, 1)])
		indexes = append(indexes, newTimedIndex(snapshottest.New([]string{"a", "b", "c"}, links...), hour))
		indexes[index].Snapshot.Number = uint64(index + 1)
	}
	trend, err := computeTestTrend(t, indexes...)
	require.NoError(t, err)
	require.Len(t, trend.Steps, 3)
	require.Empty(t, trend.Lifetimes)
}
