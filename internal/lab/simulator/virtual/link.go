package virtual

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
)

// path is one direction of a FIFO connection.
type path struct {
	delay, lastArrival time.Duration
}

// outboundLink is one direction of a link. Arrivals on it are known when a frame
// is sent, so the sender keeps the receiver's limiter, in sequential memory.
type outboundLink struct {
	path
	limiter                  peer.Limiter
	receiverIndex, linkIndex int32
	// isClosing is true if a frame in flight makes the receiver close the link.
	isClosing bool
}

func (n *Network) drawArrival(p *path) time.Duration {
	p.lastArrival = max(p.lastArrival, n.now+p.delay+network.DrawJitter(n.config.Delay, n.random))
	return p.lastArrival
}

func (n *Network) openLink(link network.Link) {
	a, b := n.nodes[link.A], n.nodes[link.B]
	a.links = append(a.links, outboundLink{path: path{delay: link.Delay}, receiverIndex: link.B, linkIndex: link.Index})
	b.links = append(b.links, outboundLink{path: path{delay: link.Delay}, receiverIndex: link.A, linkIndex: link.Index})
}

func (n *Network) removeLink(link network.Link) {
	for _, end := range []*node{n.nodes[link.A], n.nodes[link.B]} {
		end.links = slices.DeleteFunc(end.links, func(outbound outboundLink) bool { return outbound.linkIndex == link.Index })
	}
}

// receiveFrame applies messages that passed the flood limit, and sends the relay.
func (n *Network) receiveFrame(receiver *node, sender peer.ConnectionID, messages []gossip.Message) {
	relay := receiver.pool.Receive(n.now, sender, messages)
	n.filters[receiver.index].digest = receiver.pool.ComputeDigest()
	if len(relay.Messages) == 0 {
		return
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

func (n *Network) sendFrame(link *outboundLink, frame []gossip.Message) {
	arrival, filter := n.drawArrival(&link.path), &n.filters[link.receiverIndex]
	acceptedCount, mustClose := n.meter.AdmitLinkMessages(&link.limiter, filter.rules.FloodLimit, arrival, len(frame))
	accepted := frame[:acceptedCount]
	// A disconnect can lose the frame that made another one redundant. Drops precede it.
	if n.meter.Counters.LinkFloodDrops == 0 && !n.deliversAllFrames && filter.isRedundant(arrival, accepted) {
		return
	}
	receiver, linkIndex := n.nodes[link.receiverIndex], link.linkIndex
	if n.scheduleChurn(arrival); n.history.Links[linkIndex].Down <= arrival {
		return
	}
	link.isClosing = mustClose
	filter.recordScheduledFrame(arrival, accepted)
	n.scheduleAt(arrival, func() {
		if n.meter.Counters.FloodDisconnects > 0 && n.history.Links[linkIndex].Down <= n.now {
			return
		}
		if mustClose {
			n.history.RecordDisconnect(linkIndex, n.now)
			n.removeLink(n.history.Links[linkIndex])
		}
		n.receiveFrame(receiver, peer.ConnectionID(linkIndex), accepted)
	})
}

// frameFilter recognizes frames that can have no effect on one peer. Most frames
// are of that kind, and not scheduling them is the simulator's main saving.
type frameFilter struct {
	// A version of sequence 0 with releaseRank arrives on releaseChannel at releaseAt.
	releaseChannel uint64
	releaseAt      time.Duration
	releaseRank    uint32
	rules          scenario.PeerRules
	digest         peer.Digest
}

func (f *frameFilter) isRedundant(arrival time.Duration, frame []gossip.Message) bool {
	if f.isPreceded(arrival, &frame[0]) {
		frame = frame[1:]
	}
	return f.digest.IsRedundant(f.rules.Rules, arrival, frame)
}

func (f *frameFilter) recordScheduledFrame(arrival time.Duration, frame []gossip.Message) {
	if len(frame) > 0 && frame[0].Sequence == 0 && !f.isPreceded(arrival, &frame[0]) {
		f.releaseChannel, f.releaseAt, f.releaseRank = frame[0].Channel, arrival, frame[0].Rank
	}
}

// isPreceded reports whether message is a release that arrives after one of the
// same rank. Rank 0 is exempt, because it replaces itself.
func (f *frameFilter) isPreceded(arrival time.Duration, message *gossip.Message) bool {
	return message.Sequence == 0 && message.Channel == f.releaseChannel && message.Rank == f.releaseRank && message.Rank > 0 &&
		f.releaseAt <= arrival && (f.rules.ChannelExpiry == 0 || arrival < f.releaseAt+f.rules.ChannelExpiry)
}
