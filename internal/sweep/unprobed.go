package sweep

import (
	"math"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
	"gossipmap/internal/sweep/draft"
	"gossipmap/internal/sweep/pairs"
)

// estimateUnprobedLinks returns the expected number of links between graded peers that are no candidates, because
// their pairs are undecided. It omits joiners, whose links are not stable, and silent peers, whose links carry nothing.
func (e *Engine) estimateUnprobedLinks(graded pairs.Set) int {
	table, linkCount := e.state.GetTable(), 0
	peers := e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return int(peer) < e.sequencer.surveyor.corePeerCount && graded.Contains(peer) && e.state.GetCondition(peer) != carrier.Silent
	})
	for peer := range peers.All() {
		for _, neighbor := range table.GetNeighbors(peer) {
			if peer < neighbor && peers.Contains(neighbor) {
				linkCount++
			}
		}
	}
	undecidedCount := table.CountUndecidedWithin(peers)
	density := float64(linkCount) / float64(max(1, draft.CountPairs(peers.Count())-undecidedCount))
	return int(math.Round(density * float64(undecidedCount)))
}
