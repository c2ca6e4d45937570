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
	h.acceptProbers(&added)
}

// acceptProbers ignores a hidden peer, and a peer of another host.
func (h *host) acceptProbers(accepting *network.Peer) {
	p := h.peers[accepting.Index]
	if p == nil || p.receiver.IsHidden {
		return
	}
	for _, id := range accepting.ListIDs() {
		h.reachablePeers[id] = p
	}
}

// delistPeer is a permanent refuseProbers.
func (h *host) delistPeer(delisted *network.Peer, at time.Duration) {
	p := h.peers[delisted.Index]
	if p != nil {
		p.receiver.IsHidden = true
	}
	h.refuseProbers(delisted, at)
}

// refuseProbers closes and refuses a peer's prober connections. It ignores a peer of another host.
func (h *host) refuseProbers(refusing *network.Peer, at time.Duration) {
	p := h.peers[refusing.Index]
	if p == nil {
		return
	}
	for _, c := range slices.Clone(p.probers) {
		c.closeAtPeer(at, reasonPeerLeft)
	}
	for _, id := range refusing.ListIDs() {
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
