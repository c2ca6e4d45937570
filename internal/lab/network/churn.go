package network

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Event is one step of churn: a link or a peer is replaced, or a peer is delisted.
// Apply the fields in the order of their declaration.
type Event struct {
	At     time.Duration
	Closed []Link
	// Left and Joined are nil unless a peer is replaced.
	Left, Joined *Peer
	Opened       []Link
	Delisted     *Peer
}

// DrawEvents extends the history to the offset until and returns the new events
// in order. The stream does not depend on how it is divided into calls.
func (n *Network) DrawEvents(until time.Duration) []Event {
	var events []Event
	for min(n.nextEventAt, n.nextDelistingAt) <= min(until, Never-1) {
		if n.nextDelistingAt < n.nextEventAt {
			events = append(events, n.delistPeer())
			n.scheduleDelisting()
			continue
		}
		event := Event{At: n.nextEventAt}
		if linkRate, peerRate := n.getHourlyRates(); n.random.Float64()*(linkRate+peerRate) < linkRate {
			n.replaceLink(&event)
		} else {
			n.replacePeer(&event)
		}
		events = append(events, event)
		n.scheduleEvent()
	}
	return events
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

// delistPeer returns an empty event if no peer is reachable.
func (n *Network) delistPeer() Event {
	event := Event{At: n.nextDelistingAt}
	if reachable := n.listReachablePeers(event.At); len(reachable) > 0 {
		peer := &n.Peers[reachable[n.delistingRandom.IntN(len(reachable))]]
		peer.Delisted = event.At
		event.Delisted = new(*peer)
	}
	return event
}

func (n *Network) replaceLink(event *Event) {
	closing := n.graph.edges[n.random.IntN(len(n.graph.edges))].ends
	// The replacement is drawn first, so that it differs unless no other pair is free.
	opening, found := n.model.drawLink(n.graph, anyVertex)
	if !found {
		opening = closing
	}
	n.closeLink(closing, event)
	event.Opened = append(event.Opened, n.openLink(opening, event.At))
}

func (n *Network) replacePeer(event *Event) {
	vertex := n.random.Int32N(int32(n.config.Peers))
	for _, neighbor := range slices.Clone(n.graph.neighbors[vertex]) {
		n.closeLink(newVertexPair(vertex, neighbor), event)
	}
	n.Peers[n.occupants[vertex]].Left = event.At
	event.Left = new(n.Peers[n.occupants[vertex]])
	event.Joined = new(n.addPeer(vertex, *event.Left, event.At))
	for range event.Closed {
		if ends, found := n.model.drawLink(n.graph, vertex); found {
			event.Opened = append(event.Opened, n.openLink(ends, event.At))
		}
	}
}

func (n *Network) closeLink(ends vertexPair, event *Event) {
	linkIndex := n.graph.removeEdge(ends)
	n.RecordDisconnect(linkIndex, event.At)
	event.Closed = append(event.Closed, n.Links[linkIndex])
}
