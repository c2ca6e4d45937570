// Package pairs stores the state of every unordered pair of peers in a sweep:
// undecided, candidate link or absent. Inference writes the table, and the
// planner reads it as its work list.
package pairs

import (
	"iter"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
)

// State is what a sweep knows of one pair.
type State uint8

// A pair is in exactly one state. A peer paired with itself is Absent.
const (
	Undecided State = iota
	Candidate
	Absent
)

// spareWordCount is the room that a row keeps for peers that join later.
const spareWordCount = 4

// rowsPerTask is the number of rows that MarkAbsent gives to one core at a time.
const rowsPerTask = 512

// Table holds the state of all pairs in at most peerCount² bits plus the candidate
// graph. The zero value is an empty table. Concurrent reads are safe.
type Table struct {
	// undecided is symmetric, and holds neither the diagonal nor a candidate link.
	undecided []row
	// neighbors is the symmetric candidate graph. Each list is in ascending order.
	neighbors      [][]measurement.PeerIndex
	candidateCount int
}

// NewTable returns a table of peerCount peers with all pairs undecided.
func NewTable(peerCount int) *Table {
	table := &Table{}
	table.Grow(peerCount)
	return table
}

// Grow extends the table to at least peerCount peers. The new pairs are undecided.
func (t *Table) Grow(peerCount int) {
	oldCount := t.GetPeerCount()
	if peerCount <= oldCount {
		return
	}
	addedCount := peerCount - oldCount
	t.undecided = append(t.undecided, make([]row, addedCount)...)
	t.neighbors = append(t.neighbors, make([][]measurement.PeerIndex, addedCount)...)
	parallel.ProcessRanges(peerCount, rowsPerTask, func(start, end int) {
		for peer := start; peer < end; peer++ {
			if peer < oldCount {
				t.undecided[peer].addRange(oldCount, peerCount, peerCount)
				continue
			}
			t.undecided[peer].addRange(0, peerCount, peerCount)
			t.undecided[peer].remove(measurement.PeerIndex(peer))
		}
	})
}

// GetPeerCount returns the number of peers.
func (t *Table) GetPeerCount() int { return len(t.undecided) }

// GetCandidateCount returns the number of candidate links.
func (t *Table) GetCandidateCount() int { return t.candidateCount }

// GetState returns the state of the pair a-b.
func (t *Table) GetState(a, b measurement.PeerIndex) State {
	if t.undecided[a].contains(b) {
		return Undecided
	}
	if _, found := slices.BinarySearch(t.neighbors[a], b); found {
		return Candidate
	}
	return Absent
}

// GetNeighbors returns the peers that have a candidate link with peer, in
// ascending order. The slice is read-only and valid until the table changes.
func (t *Table) GetNeighbors(peer measurement.PeerIndex) []measurement.PeerIndex {
	return t.neighbors[peer]
}

// UndecidedWords iterates over the index and value of each nonzero word of the Set of peer's
// undecided partners, cyclically from firstIndex. The table must not change meanwhile.
func (t *Table) UndecidedWords(peer measurement.PeerIndex, firstIndex int) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		if partners := &t.undecided[peer]; partners.visitWords(firstIndex, countWords(t.GetPeerCount()), yield) {
			partners.visitWords(0, firstIndex, yield)
		}
	}
}

// IsUndecided reports whether the pair a-b is undecided.
func (t *Table) IsUndecided(a, b measurement.PeerIndex) bool { return t.undecided[a].contains(b) }

// UndecidedAmong iterates, in ascending order, over the members of within whose pair with
// peer is undecided. The table must not change meanwhile.
func (t *Table) UndecidedAmong(peer measurement.PeerIndex, within Set) iter.Seq[measurement.PeerIndex] {
	return t.undecided[peer].common(within)
}

// CopyUndecided returns a new set of the peers whose pair with peer is undecided.
func (t *Table) CopyUndecided(peer measurement.PeerIndex) Set {
	partners := NewSet(t.GetPeerCount(), t.undecided[peer].list...)
	copy(partners, t.undecided[peer].bitmap)
	return partners
}

// CountUndecidedAmong returns the number of members of within whose pair with peer is undecided.
func (t *Table) CountUndecidedAmong(peer measurement.PeerIndex, within Set) int {
	count := t.undecided[peer].bitmap.CountCommon(within)
	for _, partner := range t.undecided[peer].list {
		if within.Contains(partner) {
			count++
		}
	}
	return count
}

// GetUndecidedCount returns the number of undecided pairs of peer, in constant time.
func (t *Table) GetUndecidedCount(peer measurement.PeerIndex) int { return t.undecided[peer].count }

// CountUndecidedPairs returns the number of undecided pairs with neither peer in
// excluded, which may be nil. It reads only the rows of the excluded peers.
func (t *Table) CountUndecidedPairs(excluded Set) int64 {
	var endCount int64
	for peer := range t.undecided {
		endCount += int64(t.undecided[peer].count)
	}
	for peer := range excluded.All() {
		endCount -= int64(2*t.undecided[peer].count - t.CountUndecidedAmong(peer, excluded))
	}
	return endCount / 2
}

// SetState sets the state of the pair a-b, whatever it was. It ignores a == b.
func (t *Table) SetState(a, b measurement.PeerIndex, state State) {
	oldState := t.GetState(a, b)
	if a == b || oldState == state {
		return
	}
	t.setRowState(a, b, oldState, state)
	t.setRowState(b, a, oldState, state)
	if oldState == Candidate {
		t.candidateCount--
	}
	if state == Candidate {
		t.candidateCount++
	}
}

func (t *Table) setRowState(peer, other measurement.PeerIndex, oldState, state State) {
	position, _ := slices.BinarySearch(t.neighbors[peer], other)
	switch oldState {
	case Undecided:
		t.undecided[peer].remove(other)
	case Candidate:
		t.neighbors[peer] = slices.Delete(t.neighbors[peer], position, position+1)
	case Absent:
	}
	switch state {
	case Undecided:
		t.undecided[peer].addRange(int(other), int(other)+1, t.GetPeerCount())
	case Candidate:
		t.neighbors[peer] = slices.Insert(t.neighbors[peer], position, other)
	case Absent:
	}
}

// MarkAbsent makes every undecided pair of any of coverages absent. Candidate links
// keep their state: the caller finds those with GetNeighbors. The matrix exceeds the
// processor's caches, so one call for all layers of a batch loads each row only once.
func (t *Table) MarkAbsent(coverages ...*Coverage) {
	parallel.ProcessRanges(t.GetPeerCount(), rowsPerTask, func(start, end int) {
		partnerSets := make([]Set, 0, len(coverages))
		for peer := start; peer < end; peer++ {
			if t.undecided[peer].count == 0 {
				continue
			}
			partnerSets = partnerSets[:0]
			for _, tested := range coverages {
				if partners := tested.GetPartners(measurement.PeerIndex(peer)); partners != nil {
					partnerSets = append(partnerSets, partners)
				}
			}
			if len(partnerSets) > 0 {
				t.undecided[peer].subtractUnion(partnerSets)
			}
		}
	})
}
