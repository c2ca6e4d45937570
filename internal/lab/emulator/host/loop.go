package host

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/emulator/reactor"
)

const (
	// minPollTimeout batches writes that are close together, at the cost of this much lag.
	minPollTimeout = 500 * time.Microsecond
	// maxPollTimeout bounds how far an idle host can backdate a prober's frame.
	maxPollTimeout = 10 * time.Millisecond
	// maxProcessingTime bounds the time between two polls of an overloaded host.
	maxProcessingTime = time.Millisecond
	// eventSlack is how long an event waits behind writes, or to share a wake-up.
	// The delay of what it causes absorbs that wait.
	eventSlack = time.Millisecond
	// eventsPerClockReading events take about as long as one write.
	eventsPerClockReading = 16
	// meshFlushInterval batches writes to other hosts. The wait is part of a
	// frame's link delay, not an addition to it.
	meshFlushInterval = 2 * time.Millisecond
)

// action receives its scheduled time, never the actual one.
type action func(at time.Duration)

// event is an action or, if that is nil, the arrival of messages at a link end.
// Most events are of the second kind, which needs no allocation.
type event struct {
	action   action
	end      linkEndID
	messages []gossip.Message
}

func (h *host) scheduleAction(at time.Duration, action action) {
	h.events.Push(at, event{action: action})
}

// runIteration reads all sockets, processes due events and writes to other hosts.
func (h *host) runIteration(loop *reactor.Loop) error {
	localStart := h.clock.getLocalTime()
	start := h.convertLocalTime(localStart)
	timeout := h.getPollTimeout(start)
	// If the process is suspended, later events wait until the next poll has read their predecessors.
	limit := start + timeout + maxProcessingTime
	if err := loop.Poll(timeout); err != nil {
		return err
	}
	h.socketsEmptyAt = localStart
	now := h.processEvents(limit)
	if now >= h.nextFlushAt {
		h.nextFlushAt = now + meshFlushInterval
		h.mesh.Flush()
	}
	h.reportChanges(now)
	return nil
}

func (h *host) getPollTimeout(now time.Duration) time.Duration {
	deadline := now + maxPollTimeout
	if h.mesh.HasOutput() {
		deadline = min(deadline, h.nextFlushAt)
	}
	if deadline = h.events.FindNextTime(h.writes.FindNextTime(deadline)-eventSlack) + eventSlack; deadline <= now {
		return 0
	}
	return max(deadline-now, minPollTimeout)
}

// processEvents runs due writes, and due events up to limit, and returns the current time. Writes
// have priority, because a prober measures their lag. Under overload they queue in
// scheduled order, because late events would change what the peers relay.
func (h *host) processEvents(limit time.Duration) time.Duration {
	now := h.getTime()
	for deadline := now + maxProcessingTime; now < deadline; now = h.getTime() {
		overdueAt := min(now-eventSlack, limit)
		hasWritten := h.events.FindNextTime(overdueAt) == overdueAt && h.writeDueFrame(now)
		if !hasWritten && h.runDueEvents(now, limit) == 0 {
			break
		}
	}
	return now
}

func (h *host) runDueEvents(now, limit time.Duration) (count int) {
	for ; count < eventsPerClockReading; count++ {
		at, due, isDue := h.events.PopDue(min(now, limit))
		if !isDue {
			break
		}
		if due.action != nil {
			due.action(at)
		} else if end := h.findLinkEnd(due.end); end != nil {
			h.report.Lag.AddSample(now - at)
			h.report.LinkLag.AddSample(now - at)
			h.receiveLinkFrame(end, at, due.messages)
		}
	}
	return count
}

func (h *host) prefetchEvent(next *event) int {
	if end := h.findLinkEnd(next.end); end != nil {
		return int(end.id) + end.peer.pool.PrefetchFrame(next.messages)
	}
	return 0
}
