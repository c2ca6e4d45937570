package carrier

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// Graph holds the connected components of the unaccounted peers of a layer. A query reads a
// few bits, whatever the number of those peers and of their undecided pairs.
type Graph struct {
	// components holds, for each component, its members and every peer that can be adjacent to one.
	components []pairs.Set
	// adjacent is the union of components.
	adjacent pairs.Set
}

// NewGraph calls addNeighbors once for each unaccounted peer. That function adds to neighbors
// every peer that can be linked to carrier.
func NewGraph(peerCount int, unaccounted pairs.Set, addNeighbors func(carrier measurement.PeerIndex, neighbors pairs.Set)) *Graph {
	graph, unvisited := &Graph{adjacent: pairs.NewSet(peerCount)}, slices.Clone(unaccounted)
	for first := range unaccounted.All() {
		if !unvisited.Contains(first) {
			continue
		}
		component := pairs.NewSet(peerCount, first)
		for reached := []measurement.PeerIndex{first}; len(reached) > 0; reached = slices.AppendSeq(reached[:0], unvisited.Common(component)) {
			for _, carrier := range reached {
				unvisited.Remove(carrier)
				addNeighbors(carrier, component)
			}
		}
		graph.components = append(graph.components, component)
		graph.adjacent.AddAll(component)
	}
	return graph
}

// IsAdjacent reports whether peer is unaccounted for, or can be linked to such a peer.
func (g *Graph) IsAdjacent(peer measurement.PeerIndex) bool { return g.adjacent.Contains(peer) }

// HasPath reports whether unaccounted peers can connect the sink of probe to its source, or to
// another of holders.
func (g *Graph) HasPath(probe measurement.Probe, holders []measurement.PeerIndex) bool {
	isConnecting := func(peers pairs.Set) bool {
		return peers.Contains(probe.Sink) && (peers.Contains(probe.Source) ||
			slices.ContainsFunc(holders, func(holder measurement.PeerIndex) bool { return holder != probe.Sink && peers.Contains(holder) }))
	}
	return isConnecting(g.adjacent) && slices.ContainsFunc(g.components, isConnecting)
}
