package virtual

import (
	"errors"

	"gossipmap/gossip"
)

// ErrFrameIgnored is the error of Network.CheckFrame that leaves the connection open.
var ErrFrameIgnored = errors.New("the peer ignores the frame")

// request is a frame of a prober, and then the answer to it. The network reuses it afterwards.
type request struct {
	connection *Connection
	// handleAnswer is nil for marked messages.
	handleAnswer func(held []bool)
	messages     []gossip.Message
	held         [gossip.MaxVersionsPerQuery]bool
}

// answer is a request on its way back.
type answer request

// SendMessages sends a copy of messages as one frame of marked messages.
func (c *Connection) SendMessages(messages []gossip.Message) { c.sendRequest(messages, nil) }

// SendQuery sends Has for a copy of at most gossip.MaxVersionsPerQuery versions, or Ping if there
// are none. handleAnswer is not called if the frame is dropped or the connection closes first.
// It must not retain held.
func (c *Connection) SendQuery(versions []gossip.Message, handleAnswer func(held []bool)) {
	c.sendRequest(versions, handleAnswer)
}

func (c *Connection) sendRequest(messages []gossip.Message, handleAnswer func([]bool)) {
	r := c.network.takeRequest()
	r.connection, r.handleAnswer, r.messages = c, handleAnswer, append(r.messages[:0], messages...)
	c.network.queue.Push(c.drawPacketArrival(&c.toPeer), event{handler: r, messages: r.messages, receiverIndex: c.nodeIndex})
}

func (n *Network) takeRequest() *request {
	last := len(n.spareRequests) - 1
	if last < 0 {
		return &request{}
	}
	r := n.spareRequests[last]
	n.spareRequests = n.spareRequests[:last]
	return r
}

func (r *request) handleEvent(n *Network, _ []gossip.Message) {
	if c := r.connection; c.isAccepted {
		if c.lastFrameAt = n.now; r.handleAnswer == nil {
			c.receiveMessages(r.messages)
		} else if c.receiveQuery(r) {
			n.queue.Push(c.drawPacketArrival(&c.toProber), event{handler: (*answer)(r)})
			return
		}
	}
	n.spareRequests = append(n.spareRequests, r)
}

func (r *request) prefetch(n *Network, next *event) int {
	return len(r.messages) + n.nodes[next.receiverIndex].pool.PrefetchFrame(next.messages)
}

func (c *Connection) receiveMessages(messages []gossip.Message) {
	n, limit := c.network, c.node.pool.GetRules().FloodLimit
	if n.CheckFrame != nil {
		if err := n.CheckFrame(n.history.Peers[c.node.index].ID, messages); err != nil {
			if !errors.Is(err, ErrFrameIgnored) {
				c.closeFromPeer(err)
			}
			return
		}
	}
	acceptedCount, mustClose := n.meter.AdmitProberMessages(&c.messageLimiter, &c.node.injections, limit, n.now, len(messages))
	if n.receiveFrame(c.node, c.id, messages[:acceptedCount]); mustClose {
		c.closeForFlooding()
	}
}

// receiveQuery fills r.held, or returns false if the peer does not answer.
func (c *Connection) receiveQuery(r *request) bool {
	isAccepted, mustClose := c.network.meter.AdmitQuery(&c.queryLimiter, c.network.now)
	if mustClose {
		c.closeForFlooding()
	}
	if !isAccepted || len(r.messages) > gossip.MaxVersionsPerQuery {
		return false
	}
	for index := range r.messages {
		r.held[index] = c.node.pool.Has(c.network.now, &r.messages[index])
	}
	return true
}

func (a *answer) handleEvent(n *Network, _ []gossip.Message) {
	if a.connection.isAccepted {
		a.handleAnswer(a.held[:len(a.messages)])
	}
	n.spareRequests = append(n.spareRequests, (*request)(a))
}

func (a *answer) prefetch(*Network, *event) int { return int(a.connection.lastFrameAt) }
