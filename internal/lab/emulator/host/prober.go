package host

import (
	"fmt"
	"slices"
	"time"

	"gossipmap/gossip/wire"
	"gossipmap/internal/lab/emulator/reactor"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
)

const (
	// maxProberOutputSize limits the bytes queued for a prober that does not read.
	maxProberOutputSize = 1 << 20
	// maxInFlightCount limits the frames plus messages in flight from one prober
	// connection. It is ten times what a prober within all limits sends in 5 s.
	maxInFlightCount = 1 << 16
)

// proberConnection has two sides, with the emulated delay between them. The socket
// is the prober's side. Methods with a parameter "at" run on the peer's side.
type proberConnection struct {
	host   *host
	socket *reactor.Socket
	id     peer.ConnectionID

	hasHello         bool
	proberName       string
	arrivals         arrivalEstimator
	toPeer, toProber direction
	inFlightCount    int
	// backlog holds the deliveries of both directions that became due during a stall.
	backlog []action

	// peer is nil before the peer accepts the connection and after it closes it at closedAt.
	peer                         *hostedPeer
	closedAt                     time.Duration
	lastFrameAt                  time.Duration
	messageLimiter, queryLimiter peer.Limiter
}

func (h *host) newProberConnection(socket *reactor.Socket) reactor.Handler {
	socket.ByteCount = &h.report.ProberBytes
	socket.MaxOutputSize = maxProberOutputSize
	c := &proberConnection{host: h, socket: socket, id: h.newConnectionID(), closedAt: network.Never, lastFrameAt: h.getTime()}
	c.checkIdleTimeout(c.lastFrameAt)
	return c
}

// HandleData implements reactor.Handler.
func (c *proberConnection) HandleData(data []byte) (int, error) {
	readAt := c.host.clock.convertKernelTime(c.socket.KernelTime, c.host.socketsEmptyAt)
	for consumedSize := 0; ; {
		size, err := wire.DecodeFrame(data[consumedSize:], &c.host.decodedFrame)
		if size > 0 && !c.hasHello && c.host.decodedFrame.Type == wire.TypeHello {
			if address, isAlias := c.host.aliasTargets[c.host.decodedFrame.Hello.PeerID]; isAlias {
				return len(data), c.forwardConnection(address, data)
			}
		}
		if size > 0 {
			err = c.scheduleFrame(&c.host.decodedFrame, readAt)
		}
		if err != nil {
			c.host.logger.Warn("closing a prober connection", "prober", c.proberName, "error", err)
			c.socket.Write(c.host.encodeFrame(newCloseFrame(err.Error())))
		}
		if size == 0 || err != nil {
			return consumedSize, err
		}
		consumedSize += size
	}
}

// HandleClose implements reactor.Handler. The closure reaches the peer after the frames in flight.
func (c *proberConnection) HandleClose(error) {
	c.scheduleAtPeer(c.host.getTime(), func(at time.Duration) { c.detachPeer(at) })
}

// scheduleFrame starts the delay of a frame that was readable by the local time readAt.
func (c *proberConnection) scheduleFrame(frame *wire.Frame, readAt time.Duration) error {
	sentAt := c.host.convertLocalTime(c.arrivals.estimateArrival(c.host.socketsEmptyAt, readAt))
	switch {
	case !c.hasHello && frame.Type == wire.TypeHello:
		return c.scheduleHello(frame.Hello, sentAt)
	case !c.hasHello:
		return fmt.Errorf("first frame is a %s frame, expected a hello", frame.Type)
	case frame.Type == wire.TypeSendTime:
		c.arrivals.addSendTime(frame.SendTime, readAt)
		return nil
	case frame.Type == wire.TypeMessages || frame.Type == wire.TypeQuery:
		return c.scheduleRequest(frame, sentAt)
	default:
		return fmt.Errorf("unexpected %s frame from a prober", frame.Type)
	}
}

func (c *proberConnection) scheduleHello(hello wire.Hello, sentAt time.Duration) error {
	c.hasHello, c.proberName = true, hello.ProberName
	region, err := scenario.ParseRegion(hello.ProberRegion)
	if err != nil {
		return fmt.Errorf("hello frame: %w", err)
	}
	if p := c.host.reachablePeers[hello.PeerID]; p != nil {
		c.toPeer.delay, c.toProber.delay = network.DrawProberDelays(c.host.delayModel, c.host.random, region, p.region)
	} else {
		c.failHandshake(sentAt, hello.PeerID)
	}
	c.scheduleAtPeer(sentAt, func(at time.Duration) { c.receiveHello(at, hello.PeerID) })
	return nil
}

func (c *proberConnection) scheduleRequest(frame *wire.Frame, sentAt time.Duration) error {
	if c.inFlightCount += 1 + len(frame.Messages); c.inFlightCount > maxInFlightCount {
		return fmt.Errorf("%d frames and messages in flight exceed the limit of %d", c.inFlightCount, maxInFlightCount)
	}
	isQuery, requestID, messages := frame.Type == wire.TypeQuery, frame.RequestID, slices.Clone(frame.Messages)
	c.scheduleAtPeer(sentAt, func(at time.Duration) {
		c.inFlightCount -= 1 + len(messages)
		c.lastFrameAt = at
		switch {
		case c.isClosed():
		case isQuery:
			c.receiveQuery(at, requestID, messages)
		default:
			c.receiveMessages(at, messages)
		}
	})
	return nil
}

// scheduleAtPeer runs deliver after the delay to the peer or, if the prober is stalled then, when it resumes.
func (c *proberConnection) scheduleAtPeer(sentAt time.Duration, deliver action) {
	h := c.host
	h.scheduleAction(h.drawArrival(&c.toPeer, sentAt), func(at time.Duration) {
		h.report.Lag.AddSample(h.getTime() - at)
		if c.isStalled() {
			c.addToBacklog(deliver)
		} else {
			deliver(at)
		}
	})
}
