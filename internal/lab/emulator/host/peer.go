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
	lastRelayAt     time.Duration
	links           []*linkEnd
	probers         []*proberConnection
	injectionWindow peer.Window
	gate            peer.Gate
	id              string
	region          scenario.Region
}

func (h *host) addPeer(added network.Peer) {
	p := &hostedPeer{pool: *peer.New(h.rules, added.Kind == truth.KindSilent), id: added.ID, region: added.Region}
	h.peers[added.Index] = p
	if added.Kind != truth.KindUnreachable {
		h.reachablePeers[added.ID] = p
	}
}

// removePeer ignores a peer of another host. The caller closes the peer's links.
func (h *host) removePeer(index int32, at time.Duration) {
	p := h.peers[index]
	if p == nil {
		return
	}
	for _, c := range slices.Clone(p.probers) {
		c.closeAtPeer(at, reasonPeerLeft)
	}
	delete(h.peers, index)
	delete(h.reachablePeers, p.id)
}

// deliverMessages passes messages that the flood limit admitted to p, and sends what p relays.
func (h *host) deliverMessages(p *hostedPeer, at time.Duration, sender peer.ConnectionID, messages []gossip.Message) {
	relay := p.pool.Receive(at, sender, messages)
	if len(relay.Messages) == 0 {
		return
	}
	p.lastRelayAt = max(p.lastRelayAt, at)
	for _, end := range p.links {
		if selected := relay.SelectMessages(end.connectionID); len(selected) > 0 {
			h.sendLinkFrame(end, h.drawArrival(&end.outbound, p.lastRelayAt), selected)
		}
	}
	for _, c := range p.probers {
		c.sendEcho(p.lastRelayAt, relay.SelectMessages(c.id))
	}
}
