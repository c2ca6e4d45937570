package budgettest

import (
	"time"

	"gossipmap/internal/lab/eventqueue"
)

// scheduler runs all events of a schedule on one goroutine, in virtual time. Events with equal
// times run in the order of their creation, so the seed determines the whole run.
type scheduler struct {
	now   time.Duration
	queue eventqueue.Queue[func()]
}

func (s *scheduler) getWallTime() time.Time {
	return time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC).Add(s.now)
}

func (s *scheduler) scheduleAfter(delay time.Duration, event func()) {
	s.queue.Push(s.now+delay, event)
}

func (s *scheduler) advanceTime(duration time.Duration) {
	until := s.now + duration
	for at, event, isDue := s.queue.PopDue(until); isDue; at, event, isDue = s.queue.PopDue(until) {
		s.now = at
		event()
	}
	s.now = until
}

// stall blocks the paths that share it until a time of the scheduler.
type stall struct{ until time.Duration }

// newPath returns a function that runs deliveries in FIFO order, after delay and any stall.
func (s *scheduler) newPath(delay time.Duration, blocked *stall) func(deliver func()) {
	var (
		deliveries     []func()
		arrivedCount   int
		deliverArrived func()
	)
	deliverArrived = func() {
		if s.now < blocked.until {
			s.scheduleAfter(blocked.until-s.now, deliverArrived)
			return
		}
		for ; arrivedCount > 0; arrivedCount-- {
			deliver := deliveries[0]
			deliveries = deliveries[1:]
			deliver()
		}
	}
	return func(deliver func()) {
		deliveries = append(deliveries, deliver)
		s.scheduleAfter(delay, func() {
			if arrivedCount++; arrivedCount == 1 {
				deliverArrived()
			}
		})
	}
}
