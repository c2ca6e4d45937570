package sweep

import (
	"math"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
	"gossipmap/internal/sweep/pairs"
)

// estimateUnprobedLinks returns the expected number of links between graded peers that are no candidates, because
// their pairs are undecided. latest is nil without a baseline. It omits joiners, whose links are not stable, and silent peers, whose links carry nothing.
func (e *Engine) estimateUnprobedLinks(graded pairs.Set, latest *baseline) int {
	table, peerCount := e.state.GetTable(), e.sequencer.surveyor.corePeerCount
	for b := latest; b != nil; b = b.previous {
		peerCount = min(peerCount, b.table.GetPeerCount())
	}
	peers := e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return int(peer) < peerCount && graded.Contains(peer) && e.state.GetCondition(peer) != carrier.Silent
	})
	// countLinks counts the candidates of source between peers that have the given state in table.
	countLinks := func(source *pairs.Table, state pairs.State) (count int) {
		for peer := range peers.All() {
			for _, neighbor := range source.GetNeighbors(peer) {
				if peer < neighbor && peers.Contains(neighbor) && table.GetState(peer, neighbor) == state {
					count++
				}
			}
		}
		return count
	}
	undecidedCount := table.CountUndecidedWithin(peers)
	density := float64(countLinks(table, pairs.Candidate)) / float64(max(1, countPairs(peers.Count())-undecidedCount))
	linkCount := int(math.Round(density * float64(undecidedCount)))
	for b := latest; b != nil; b = b.previous { // the density understates the links of a hub
		linkCount = max(linkCount, countLinks(b.table, pairs.Undecided))
	}
	return linkCount
}
