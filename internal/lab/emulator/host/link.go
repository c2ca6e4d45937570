package host

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/emulator/control"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
)

// linkEndID is twice the link index, plus 1 for the end at peer B.
type linkEndID uint32

func newLinkEndID(linkIndex int32) linkEndID { return linkEndID(linkIndex) * 2 }
func (id linkEndID) getOpposite() linkEndID  { return id ^ 1 }
func (id linkEndID) getLinkIndex() int32     { return int32(id / 2) }

// linkEnd is the receiving side of an open link at one of its peers.
type linkEnd struct {
	peer    *hostedPeer
	limiter peer.Limiter
	id      linkEndID
	// remotePeer is the index of the peer at the opposite end.
	remotePeer int32
}

// outboundLink is the sending side of the linkEnd with the same id. A relay reads all of a peer's in sequence.
type outboundLink struct {
	direction
	id         linkEndID
	remoteHost int32
}

// findLinkEnd returns nil if the end is closed or on another host.
func (h *host) findLinkEnd(id linkEndID) *linkEnd {
	if int(id) >= len(h.linkEnds) {
		return nil
	}
	return h.linkEnds[id]
}

func (h *host) getRemoteHost(end *linkEnd) int {
	return control.GetHostIndex(end.remotePeer, h.hostCount)
}

// openLink creates the ends of link that are on this host.
func (h *host) openLink(link network.Link) {
	peerIndexes := [2]int32{link.A, link.B}
	for side, index := range peerIndexes {
		p, remotePeer := h.peers[index], peerIndexes[1-side]
		if p == nil {
			continue
		}
		end := &linkEnd{peer: p, limiter: peer.Limiter{Receiver: &p.receiver}, id: newLinkEndID(link.Index) + linkEndID(side), remotePeer: remotePeer}
		h.linkEnds = append(h.linkEnds, make([]*linkEnd, max(0, int(end.id)+1-len(h.linkEnds)))...)
		h.linkEnds[end.id] = end
		p.links = append(p.links, outboundLink{direction{delay: link.Delay}, end.id, int32(h.getRemoteHost(end))})
		if p.gate.IsPeerBanned(link.Up, remotePeer) {
			h.disconnectLink(end, link.Up)
		}
	}
}

// removeLinkEnd does nothing if the end is closed or on another host. Frames in
// flight to a removed end are lost.
func (h *host) removeLinkEnd(id linkEndID) {
	if end := h.findLinkEnd(id); end != nil {
		h.linkEnds[id] = nil
		end.peer.links = slices.DeleteFunc(end.peer.links, func(link outboundLink) bool { return link.id == id })
	}
}

// disconnectLink closes both ends of a link and records that for the truth.
func (h *host) disconnectLink(end *linkEnd, at time.Duration) {
	h.removeLinkEnd(end.id)
	// The frame is 1 ns later, to follow a churn event that opens the opposite end.
	h.sendLinkFrame(h.getRemoteHost(end), linkFrame{at: at + 1, end: end.id.getOpposite()})
	h.report.Disconnects = append(h.report.Disconnects, control.Disconnect{LinkIndex: end.id.getLinkIndex(), At: at})
}

// sendLinkFrame schedules a frame on the host of its end. A frame without messages closes that end.
func (h *host) sendLinkFrame(destination int, frame linkFrame) {
	if destination == h.index {
		h.scheduleLinkFrame(frame)
		return
	}
	h.encodeBuffer = h.remoteHosts[destination].appendFrame(h.encodeBuffer[:0], frame)
	h.mesh.Send(destination, h.encodeBuffer)
}

func (h *host) scheduleLinkFrame(frame linkFrame) {
	h.events.Push(frame.at, event{end: frame.end, messages: frame.messages})
}

func (h *host) receiveRemoteFrames(source int, payload []byte) error {
	for len(payload) > 0 {
		frame, size, err := h.remoteHosts[source].decodeFrame(payload)
		if err != nil {
			return err
		}
		h.scheduleLinkFrame(frame)
		payload = payload[size:]
	}
	return nil
}

func (h *host) receiveLinkFrame(end *linkEnd, at time.Duration, messages []gossip.Message) {
	if len(messages) == 0 {
		h.removeLinkEnd(end.id)
		return
	}
	acceptedCount, mustClose := h.meter.AdmitLinkMessages(&end.limiter, end.peer.pool.GetRules().FloodLimit, at, len(messages))
	h.deliverMessages(end.peer, at, peer.ConnectionID(end.id), messages[:acceptedCount])
	if mustClose {
		end.peer.gate.BanPeer(at, end.remotePeer)
		h.disconnectLink(end, at)
	}
}

// removeHost closes all links to the peers of a failed host.
func (h *host) removeHost(failed int) {
	if h.remoteHosts[failed].hasFailed {
		return
	}
	h.remoteHosts[failed].hasFailed = true
	h.mesh.RemoveHost(failed)
	for _, end := range h.linkEnds {
		if end != nil && h.getRemoteHost(end) == failed {
			h.removeLinkEnd(end.id)
		}
	}
}
