package network

// addEdgeOf gives vertex a new neighbor. It returns false if no pair is free.
func (n *Network) addEdgeOf(vertex int32, event *Event) bool {
	ends, found := n.model.drawLink(n.graph, vertex)
	if found {
		n.addEdge(ends, event)
	}
	return found
}

func (n *Network) addEdge(ends vertexPair, event *Event) {
	added := edge{ends: ends, linkIndex: suspended}
	added.delay, added.isSlow = drawLinkDelay(n.config.Delay, n.random, n.model.regions[ends[0]], n.model.regions[ends[1]])
	n.openLink(&added, event)
	n.graph.addEdge(added)
}

func (n *Network) removeEdge(ends vertexPair, event *Event) {
	n.closeLink(n.graph.getEdge(ends), event)
	n.graph.removeEdge(ends)
}

// openLink starts a lifetime of a suspended edge, unless an end is offline.
func (n *Network) openLink(opening *edge, event *Event) {
	if n.graph.isOffline[opening.ends[0]] || n.graph.isOffline[opening.ends[1]] {
		return
	}
	a, b := n.occupants[opening.ends[0]], n.occupants[opening.ends[1]]
	opening.linkIndex = int32(len(n.Links))
	link := Link{Index: opening.linkIndex, A: min(a, b), B: max(a, b), Delay: opening.delay, IsSlow: opening.isSlow, Up: event.At, Down: Never}
	n.Links, event.Opened = append(n.Links, link), append(event.Opened, link)
}

// closeLink suspends an edge.
func (n *Network) closeLink(closing *edge, event *Event) {
	if closing.linkIndex == suspended {
		return
	}
	n.RecordDisconnect(closing.linkIndex, event.At)
	event.Closed, closing.linkIndex = append(event.Closed, n.Links[closing.linkIndex]), suspended
}
