package host

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
)

// action receives its scheduled time, never the actual one.
type action func(at time.Duration)

// event is an action or, if that is nil, the arrival of messages at a link end.
// Most events are of the second kind, which needs no allocation.
type event struct {
	at       time.Duration
	action   action
	end      linkEndID
	messages []gossip.Message
}

const heapArity = 4

// eventQueue is a min-heap. The order of events with equal times is undefined.
type eventQueue struct {
	events []event
}

func (q *eventQueue) getNextTime() time.Duration {
	if len(q.events) == 0 {
		return network.Never
	}
	return q.events[0].at
}

func (q *eventQueue) pushAction(at time.Duration, action action) {
	q.pushEvent(event{at: at, action: action})
}

func (q *eventQueue) pushEvent(added event) {
	index := len(q.events)
	q.events = append(q.events, added)
	for index > 0 && q.events[(index-1)/heapArity].at > added.at {
		q.events[index] = q.events[(index-1)/heapArity]
		index = (index - 1) / heapArity
	}
	q.events[index] = added
}

func (q *eventQueue) popEvent() event {
	events, count := q.events, len(q.events)-1
	first, last, index := events[0], events[count], 0
	for child := 1; child < count; child = index*heapArity + 1 {
		for sibling, end := child+1, min(child+heapArity, count); sibling < end; sibling++ {
			if events[sibling].at < events[child].at {
				child = sibling
			}
		}
		if events[child].at >= last.at {
			break
		}
		events[index], index = events[child], child
	}
	events[index] = last
	events[count], q.events = event{}, events[:count]
	return first
}
