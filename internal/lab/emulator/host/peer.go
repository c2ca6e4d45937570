package host

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
)

// hostedPeer is a peer's pool and its connections.
type hostedPeer struct {
	pool peer.Peer
	// lastRelayAt keeps relay times in order when a frame from another host is late.
	lastRelayAt time.Duration
	links       []outboundLink
	probers     []*proberConnection
	injections  peer.Injections
	receiver    peer.Receiver
	gate        peer.Gate
	region      scenario.Region
}

func (h *host) addPeer(added network.Peer) {
	p := &hostedPeer{pool: peer.NewGenerated(&added), region: added.Region, receiver: peer.Receiver{IsHidden: added.Kind == truth.KindUnreachable}}
	h.peers[added.Index] = p
	if !p.receiver.IsHidden {
		for _, id := range added.ListIDs() {
			h.reachablePeers[id] = p
		}
	}
}

// delistPeer closes and refuses a peer's prober connections. It ignores a peer of another host.
func (h *host) delistPeer(delisted *network.Peer, at time.Duration) {
	p := h.peers[delisted.Index]
	if p == nil {
		return
	}
	p.receiver.IsHidden = true
	for _, c := range slices.Clone(p.probers) {
		c.closeAtPeer(at, reasonPeerLeft)
	}
	for _, id := range delisted.ListIDs() {
		delete(h.reachablePeers, id)
	}
}

// deliverMessages passes messages that the flood limit admitted to p, and sends what p relays.
func (h *host) deliverMessages(p *hostedPeer, at time.Duration, sender peer.ConnectionID, messages []gossip.Message) {
	relay := p.pool.Receive(at, sender, messages)
	if len(relay.Messages) == 0 {
		return
	}
	p.lastRelayAt = max(p.lastRelayAt, at)
	for index := range p.links {
		link := &p.links[index]
		if selected := relay.SelectMessages(peer.ConnectionID(link.id)); len(selected) > 0 {
			h.sendLinkFrame(int(link.remoteHost), linkFrame{h.drawArrival(&link.direction, p.lastRelayAt), link.id.getOpposite(), selected})
		}
	}
	for _, c := range p.probers {
		c.sendEcho(p.lastRelayAt, relay.SelectMessages(c.id))
	}
}
