package analysis

import (
	"slices"

	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func newBasis(index *query.Index, g *graph) finding.Basis {
	source := index.Snapshot
	basis := finding.Basis{
		Snapshot: source.Number, Instant: source.Window.Instant, PeerCount: len(g.peers), LinkCount: len(g.edges),
		MappedPeerCount: source.CountMappedPeers(), UndecidedPairCount: index.ListUndecided().PairCount, UncertainLinkCount: len(source.UncertainLinks),
		SkippedEntryCount: source.Coverage.SkippedEntryCount, OptOutCount: source.Coverage.OptOutCount,
		EstimatedHiddenRelays: source.Coverage.EstimatedHiddenRelays, HiddenRelayBounds: source.Coverage.HiddenRelayBounds,
		Assumption: source.GetAssumption(), HiddenPeerInference: source.Coverage.HiddenPeerInference,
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
	basis.Bounds = listBounds(&basis)
	return basis
}

// incompleteMapBounds holds for a map that is a subgraph of the network. Each quantity refers to the
// mapped peers and links: further peers and links can only add paths between them.
var incompleteMapBounds = map[finding.Bound][]string{
	finding.BoundAtMost: {
		"component_count", "isolated_peer_count", "bridge_count", "articulation_point_count", "broadcast",
	},
	finding.BoundAtLeast: {"mean_degree", "max_degree", "largest_component_size", "max_core_number", "cut"},
	// Hidden peers of low degree lower robustness, the true degrees give another removal order, and a region's hidden peers are removed with it.
	// They can also make any remaining part the largest, which disconnects all others.
	finding.BoundMapOnly: {
		"average_clustering", "transitivity", "assortativity", "mean_betweenness", "robustness_random", "robustness_by_degree", "robustness_by_region", "disconnection",
		"diameter", "radius", "mean_hop_count", "modularity", "centrality",
	},
}

// listBounds calls no value exact, because a hidden peer with few links can leave no sign.
func listBounds(basis *finding.Basis) map[string]finding.Bound {
	mayHaveFalseLinks := slices.Contains(basis.Quality.Weakens, snapshot.ResultLinks)
	bounds := map[string]finding.Bound{}
	for bound, quantities := range incompleteMapBounds {
		if mayHaveFalseLinks {
			bound = finding.BoundMapOnly
		}
		for _, quantity := range quantities {
			bounds[quantity] = bound
		}
	}
	return bounds
}
