package analysis

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

// newTimedIndex uses hour as the snapshot's number too.
func newTimedIndex(source *snapshot.Snapshot, hour int) *query.Index {
	source.Number, source.Window.Instant = uint64(hour), snapshot.Time(int64(hour)*time.Hour.Microseconds())
	return query.NewIndex(source)
}

func computeTestTrend(t *testing.T, indexes ...*query.Index) (*finding.Trend, error) {
	return ComputeTrend(t.Context(), indexes, func(_ context.Context, index *query.Index) (*query.Index, error) {
		if index == nil {
			return nil, io.ErrUnexpectedEOF
		}
		return index, nil
	}, finding.Options{SourceCount: 2, TrialCount: 1})
}

func TestTrendKeepsNotMeasuredApartFromGone(t *testing.T) {
	// Peers are letters, and pairs are words.
	parsePairs := func(text string) (pairs [][2]string) {
		for word := range strings.FieldsSeq(text) {
			pairs = append(pairs, [2]string{word[:1], word[1:]})
		}
		return pairs
	}
	newIndex := func(hour int, peers, links, undecided string) *query.Index {
		source := snapshottest.New(strings.Split(peers, ""), parsePairs(links)...)
		source.UndecidedPairs = parsePairs(undecided)
		return newTimedIndex(source, hour)
	}
	withdrawal := snapshot.Withdrawal{Reason: "wrong directory"}
	trend, err := computeTestTrend(t,
		newIndex(1, "abcde", "ab", "cd"),
		newIndex(3, "abcde", "ab cd ac ad ae bc", ""),
		newIndex(4, "abcde", "", "").WithWithdrawal(withdrawal),
		newIndex(7, "abcdf", "ab cd ac af", "bc"),
		newIndex(8, "abcdf", "ab cd af bc", "ac"),
	)
	require.NoError(t, err)
	assertApproximatelyEqual(t, []finding.TrendStep{
		{From: 1, To: 3, Hours: 2, Common: 1, New: 4, NewlyMeasured: 1, ChurnPerHour: new(0.0)},
		{From: 3, To: 7, Hours: 4, Common: 3, LinkLosses: finding.LinkLosses{1, 1, 1}, PeerJoined: 1, ChurnPerHour: new(-math.Log(0.75) / 4)},
		{From: 7, To: 8, Hours: 1, Common: 3, LinkLosses: finding.LinkLosses{NotMeasured: 1}, NewlyMeasured: 1, ChurnPerHour: new(0.0)},
	}, trend.Steps)
	assert.Equal(t, []finding.LifetimeRow{
		{AgeSnapshots: 1, AgeHours: 4, Linked: 1, LinkLosses: finding.LinkLosses{1, 1, 1}, Survival: new(0.5)},
		{AgeSnapshots: 2, AgeHours: 5, LinkLosses: finding.LinkLosses{NotMeasured: 1}},
	}, trend.Lifetimes)
	assert.Equal(t, []finding.WithdrawnSnapshot{{4, withdrawal}}, trend.Withdrawn)
	var bridgeCounts []float64
	for _, point := range trend.Points {
		bridgeCounts = append(bridgeCounts, point.Metrics["bridge_count"])
	}
	assert.Equal(t, []float64{1, 1, 4, 4}, bridgeCounts)
}

func TestTrendRecoversChurnRateDespiteUndecidedPairs(t *testing.T) {
	const ratePerHour, undecidedShare = 0.05, 0.2
	hours, random := []int{0, 6, 12, 24, 30, 36, 42}, rand.New(rand.NewPCG(1, 0))
	candidates, sources := snapshottest.NewRandom(400, 40_000, 1), make([]snapshot.Snapshot, len(hours))
	for _, link := range candidates.Links {
		openedAt := 60*random.Float64() - 20
		closedAt := openedAt + random.ExpFloat64()/ratePerHour
		for index, hour := range hours {
			if source := &sources[index]; random.Float64() < undecidedShare {
				source.UndecidedPairs = append(source.UndecidedPairs, [2]string{link.A, link.B})
			} else if openedAt <= float64(hour) && float64(hour) < closedAt {
				source.Links = append(source.Links, link)
			}
		}
	}
	var indexes []*query.Index
	for index, hour := range hours {
		sources[index].Peers = candidates.Peers
		indexes = append(indexes, newTimedIndex(&sources[index], hour))
	}
	trend, err := computeTestTrend(t, indexes...)
	require.NoError(t, err)
	assert.InEpsilon(t, ratePerHour, *trend.ChurnPerHour, 0.03)
	assert.InEpsilon(t, 1/ratePerHour, *trend.MeanLifetimeHours, 0.03)
	require.Len(t, trend.Lifetimes, len(hours)-2)
	for _, row := range trend.Lifetimes {
		assert.InDelta(t, math.Exp(-ratePerHour*row.AgeHours), *row.Survival, 0.03, row.AgeSnapshots)
	}
}

func TestTrendRejectsInvalidSequence(t *testing.T) {
	first, second := newTimedIndex(snapshottest.New(nil), 1), newTimedIndex(snapshottest.New(nil), 2)
	_, err := computeTestTrend(t, first, first, second, second, second)
	require.ErrorContains(t, err, "is not later than snapshot 1")
	_, err = computeTestTrend(t, first, nil, second)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	first.Snapshot.Provenance.Network, second.Snapshot.Provenance.Network = "main", "test"
	_, err = computeTestTrend(t, first, second)
	require.ErrorContains(t, err, `is of the network "main"`)
}
