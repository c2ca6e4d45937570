package virtual

import (
	"time"

	"gossipmap/gossip"
)

// event is an action, an echo that reaches the prober of connection, or else a
// frame that reaches the end of a link. The last two need no allocation.
type event struct {
	action                   func()
	connection               *Connection
	messages                 []gossip.Message
	receiverIndex, linkIndex int32
}

// GetTime returns the virtual time since the start of the network.
func (n *Network) GetTime() time.Duration { return n.now }

// ScheduleAfter runs action after a non-negative delay. Actions with equal times run in the order of the calls.
func (n *Network) ScheduleAfter(delay time.Duration, action func()) {
	n.scheduleAt(n.now+delay, action)
}

func (n *Network) scheduleAt(at time.Duration, action func()) {
	n.queue.Push(at, event{action: action})
}

// AdvanceTime runs all events of the next duration. An event must not call it.
func (n *Network) AdvanceTime(duration time.Duration) {
	until := n.now + duration
	n.scheduleChurn(until)
	for at, due, isDue := n.queue.PopDue(until); isDue; at, due, isDue = n.queue.PopDue(until) {
		n.now = max(n.now, at)
		switch {
		case due.action != nil:
			due.action()
		case due.connection != nil:
			due.connection.deliverEcho(due.messages)
		default:
			n.deliverLinkFrame(&due)
		}
	}
	n.now = until
}

func (n *Network) prefetchEvent(next *event) int {
	switch {
	case next.action != nil:
		return 0
	case next.connection != nil:
		return len(next.connection.client.Name) + int(next.connection.lastFrameAt) + int(next.messages[0].Rank)
	default:
		return n.nodes[next.receiverIndex].pool.PrefetchFrame(next.messages)
	}
}
