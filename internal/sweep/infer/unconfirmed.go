package infer

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// HasLostHorizon reports whether the horizon query of a batch has been lost, as in a leader change.
func (s *State) HasLostHorizon() bool { return s.hasLostHorizon }

// BuildUnconfirmedTable returns a table for the planner, in which a pair stays undecided until its
// absence is confirmed. During a rediscovery, that is the absence after the instant.
func (s *State) BuildUnconfirmedTable() *pairs.Table {
	confirmed, table, echoed := s.getConfirmedLayers(), s.table.CopyCandidates(), s.selectRediscoveredPeers()
	before, _ := s.splitAtInstant(confirmed)
	after := s.selectRediscovered(confirmed)
	table.MarkUndecided(echoed, func(peer measurement.PeerIndex, partners pairs.Set) {
		copy(partners, echoed)
		if s.rediscovery == nil {
			s.subtractDecided(confirmed, peer, partners)
			return
		}
		s.subtractDecided(after, peer, partners)
		s.keepRediscoverable(before, peer, partners)
	})
	return table
}

// keepAbsent removes from others the peers that layers do not show absent with peer.
func keepAbsent(layers []*layer, peer measurement.PeerIndex, others pairs.Set) {
	unshown := slices.Clone(others)
	subtractAbsent(layers, peer, unshown)
	others.Subtract(unshown)
}
