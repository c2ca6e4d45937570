package pairs

import (
	"slices"

	"gossipmap/internal/measurement"
)

// CopyCandidates returns a new table with the candidate links of t, in which all other pairs are absent.
func (t *Table) CopyCandidates() *Table {
	copied := &Table{undecided: make([]row, t.GetPeerCount()), neighbors: make([][]measurement.PeerIndex, t.GetPeerCount()), candidateCount: t.candidateCount}
	for peer, neighbors := range t.neighbors {
		copied.neighbors[peer] = slices.Clone(neighbors)
	}
	return copied
}
