package analysis

import (
	"context"
	"fmt"

	"gossipmap/internal/serve/finding"
)

// FindCut returns the minimum cuts between two disjoint selections.
func (a *Analyzer) FindCut(ctx context.Context, from, to finding.Selection) (*finding.Cut, error) {
	isFrom, fromCount, err := a.selectPeers(from)
	if err != nil {
		return nil, fmt.Errorf("from: %w", err)
	}
	isTo, toCount, err := a.selectPeers(to)
	if err != nil {
		return nil, fmt.Errorf("to: %w", err)
	}
	// Each group is contracted to one vertex of the flow network.
	vertices := make([]int32, len(a.graph.peers))
	for peer := range a.graph.getPeerCount() {
		switch {
		case isFrom[peer] && isTo[peer]:
			return nil, fmt.Errorf("%w: peer %q is in both groups", ErrInvalidOptions, a.graph.peers[peer].ID)
		case isFrom[peer]:
			vertices[peer] = sourceVertex
		case isTo[peer]:
			vertices[peer] = sinkVertex
		default:
			vertices[peer] = terminalCount + peer
		}
	}
	cut := &finding.Cut{Basis: a.basis, FromPeerCount: fromCount, ToPeerCount: toCount, Links: findLinkCut(ctx, a.graph, vertices)}
	for _, link := range a.graph.edges {
		if isFrom[link.a] && isTo[link.b] || isTo[link.a] && isFrom[link.b] {
			cut.DirectLinkCount++
		}
	}
	if cut.DirectLinkCount == 0 {
		cut.Peers = findPeerCut(ctx, a.graph, vertices)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return cut, nil
}

func findLinkCut(ctx context.Context, g *graph, vertices []int32) [][2]string {
	network := newFlowNetwork(terminalCount + len(vertices))
	for _, link := range g.edges {
		network.addArcPair(vertices[link.a], vertices[link.b], 1, 1)
	}
	network.maximizeFlow(ctx)
	links := [][2]string{}
	for _, link := range g.edges {
		if network.isReached(vertices[link.a]) != network.isReached(vertices[link.b]) {
			links = append(links, [2]string{g.peers[link.a].ID, g.peers[link.b].ID})
		}
	}
	return links
}

// findPeerCut gives each peer outside the groups an exit vertex behind an arc of capacity 1.
func findPeerCut(ctx context.Context, g *graph, entries []int32) []string {
	const linkCapacity = 2 // above any link's flow, so that no link is in the cut
	network, exits := newFlowNetwork(terminalCount+2*len(entries)), make([]int32, len(entries))
	for peer, entry := range entries {
		if exits[peer] = entry; entry >= terminalCount {
			exits[peer] += g.getPeerCount()
			network.addArcPair(entry, exits[peer], 1, 0)
		}
	}
	for _, link := range g.edges {
		network.addArcPair(exits[link.a], entries[link.b], linkCapacity, 0)
		network.addArcPair(exits[link.b], entries[link.a], linkCapacity, 0)
	}
	network.maximizeFlow(ctx)
	ids := []string{}
	for peer, entry := range entries {
		if network.isReached(entry) && !network.isReached(exits[peer]) {
			ids = append(ids, g.peers[peer].ID)
		}
	}
	return ids
}
