package infer

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// StartRediscovery returns a table for the planner, in which a pair is undecided if it has an absence before the
// instant and none after it. Events update it until the instant changes. It affects no conclusion.
func (s *State) StartRediscovery() *pairs.Table { return s.StartRediscoverySince(time.Time{}) }

// StartRediscoverySince is StartRediscovery for a table in which a pair is undecided unless it has an absence after since.
// That table also gets the requests for rechecks.
func (s *State) StartRediscoverySince(since time.Time) *pairs.Table {
	s.rediscovery, s.rediscoverySince = s.table.CopyCandidates(), since
	s.requestSecondAbsences(s.selectRediscoveredPeers())
	return s.rediscovery
}

// StopRediscovery ends the updates of the table that StartRediscovery has returned.
func (s *State) StopRediscovery() { s.rediscovery, s.rediscoverySince = nil, time.Time{} }

// selectRediscovered returns the layers whose absences count for the running rediscovery.
func (s *State) selectRediscovered(layers []*layer) []*layer {
	since := cmp.Or(s.rediscoverySince, s.instant)
	return layers[sort.Search(len(layers), func(index int) bool { return layers[index].batch.releasedAt.Sub(since) >= InstantGuard }):]
}

// selectRediscoveredPeers returns the peers of the running rediscovery. A joiner may have been in no batch yet.
func (s *State) selectRediscoveredPeers() pairs.Set {
	return s.SelectPeers(func(peer measurement.PeerIndex) bool {
		return s.HasEchoed(peer) || !s.rediscoverySince.IsZero() && s.IsMeasurable(peer)
	})
}

// keepRediscoverable removes from partners the peers whose pairs with peer the running rediscovery omits. layers precede the instant.
func (s *State) keepRediscoverable(layers []*layer, peer measurement.PeerIndex, partners pairs.Set) {
	if s.rediscoverySince.IsZero() {
		keepAbsent(layers, peer, partners)
	}
}

// requestSecondAbsences adds the pairs of peers that lack their second absence to a running rediscovery.
// A pair whose second absence awaits its horizon counts as decided by that batch.
func (s *State) requestSecondAbsences(peers pairs.Set) {
	if s.rediscovery == nil {
		return
	}
	echoed := s.selectRediscoveredPeers()
	before, _ := s.splitAtInstant(s.layers)
	after, confirmedAfter := s.selectRediscovered(s.layers), s.selectRediscovered(s.getConfirmedLayers())
	s.rediscovery.MarkUndecided(pairs.NewSet(len(s.peers), slices.Collect(peers.Common(echoed))...), func(peer measurement.PeerIndex, partners pairs.Set) {
		copy(partners, echoed)
		s.subtractDecided(confirmedAfter, peer, partners)
		s.keepRediscoverable(before, peer, partners)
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
