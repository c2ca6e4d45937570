package pairs

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
)

// MarkUndecided makes absent pairs undecided again. For each of peers it calls
// fillPartners, concurrently, which overwrites partners with the other ends. A pair of
// two members of peers must be named under both. Candidate links keep their state.
func (t *Table) MarkUndecided(peers Set, fillPartners func(peer measurement.PeerIndex, partners Set)) {
	members, others := slices.Collect(peers.All()), NewFullSet(t.GetPeerCount())
	others.Subtract(peers)
	parallel.ProcessRanges(len(members), rowsPerTask, func(start, end int) {
		partners := NewSet(t.GetPeerCount())
		for _, peer := range members[start:end] {
			fillPartners(peer, partners)
			partners.Remove(peer)
			for _, neighbor := range t.neighbors[peer] {
				partners.Remove(neighbor)
			}
			undecided := &t.undecided[peer]
			undecided.expand(t.GetPeerCount())
			undecided.bitmap.AddAll(partners)
			undecided.count = undecided.bitmap.Count()
		}
	})
	parallel.ProcessRanges(len(others), rowsPerTask/wordSize, func(start, end int) {
		for _, peer := range members {
			for offset := range t.undecided[peer].bitmap[start:end].Common(others[start:end]) {
				if partner := start*wordSize + int(offset); !t.undecided[partner].contains(peer) {
					t.undecided[partner].addRange(int(peer), int(peer)+1, t.GetPeerCount())
				}
			}
		}
	})
}
