package host

import (
	"slices"
	"strconv"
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

// linkEnd is the state of an open link at one of its peers.
type linkEnd struct {
	peer         *hostedPeer
	limiter      peer.Limiter
	connectionID peer.ConnectionID
	id           linkEndID
	outbound     direction
	// remotePeer and remoteHost are the indexes of the opposite end.
	remotePeer, remoteHost int32
}

// getSenderName returns the name under which the peer at the opposite end is banned.
func (e *linkEnd) getSenderName() string { return "peer " + strconv.Itoa(int(e.remotePeer)) }

// openLink creates the ends of link that are on this host.
func (h *host) openLink(link network.Link) {
	peerIndexes := [2]int32{link.A, link.B}
	for side, index := range peerIndexes {
		p, remotePeer := h.peers[index], peerIndexes[1-side]
		if p == nil {
			continue
		}
		end := &linkEnd{
			peer: p, connectionID: h.newConnectionID(), id: newLinkEndID(link.Index) + linkEndID(side),
			outbound: direction{delay: link.Delay}, remotePeer: remotePeer, remoteHost: int32(control.GetHostIndex(remotePeer, h.hostCount)),
		}
		h.linkEnds[end.id], p.links = end, append(p.links, end)
		if p.gate.IsBanned(link.Up, end.getSenderName()) {
			h.disconnectLink(end, link.Up)
		}
	}
}

// removeLinkEnd does nothing if the end is closed or on another host. Frames in
// flight to a removed end are lost.
func (h *host) removeLinkEnd(id linkEndID) {
	if end := h.linkEnds[id]; end != nil {
		delete(h.linkEnds, id)
		end.peer.links = slices.DeleteFunc(end.peer.links, func(other *linkEnd) bool { return other == end })
	}
}

// disconnectLink closes both ends of a link and records that for the truth.
func (h *host) disconnectLink(end *linkEnd, at time.Duration) {
	h.removeLinkEnd(end.id)
	h.sendLinkFrame(end, at+1, nil) // 1 ns later, to follow a churn event that opens the opposite end
	h.report.Disconnects = append(h.report.Disconnects, control.Disconnect{LinkIndex: end.id.getLinkIndex(), At: at})
}

// sendLinkFrame schedules a frame at the opposite end. A frame without messages closes that end.
func (h *host) sendLinkFrame(end *linkEnd, arrival time.Duration, messages []gossip.Message) {
	frame := event{at: arrival, end: end.id.getOpposite(), messages: messages}
	if int(end.remoteHost) == h.index {
		h.queue.pushEvent(frame)
		return
	}
	h.encodeBuffer = h.remoteHosts[end.remoteHost].appendFrame(h.encodeBuffer[:0], frame)
	h.mesh.Send(int(end.remoteHost), h.encodeBuffer)
}

func (h *host) receiveRemoteFrames(source int, payload []byte) error {
	for len(payload) > 0 {
		frame, size, err := h.remoteHosts[source].decodeFrame(payload)
		if err != nil {
			return err
		}
		h.queue.pushEvent(frame)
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
	h.deliverMessages(end.peer, at, end.connectionID, messages[:acceptedCount])
	if mustClose {
		end.peer.gate.Ban(at, end.getSenderName())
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
	for id, end := range h.linkEnds {
		if int(end.remoteHost) == failed {
			h.removeLinkEnd(id)
		}
	}
}
