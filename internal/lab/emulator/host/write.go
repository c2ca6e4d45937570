package host

import (
	"slices"
	"time"

	"gossipmap/gossip/wire"
)

// write is an encoded frame in flight to a prober.
type write struct {
	connection *proberConnection
	frameType  wire.Type
	data       []byte
}

func (h *host) encodeFrame(frame wire.Frame) []byte {
	h.encodeBuffer, _ = wire.AppendFrame(h.encodeBuffer[:0], &frame) // callers keep within the limits
	return slices.Clone(h.encodeBuffer)
}

func newCloseFrame(reason string) wire.Frame {
	return wire.Frame{Type: wire.TypeClose, Reason: reason[:min(len(reason), wire.MaxStringLength)]}
}

// sendFrame writes frame to the socket after the delay to the prober.
func (c *proberConnection) sendFrame(at time.Duration, frame wire.Frame) {
	h := c.host
	h.writes.Push(h.drawArrival(&c.toProber, at), write{c, frame.Type, h.encodeFrame(frame)})
}

// writeDueFrame returns false if no write is due.
func (h *host) writeDueFrame(now time.Duration) bool {
	at, due, isDue := h.writes.PopDue(now)
	if !isDue {
		return false
	}
	h.report.Lag.AddSample(now - at)
	if due.frameType == wire.TypeMessages {
		h.report.EchoLag.AddSample(now - at)
	}
	if due.connection.isStalled() {
		due.connection.addToBacklog(due.deliverFrame)
	} else {
		due.deliverFrame(at)
	}
	return true
}

// deliverFrame discards a frame that was in flight when the peer closed the connection.
func (w write) deliverFrame(at time.Duration) {
	switch c := w.connection; {
	case w.frameType == wire.TypeClose:
		c.socket.Write(w.data)
		c.socket.Close()
	case at < c.closedAt:
		c.socket.Write(w.data)
	}
}
