package network

import (
	"cmp"
	"slices"
	"time"
)

// Outage is a period in which a peer has no connection. The peer can leave before End.
type Outage struct {
	PeerIndex  int32
	Start, End time.Duration
	vertex     int32
}

func (n *Network) scheduleOutage() {
	n.nextOutageAt = drawNextTime(n.outageRandom, n.nextOutageAt, n.config.Churn.OutagesPerHour*float64(n.config.Peers))
}

func (n *Network) getNextOutageEnd() time.Duration {
	if len(n.activeOutages) == 0 {
		return Never
	}
	return n.activeOutages[0].End
}

// startOutage leaves event empty if it draws a peer that is offline.
func (n *Network) startOutage(event *Event) {
	vertex := n.outageRandom.Int32N(int32(n.config.Peers))
	end := drawNextTime(n.outageRandom, event.At, 1/n.config.Churn.OutageMean.Hours())
	if n.graph.isOffline[vertex] {
		return
	}
	outage := Outage{PeerIndex: n.occupants[vertex], Start: event.At, End: end, vertex: vertex}
	index, _ := slices.BinarySearchFunc(n.activeOutages, end, func(active Outage, end time.Duration) int { return cmp.Compare(active.End, end) })
	n.Outages, n.activeOutages = append(n.Outages, outage), slices.Insert(n.activeOutages, index, outage)
	n.graph.isOffline[vertex], event.Offline = true, new(n.Peers[outage.PeerIndex])
	for _, neighbor := range n.graph.neighbors[vertex] {
		n.closeLink(n.graph.getEdge(newVertexPair(vertex, neighbor)), event)
	}
}

func (n *Network) endOutage(event *Event) {
	vertex := n.activeOutages[0].vertex
	n.removeOutage(vertex)
	event.Online = new(n.Peers[n.occupants[vertex]])
	for _, neighbor := range n.graph.neighbors[vertex] {
		n.openLink(n.graph.getEdge(newVertexPair(vertex, neighbor)), event)
	}
}

// removeOutage makes vertex online, without opening its links.
func (n *Network) removeOutage(vertex int32) {
	n.graph.isOffline[vertex] = false
	n.activeOutages = slices.DeleteFunc(n.activeOutages, func(active Outage) bool { return active.vertex == vertex })
}
