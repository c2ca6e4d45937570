package analysis

import (
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func newBasis(index *query.Index, g *graph) finding.Basis {
	source := index.Snapshot
	basis := finding.Basis{
		Snapshot: source.Number, Instant: source.Window.Instant, PeerCount: len(g.peers), LinkCount: len(g.edges),
		UndecidedPairCount: countUndecidedPairs(g, source.UndecidedPairs), EstimatedHiddenRelays: source.Coverage.EstimatedHiddenRelays,
		Quality: source.Quality, Provenance: source.Provenance, Withdrawal: index.Withdrawal,
	}
	for _, peer := range source.Peers {
		if peer.AliasOf != "" {
			basis.AliasCount++
		}
	}
	basis.ExcludedPeerCount = len(source.Peers) - basis.AliasCount - len(g.peers)
	for _, peer := range g.peers {
		if peer.Status != snapshot.StatusMeasured {
			basis.PartialPeerCount++
		}
	}
	return basis
}

func countUndecidedPairs(g *graph, listedPairs [][2]string) (count int64) {
	partnerCount := int64(len(g.peers))
	for _, peer := range g.peers {
		if peer.UndecidedByDefault {
			partnerCount--
			count += partnerCount
		}
	}
	for _, link := range g.edges {
		if g.peers[link.a].UndecidedByDefault || g.peers[link.b].UndecidedByDefault {
			count--
		}
	}
	for _, pair := range listedPairs {
		_, hasA := g.findPeer(pair[0])
		if _, hasB := g.findPeer(pair[1]); hasA && hasB {
			count++
		}
	}
	return count
}
