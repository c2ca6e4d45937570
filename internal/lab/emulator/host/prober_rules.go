package host

import (
	"fmt"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/gossip/wire"
	"gossipmap/internal/lab/network"
)

const reasonPeerLeft = "the peer has left the network"

func (c *proberConnection) receiveHello(at time.Duration, peerID string) {
	p := c.host.reachablePeers[peerID]
	if p == nil {
		c.closeAtPeer(at, reasonPeerLeft)
	}
	if c.isClosed() {
		return
	}
	if err := p.gate.AdmitProber(at, c.proberName); err != nil {
		c.closeAtPeer(at, err.Error())
		return
	}
	c.peer, c.lastFrameAt, p.probers = p, at, append(p.probers, c)
	c.sendFrame(at, wire.Frame{Type: wire.TypeAccept})
}

// failHandshake handles a hello for an ID at which no peer is reachable.
func (c *proberConnection) failHandshake(at time.Duration, peerID string) {
	switch c.host.deadEntries[peerID] {
	case network.FailureMute:
		c.detachPeer(at)
	case network.FailureReset:
		c.detachPeer(at)
		c.socket.Reset()
	default:
		c.closeAtPeer(at, fmt.Sprintf("no peer with id %q at this address", peerID))
	}
}

func (c *proberConnection) receiveMessages(at time.Duration, messages []gossip.Message) {
	limit := c.peer.pool.GetRules().FloodLimit
	acceptedCount, mustClose := c.host.meter.AdmitProberMessages(&c.messageLimiter, &c.peer.injections, limit, at, len(messages))
	c.host.deliverMessages(c.peer, at, c.id, messages[:acceptedCount])
	if mustClose {
		c.banProber(at, "flood")
	}
}

func (c *proberConnection) receiveQuery(at time.Duration, requestID uint32, versions []gossip.Message) {
	isAccepted, mustClose := c.host.meter.AdmitQuery(&c.queryLimiter, at)
	if mustClose {
		c.banProber(at, "query")
	}
	if !isAccepted {
		return
	}
	held := make([]bool, len(versions))
	for index := range versions {
		held[index] = c.peer.pool.Has(at, &versions[index])
	}
	c.sendFrame(at, wire.Frame{Type: wire.TypeAnswer, RequestID: requestID, Held: held})
}

func (c *proberConnection) sendEcho(at time.Duration, messages []gossip.Message) {
	for chunk := range slices.Chunk(messages, wire.MaxMessageCount) {
		c.sendFrame(at, wire.Frame{Type: wire.TypeMessages, Messages: chunk})
	}
}

func (c *proberConnection) checkIdleTimeout(at time.Duration) {
	switch deadline := c.lastFrameAt + gossip.IdleTimeout; {
	case c.isClosed():
	case at >= deadline:
		c.closeAtPeer(at, fmt.Sprintf("no frame for %v", gossip.IdleTimeout))
	default:
		c.host.scheduleAction(deadline, c.checkIdleTimeout)
	}
}

func (c *proberConnection) banProber(at time.Duration, limitName string) {
	c.peer.gate.Ban(at, c.proberName)
	c.closeAtPeer(at, fmt.Sprintf("prober %q repeatedly exceeded the %s limit", c.proberName, limitName))
}

// closeAtPeer closes the peer's side now, and the socket after the delay to the prober.
func (c *proberConnection) closeAtPeer(at time.Duration, reason string) {
	if c.isClosed() {
		return
	}
	c.detachPeer(at)
	c.sendFrame(at, newCloseFrame(reason))
}

func (c *proberConnection) isClosed() bool { return c.closedAt != network.Never }

func (c *proberConnection) detachPeer(at time.Duration) {
	if p := c.peer; p != nil {
		p.gate.ReleaseProber()
		p.probers = slices.DeleteFunc(p.probers, func(other *proberConnection) bool { return other == c })
	}
	c.peer, c.closedAt = nil, min(c.closedAt, at)
}
