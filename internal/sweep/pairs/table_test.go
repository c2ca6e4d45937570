package pairs

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gossipmap/internal/measurement"
)

type peerIndex = measurement.PeerIndex

// naiveTable is the reference implementation. A missing entry is Undecided.
type naiveTable map[[2]peerIndex]State

func (n naiveTable) getState(a, b peerIndex) State {
	if a == b {
		return Absent
	}
	return n[[2]peerIndex{min(a, b), max(a, b)}]
}

func (n naiveTable) setState(a, b peerIndex, state State) {
	n[[2]peerIndex{min(a, b), max(a, b)}] = state
}

func drawSet(t *rapid.T, peerCount int, label string) Set {
	set := NewFullSet(peerCount)
	set.Subtract(rapid.SliceOfN(rapid.Uint64(), len(set), len(set)).Draw(t, label))
	return set
}

// applyRandomBatch includes layers of a roster that is shorter than the table's.
func applyRandomBatch(t *rapid.T, table *Table, expected naiveTable) {
	peerCounts := rapid.SampledFrom([]int{table.GetPeerCount(), table.GetPeerCount() / 2})
	coverages := make([]*Coverage, rapid.IntRange(0, 5).Draw(t, "layer count"))
	for index := range coverages {
		coverages[index] = drawCoverage(t, peerCounts.Draw(t, "layer peer count"), expected)
	}
	table.MarkAbsent(coverages...)
}

// drawCoverage returns a random layer and marks its undecided pairs absent in expected.
func drawCoverage(t *rapid.T, peerCount int, expected naiveTable) *Coverage {
	sinks, sources := drawSet(t, peerCount, "sinks"), drawSet(t, peerCount, "sources")
	sinks.Subtract(sources)
	levels := rapid.SliceOfN(rapid.SampledFrom([]uint8{0, 1, 2, 254, 255}), peerCount, peerCount).Draw(t, "levels")
	for sink := range sinks.All() {
		for source := range sources.All() {
			if levels[source] >= levels[sink] && expected.getState(sink, source) == Undecided {
				expected.setState(sink, source, Absent)
			}
		}
	}
	return NewCoverage(sinks, sources, levels)
}

// decideAllButOnePeer leaves rows that are short enough to become lists.
func decideAllButOnePeer(table *Table, expected naiveTable, remaining peerIndex) {
	peerCount := table.GetPeerCount()
	for sink := range NewSet(peerCount, remaining).GetComplement(peerCount).All() {
		sources := NewSet(peerCount, remaining, sink).GetComplement(peerCount)
		table.MarkAbsent(NewCoverage(NewSet(peerCount, sink), sources, make([]uint8, peerCount)))
		for source := range sources.All() {
			if expected.getState(sink, source) == Undecided {
				expected.setState(sink, source, Absent)
			}
		}
	}
}

func retractAbsences(table *Table, expected naiveTable, peer peerIndex, partners Set) {
	table.MarkUndecided(NewSet(table.GetPeerCount(), peer), func(_ peerIndex, filled Set) { copy(filled, partners) })
	for partner := range partners.All() {
		if expected.getState(peer, partner) == Absent {
			expected.setState(peer, partner, Undecided)
		}
	}
}

func requireEqualTables(t *rapid.T, expected naiveTable, table *Table) {
	peerCount := peerIndex(table.GetPeerCount())
	excluded := drawSet(t, int(peerCount), "excluded")
	candidateEndCount, undecidedEndCount := 0, 0
	for a := range peerCount {
		partners := make(map[State][]peerIndex)
		for b := range peerCount {
			state := expected.getState(a, b)
			if actual := table.GetState(a, b); actual != state {
				t.Fatalf("state of %d-%d is %d, expected %d", a, b, actual, state)
			}
			partners[state] = append(partners[state], b)
			if state == Undecided && !excluded.Contains(a) && !excluded.Contains(b) {
				undecidedEndCount++
			}
		}
		require.True(t, slices.Equal(partners[Candidate], table.GetNeighbors(a)), "neighbors of %d", a)
		require.Equal(t, partners[Undecided], slices.Collect(table.UndecidedAmong(a, NewFullSet(table.GetPeerCount()))))
		require.Len(t, partners[Undecided], table.GetUndecidedCount(a))
		words := NewSet(int(peerCount))
		for index, word := range table.UndecidedWords(a, int(a)%len(words)) {
			words[index] += word
		}
		require.Equal(t, partners[Undecided], slices.Collect(words.All()))
		candidateEndCount += len(partners[Candidate])
	}
	require.Equal(t, candidateEndCount/2, table.GetCandidateCount())
	require.EqualValues(t, undecidedEndCount/2, table.CountUndecidedPairs(excluded))
}

func TestTableMatchesNaiveTable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, expected := NewTable(rapid.SampledFrom([]int{1, 2, 30, 64, 65, 130}).Draw(t, "peer count")), naiveTable{}
		for range 4 {
			peers := rapid.Int32Range(0, int32(table.GetPeerCount()-1))
			for range 20 {
				a, b := peerIndex(peers.Draw(t, "a")), peerIndex(peers.Draw(t, "b"))
				state := rapid.SampledFrom([]State{Undecided, Candidate, Absent}).Draw(t, "state")
				table.SetState(a, b, state)
				expected.setState(a, b, state)
			}
			if applyRandomBatch(t, table, expected); rapid.Bool().Draw(t, "decide nearly all") {
				decideAllButOnePeer(table, expected, peerIndex(peers.Draw(t, "remaining peer")))
			}
			if retracted := peerIndex(peers.Draw(t, "retracted peer")); rapid.Bool().Draw(t, "retract") {
				retractAbsences(table, expected, retracted, drawSet(t, table.GetPeerCount(), "partners"))
			}
			table.Grow(table.GetPeerCount() + rapid.IntRange(-1, 25).Draw(t, "added peer count"))
		}
		requireEqualTables(t, expected, table)
	})
}

func TestGrowKeepsStatesWhenRowsAreReallocated(t *testing.T) {
	table := NewTable(3)
	table.SetState(0, 1, Candidate)
	table.SetState(0, 2, Absent)
	table.Grow(1000)
	require.Equal(t, Candidate, table.GetState(1, 0))
	require.Equal(t, Absent, table.GetState(2, 0))
	require.Equal(t, Undecided, table.GetState(0, 999))
	require.EqualValues(t, 1000*999/2-2, table.CountUndecidedPairs(nil))
}

func TestSetContainsNoIndexOutOfRange(t *testing.T) {
	set := NewFullSet(64)
	require.Equal(t, 64, set.Count())
	require.False(t, set.Contains(-1))
	require.False(t, set.Contains(64))
	require.False(t, Set(nil).Contains(0))
}

func BenchmarkMarkAbsent(b *testing.B) {
	const peerCount = 15_000
	table, sinks, sources, levels := NewTable(peerCount), NewSet(peerCount), NewFullSet(peerCount), make([]uint8, peerCount)
	for peer := range peerIndex(peerCount) {
		if levels[peer] = uint8(peer / 6); peer%6 == 0 {
			sinks.Add(peer)
		}
	}
	sources.Subtract(sinks)
	for b.Loop() {
		table.MarkAbsent(NewCoverage(sinks, sources, levels))
	}
}
