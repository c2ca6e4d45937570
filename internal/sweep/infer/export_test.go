package infer

import (
	"iter"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// UnconfirmedAmong iterates over the members of within that have neither a confirmed
// absence nor a candidate link with peer.
func (s *State) UnconfirmedAmong(peer measurement.PeerIndex, within pairs.Set) iter.Seq[measurement.PeerIndex] {
	if !s.unconfirmedPeers.Contains(peer) && len(s.peers[peer].requested) == 0 {
		return s.table.UndecidedAmong(peer, within)
	}
	return s.selectUndecided(peer, absenceRule{confirmedOnly: true}).Common(within)
}
