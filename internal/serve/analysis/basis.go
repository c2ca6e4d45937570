package analysis

import (
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// Basis describes the map behind a finding, and what that map leaves uncertain.
type Basis struct {
	Snapshot uint64        `json:"snapshot"`
	Instant  snapshot.Time `json:"instant"`
	// PeerCount and LinkCount are the size of the analyzed graph.
	PeerCount int `json:"peer_count"`
	LinkCount int `json:"link_count"`
	// ExcludedPeerCount counts the unknown and partial entries without a link, but no alias. They
	// are not known to be isolated, or to exist, so they are not in the analyzed graph.
	ExcludedPeerCount int `json:"excluded_peer_count"`
	AliasCount        int `json:"alias_count"`
	// PartialPeerCount counts the analyzed peers whose degree is a lower bound.
	PartialPeerCount int `json:"partial_peer_count"`
	// UndecidedPairCount counts the undecided pairs of analyzed peers. They are treated as unlinked.
	UndecidedPairCount int64 `json:"undecided_pair_count"`
	// EstimatedHiddenRelays estimates the peers that relay but are not in the graph.
	EstimatedHiddenRelays float64             `json:"estimated_hidden_relays"`
	Quality               snapshot.Quality    `json:"quality,omitzero"`
	Provenance            snapshot.Provenance `json:"provenance,omitzero"`
	Withdrawal            snapshot.Withdrawal `json:"withdrawal,omitzero"`
}

func newBasis(index *query.Index, g *graph) Basis {
	source := index.Snapshot
	basis := Basis{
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
