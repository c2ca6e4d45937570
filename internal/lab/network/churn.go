package network

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Event is one step of churn: a link or a peer is replaced, or a peer is delisted, or its outage
// starts or ends. Apply the fields in the order of their declaration.
type Event struct {
	At     time.Duration
	Closed []Link
	// Left and Joined are nil unless a peer is replaced.
	Left, Joined *Peer
	Opened       []Link
	Delisted     *Peer
	// Offline closes and refuses prober connections, until it is the Online of a later event or leaves.
	Offline, Online *Peer
}

// DrawEvents extends the history to the offset until and returns the new events
// in order. The stream does not depend on how it is divided into calls.
func (n *Network) DrawEvents(until time.Duration) []Event {
	var events []Event
	for {
		event := Event{At: min(n.nextEventAt, n.nextDelistingAt, n.nextOutageAt, n.getNextOutageEnd())}
		if event.At > min(until, Never-1) {
			return events
		}
		switch event.At {
		case n.nextEventAt:
			n.replaceLinkOrPeer(&event)
			n.scheduleEvent()
		case n.nextDelistingAt:
			n.delistPeer(&event)
			n.scheduleDelisting()
		case n.nextOutageAt:
			n.startOutage(&event)
			n.scheduleOutage()
		default:
			n.endOutage(&event)
		}
		events = append(events, event)
	}
}

func (n *Network) replaceLinkOrPeer(event *Event) {
	linkRate, peerRate := n.getHourlyRates()
	if n.random.Float64()*(linkRate+peerRate) < linkRate {
		n.replaceLink(event)
	} else {
		n.replacePeer(event)
	}
}

func (n *Network) getHourlyRates() (linkRate, peerRate float64) {
	return n.config.Churn.LinksPerHour * float64(len(n.graph.edges)), n.config.Churn.PeersPerHour * float64(n.config.Peers)
}

func (n *Network) scheduleEvent() {
	linkRate, peerRate := n.getHourlyRates()
	n.nextEventAt = drawNextTime(n.random, n.nextEventAt, linkRate+peerRate)
}

func (n *Network) scheduleDelisting() {
	n.nextDelistingAt = drawNextTime(n.delistingRandom, n.nextDelistingAt, n.config.Churn.DelistedPerHour*float64(n.config.Peers))
}

// drawNextTime returns the event of a Poisson process that follows previous.
func drawNextTime(random *rand.Rand, previous time.Duration, hourlyRate float64) time.Duration {
	gap := random.ExpFloat64() / hourlyRate * float64(time.Hour)
	if gap >= float64(Never-previous)/2 {
		return Never
	}
	return previous + max(time.Microsecond, time.Duration(gap).Round(time.Microsecond))
}

// delistPeer leaves event empty if no peer is reachable.
func (n *Network) delistPeer(event *Event) {
	if reachable := n.listReachablePeers(event.At); len(reachable) > 0 {
		peer := &n.Peers[reachable[n.delistingRandom.IntN(len(reachable))]]
		peer.Delisted = event.At
		event.Delisted = new(*peer)
	}
}

// replaceLink leaves event empty if it draws a suspended edge, so that the rate applies to open links.
func (n *Network) replaceLink(event *Event) {
	closing := n.graph.edges[n.random.IntN(len(n.graph.edges))]
	if closing.linkIndex == suspended {
		return
	}
	vertex := int32(anyVertex)
	for _, end := range closing.ends {
		if n.model.isOutboundOnly[end] {
			vertex = end
		}
	}
	// The replacement is drawn first, so that it differs unless no other pair is free.
	opening, found := n.model.drawLink(n.graph, vertex)
	if !found {
		opening = closing.ends
	}
	n.removeEdge(closing.ends, event)
	n.addEdge(opening, event)
}

// replacePeer lets each outbound-only neighbor of the departing peer replace its link. The new peer replaces the others.
func (n *Network) replacePeer(event *Event) {
	vertex := n.random.Int32N(int32(n.config.Peers))
	neighbors := slices.Clone(n.graph.neighbors[vertex])
	for _, neighbor := range neighbors {
		n.removeEdge(newVertexPair(vertex, neighbor), event)
	}
	n.removeOutage(vertex)
	n.Peers[n.occupants[vertex]].Left = event.At
	event.Left = new(n.Peers[n.occupants[vertex]])
	event.Joined = new(n.addPeer(vertex, *event.Left, event.At))
	ownCount := 0
	for _, neighbor := range neighbors {
		if n.model.isOutboundOnly[neighbor] {
			n.addEdgeOf(neighbor, event)
		} else {
			ownCount++
		}
	}
	for range ownCount {
		n.addEdgeOf(vertex, event)
	}
}
