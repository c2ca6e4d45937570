package analysis

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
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

func loadTestIndex(_ context.Context, index *query.Index) (*query.Index, error) {
	if index == nil {
		return nil, io.ErrUnexpectedEOF
	}
	return index, nil
}

func computeTestTrend(t *testing.T, indexes ...*query.Index) (*finding.Trend, error) {
	return ComputeTrend(t.Context(), indexes, loadTestIndex, finding.Options{SourceCount: 2, TrialCount: 1})
}

// newSparseSnapshot adds many isolated peers, so that a link is unlikely to form again by chance.
func newSparseSnapshot(peerIDs []string, links ...[2]string) *snapshot.Snapshot {
	var isolatedIDs []string
	for index := range 2000 {
		isolatedIDs = append(isolatedIDs, fmt.Sprint("isolated", index))
	}
	return snapshottest.New(append(peerIDs, isolatedIDs...), links...)
}

// parsePairs takes words of two letters, each of which is a peer ID.
func parsePairs(text string) (pairs [][2]string) {
	for word := range strings.FieldsSeq(text) {
		pairs = append(pairs, [2]string{word[:1], word[1:]})
	}
	return pairs
}

func TestTrendKeepsNotMeasuredApartFromGone(t *testing.T) {
	newIndex := func(hour int, peers, links, undecided string) *query.Index {
		source := newSparseSnapshot(strings.Split(peers, ""), parsePairs(links)...)
		source.UndecidedPairs = parsePairs(undecided)
		return newTimedIndex(source, hour)
	}
	withdrawal := snapshot.Withdrawal{Reason: "wrong directory"}
	trend, err := computeTestTrend(t,
		newIndex(1, "abcdegh", "ab", "cd"),
		newIndex(3, "abcdegh", "ab cd ac dg ae bh", ""),
		newIndex(4, "abcdegh", "", "").WithWithdrawal(withdrawal),
		newIndex(7, "abcdfgh", "ab cd ac af", "bh"),
		newIndex(8, "abcdfgh", "ab cd af bh", "ac"),
	)
	require.NoError(t, err)
	noChurn, oneOfEach := finding.ChurnRates{ChurnPerHour: new(0.0), ClosurePerHour: new(0.0)}, finding.LinkLosses{Gone: 1, NotMeasured: 1, PeerLeft: 1}
	churn := finding.ChurnRates{ChurnPerHour: new(-math.Log(0.75*5/6) / 4), ClosurePerHour: new(-math.Log(0.75) / 4)}
	tolerance := cmpopts.EquateApprox(1e-5, 0)
	assert.Empty(t, cmp.Diff([]finding.TrendStep{
		{From: 1, To: 3, Hours: 2, Common: 1, New: 4, NewlyMeasured: 1, ChurnRates: noChurn},
		{From: 3, To: 7, Hours: 4, Common: 3, LinkLosses: oneOfEach, PeerJoined: 1, ChurnRates: churn},
		{From: 7, To: 8, Hours: 1, Common: 3, LinkLosses: finding.LinkLosses{NotMeasured: 1}, NewlyMeasured: 1, ChurnRates: noChurn},
	}, trend.Steps, tolerance))
	assert.Empty(t, cmp.Diff([]finding.LifetimeRow{
		{AgeSnapshots: 1, AgeHours: 3.4, Linked: 2, LinkLosses: oneOfEach, Survival: new(0.8 * 2 / 3)},
		{AgeSnapshots: 2, AgeHours: 4.4, LinkLosses: finding.LinkLosses{NotMeasured: 1}},
	}, trend.Lifetimes, tolerance))
	assert.Equal(t, []finding.WithdrawnSnapshot{{Snapshot: 4, Withdrawal: withdrawal}}, trend.Withdrawn)
	var bridgeCounts []float64
	for _, point := range trend.Points {
		bridgeCounts = append(bridgeCounts, point.Metrics["bridge_count"])
	}
	assert.Equal(t, []float64{1, 6, 4, 4}, bridgeCounts)
}

