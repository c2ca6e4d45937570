package virtual

import (
	"time"

	"gossipmap/gossip"
)

// event is a call of handler or, if that is nil, a frame that reaches the end of a link.
type event struct {
	handler                  eventHandler
	messages                 []gossip.Message
	receiverIndex, linkIndex int32
}

type eventHandler interface {
	handleEvent(n *Network, messages []gossip.Message)
	// prefetch implements eventqueue.Queue.Prefetch.
	prefetch(n *Network, next *event) int
}

type actionHandler func()

func (a actionHandler) handleEvent(*Network, []gossip.Message) { a() }
func (actionHandler) prefetch(*Network, *event) int            { return 0 }

// GetTime returns the virtual time since the start of the network.
func (n *Network) GetTime() time.Duration { return n.now }

// ScheduleAfter runs action after a non-negative delay. Actions with equal times run in the order of the calls.
func (n *Network) ScheduleAfter(delay time.Duration, action func()) {
	n.scheduleAt(n.now+delay, action)
}

func (n *Network) scheduleAt(at time.Duration, action func()) {
	n.queue.Push(at, event{handler: actionHandler(action)})
}

// AdvanceTime runs all events of the next duration. An event must not call it.
func (n *Network) AdvanceTime(duration time.Duration) {
	until := n.now + duration
	n.scheduleChurn(until)
	for at, due, isDue := n.queue.PopDue(until); isDue; at, due, isDue = n.queue.PopDue(until) {
		n.now = max(n.now, at)
		if due.handler != nil {
			due.handler.handleEvent(n, due.messages)
		} else {
			n.deliverLinkFrame(&due)
		}
	}
	n.now = until
}

func (n *Network) prefetchEvent(next *event) int {
	if next.handler != nil {
		return next.handler.prefetch(n, next)
	}
	receiver := n.nodes[next.receiverIndex]
	return receiver.pool.PrefetchFrame(next.messages) + len(receiver.links)
}
