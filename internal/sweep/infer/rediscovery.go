package infer

import (
	"slices"
	"sync/atomic"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// StartRediscovery returns a table for the planner, in which a pair is undecided if it has an absence before the
// instant and none after it. Events update it until the instant changes. It affects no conclusion.
func (s *State) StartRediscovery() *pairs.Table {
	s.rediscovery = s.table.CopyCandidates()
	s.requestSecondAbsences(s.SelectPeers(s.HasEchoed))
	return s.rediscovery
}

// requestSecondAbsences adds the pairs of peers that lack their second absence to a running rediscovery.
// A pair whose second absence awaits its horizon counts as decided by that batch.
func (s *State) requestSecondAbsences(peers pairs.Set) {
	if s.rediscovery == nil {
		return
	}
	echoed := s.SelectPeers(s.HasEchoed)
	before, after := s.splitAtInstant(s.layers)
	_, confirmedAfter := s.splitAtInstant(s.getConfirmedLayers())
	s.rediscovery.MarkUndecided(pairs.NewSet(len(s.peers), slices.Collect(peers.Common(echoed))...), func(peer measurement.PeerIndex, partners pairs.Set) {
		copy(partners, echoed)
		s.subtractDecided(confirmedAfter, peer, partners)
		keepAbsent(before, peer, partners)
		for _, pending := range s.pending {
			if count := partners.Count(); count > 0 && pending.firstLayerNumber >= len(s.layers)-len(after) {
				subtractAbsent(pending.layers, peer, partners)
				atomic.AddInt64(&pending.decidedPairCount, int64(count-partners.Count()))
			}
		}
	})
}

// listTables returns the tables that events update.
func (s *State) listTables() []*pairs.Table {
	if s.rediscovery == nil {
		return []*pairs.Table{&s.table}
	}
	return []*pairs.Table{&s.table, s.rediscovery}
}

func (s *State) setPairState(a, b measurement.PeerIndex, state pairs.State) {
	for _, table := range s.listTables() {
		table.SetState(a, b, state)
	}
}