func TestTrendRecoversChurnRateDespiteUndecidedPairs(t *testing.T) {
	const ratePerHour, undecidedShare = 0.05, 0.2
	hours, random := []int{0, 6, 12, 24, 30, 36, 42}, rand.New(rand.NewPCG(1, 0))
	candidates, sources := snapshottest.NewRandom(4000, 40_000, 1), make([]snapshot.Snapshot, len(hours))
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

func TestOnlyDeparturesEndLinksOfMissingPeer(t *testing.T) {
	getChurn := func(modify func(*snapshot.Snapshot)) *float64 {
		second := newSparseSnapshot([]string{"a", "b", "c"}, parsePairs("ab")...)
		second.Settings.Calibrated, second.Peers[2].Status = true, snapshot.StatusUnknown
		modify(second)
		trend, err := computeTestTrend(t, newTimedIndex(newSparseSnapshot([]string{"a", "b", "c"}, parsePairs("ab bc")...), 1), newTimedIndex(second, 2))
		require.NoError(t, err)
		return trend.ChurnPerHour
	}
	assertApproximatelyEqual(t, new(math.Ln2), getChurn(func(s *snapshot.Snapshot) { s.Peers = slices.Delete(s.Peers, 2, 3) })) // unlisted
	assertApproximatelyEqual(t, new(math.Ln2), getChurn(func(*snapshot.Snapshot) {}))                                           // listed, but did not answer
	assertApproximatelyEqual(t, new(math.Ln2), getChurn(func(s *snapshot.Snapshot) { s.Peers[2].Rules.FloodLimit = 10 }))       // stopped answering during the sweep
	assert.Equal(t, new(0.0), getChurn(func(s *snapshot.Snapshot) {
		s.Peers[2].Status, s.Peers[2].UndecidedByDefault = snapshot.StatusPartial, true
	}), "answered, but was measured only in part")
	assert.Nil(t, getChurn(func(s *snapshot.Snapshot) {
		s.Peers, s.Quality.Weakens = slices.Delete(s.Peers, 2, 3), []snapshot.ResultKind{snapshot.ResultChurn}
	}), "unlisted by a broken directory")
}

func TestTrendMatchesPeersByAliasesOfEarlierMaps(t *testing.T) {
	both := snapshottest.New(strings.Split("abcA", ""), parsePairs("ab ac")...)
	both.Peers[0].Aliases, both.Peers[3] = []string{"A"}, snapshot.Peer{ID: "A", Status: snapshot.StatusUnknown, AliasOf: "a"}
	indexes := []*query.Index{newTimedIndex(both, 0)}
	for id := range strings.SplitSeq("aaAAa", "") {
		indexes = append(indexes, newTimedIndex(snapshottest.New([]string{id, "b", "c"}, [2]string{id, "b"}, [2]string{id, "c"}), len(indexes)))
	}
	trend, err := computeTestTrend(t, indexes...)
	require.NoError(t, err)
	require.Len(t, trend.Steps, 5)
	for _, step := range trend.Steps {
		assert.Equal(t, []int{2, 0, 0}, []int{step.Common, step.PeerLeft, step.PeerJoined}, step.To)
	}
}

func listYearOfNumbers() []int {
	numbers := make([]int, 4*365)
	for index := range numbers {
		numbers[index] = index
	}
	return numbers
}

func TestYearOfSnapshotsIsNotRetained(t *testing.T) {
	hours := listYearOfNumbers()
	snapshotCount := len(hours)
	loaded := make([]atomic.Pointer[weak.Pointer[snapshot.Snapshot]], snapshotCount)
	retainedCount := 0
	trend, err := ComputeTrend(t.Context(), hours, func(_ context.Context, hour int) (*query.Index, error) {
		source := snapshottest.NewRandom(6, 8, uint64(hour))
		loaded[hour].Store(new(weak.Make(source)))
		if hour == snapshotCount-1 {
			runtime.GC()
			for index := range loaded {
				if pointer := loaded[index].Load(); pointer != nil && pointer.Value() != nil {
					retainedCount++
				}
			}
		}
		return newTimedIndex(source, hour), nil
	}, finding.Options{})
	require.NoError(t, err)
	assert.Len(t, trend.Points, snapshotCount)
	assert.Positive(t, retainedCount)
	assert.LessOrEqual(t, retainedCount, runtime.GOMAXPROCS(0)+2)
}

// BenchmarkYearOfSnapshots decodes and analyzes one full-size document as each of 1,460 snapshots.
func BenchmarkYearOfSnapshots(b *testing.B) {
	document, err := snapshot.Encode(snapshottest.NewRandom(snapshottest.FullPeerCount, snapshottest.FullLinkCount, 1))
	require.NoError(b, err)
	for b.Loop() {
		_, err := ComputeTrend(b.Context(), listYearOfNumbers(), func(_ context.Context, hour int) (*query.Index, error) {
			source, err := snapshot.DecodeWithoutEvidence(document)
			return newTimedIndex(source, hour), err
		}, finding.Options{})
		require.NoError(b, err)
	}
}
