package virtual

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
)

// path is one direction of a FIFO connection.
type path struct {
	delay, lastArrival time.Duration
}

// outboundLink is one direction of a link. Arrivals on it are known when a frame
// is sent, so the sender keeps the receiver's limiter, in sequential memory.
type outboundLink struct {
	path
	limiter                              peer.Limiter
	receiverIndex, linkIndex, floodLimit int32
	// isClosing is true if a frame in flight makes the receiver close the link.
	isClosing bool
}

func (n *Network) drawArrival(p *path, queueTime time.Duration) time.Duration {
	p.lastArrival = max(p.lastArrival, n.now+queueTime+p.delay+network.DrawJitter(n.config.Delay, n.random))
	return p.lastArrival
}

func (n *Network) openLink(link network.Link) {
	a, b := n.nodes[link.A], n.nodes[link.B]
	if a.gate.IsPeerBanned(n.now, link.B) || b.gate.IsPeerBanned(n.now, link.A) {
		n.history.RecordDisconnect(link.Index, n.now)
		return
	}
	a.links, b.links = append(a.links, newOutboundLink(link, b)), append(b.links, newOutboundLink(link, a))
}

func newOutboundLink(link network.Link, receiver *node) outboundLink {
	return outboundLink{
		path: path{delay: link.Delay}, receiverIndex: receiver.index, linkIndex: link.Index,
		floodLimit: int32(receiver.pool.GetRules().FloodLimit), limiter: peer.Limiter{Receiver: &receiver.receiver},
	}
}

func (n *Network) removeLink(link network.Link) {
	for _, end := range []*node{n.nodes[link.A], n.nodes[link.B]} {
		end.links = slices.DeleteFunc(end.links, func(outbound outboundLink) bool { return outbound.linkIndex == link.Index })
	}
}

// receiveFrame applies messages that passed the flood limit, and sends the relay.
func (n *Network) receiveFrame(receiver *node, sender peer.ConnectionID, messages []gossip.Message) {
	relay := receiver.pool.Receive(n.now, sender, messages)
	if len(relay.Messages) == 0 {
		return
	}
	selectMachine(n.hostMachines, uint32(receiver.index)).queueFrames(n.now, len(receiver.links))
	for index := range receiver.links {
		n.prefetchSum += n.digests[receiver.links[index].receiverIndex].Prefetch()
	}
	for index := range receiver.links {
		link := &receiver.links[index]
		if frame := relay.SelectMessages(peer.ConnectionID(link.linkIndex)); len(frame) > 0 && !link.isClosing {
			n.sendFrame(link, frame)
		}
	}
	for _, connection := range receiver.connections {
		if frame := relay.SelectMessages(connection.id); len(frame) > 0 {
			connection.sendEcho(frame)
		}
	}
}

// sendFrame counts every frame, but schedules only those that can have an effect.
// Most cannot, so this is the simulator's main saving.
func (n *Network) sendFrame(link *outboundLink, frame []gossip.Message) {
	arrival, digest := n.drawArrival(&link.path, 0), &n.digests[link.receiverIndex]
	acceptedCount, mustClose := n.meter.AdmitLinkMessages(&link.limiter, int(link.floodLimit), arrival, len(frame))
	// A disconnect can lose the frame that made another one redundant. Drops precede it.
	usesDigest := n.meter.Counters.LinkFloodDrops == 0 && !n.deliversAllFrames
	if usesDigest && digest.IsRedundant(arrival, frame) {
		return
	}
	if n.scheduleChurn(arrival); n.history.IsLinkDown(link.linkIndex, arrival) {
		return
	}
	if usesDigest {
		digest.RecordFrame(&n.nodes[link.receiverIndex].pool, n.now, arrival, frame)
	}
	n.queue.Push(arrival, event{messages: frame[:acceptedCount], receiverIndex: link.receiverIndex, linkIndex: link.linkIndex})
	if mustClose {
		n.scheduleDisconnect(link, arrival)
	}
}

func (n *Network) deliverLinkFrame(frame *event) {
	if n.meter.Counters.FloodDisconnects == 0 || !n.history.IsLinkDown(frame.linkIndex, n.now) {
		n.receiveFrame(n.nodes[frame.receiverIndex], peer.ConnectionID(frame.linkIndex), frame.messages)
	}
}

// scheduleDisconnect makes the receiver close the link and ban the sender.
func (n *Network) scheduleDisconnect(outbound *outboundLink, at time.Duration) {
	outbound.isClosing = true
	link, receiver := n.history.Links[outbound.linkIndex], n.nodes[outbound.receiverIndex]
	n.scheduleAt(at, func() {
		receiver.gate.BanPeer(at, link.A+link.B-receiver.index)
		n.history.RecordDisconnect(link.Index, at)
		n.removeLink(link)
	})
}
