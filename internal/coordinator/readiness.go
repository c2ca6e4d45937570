package coordinator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"gossipmap/internal/storage/replica"
)

// failureWindow is how long two failures of the leader core make a coordinator unready.
const failureWindow = time.Minute

// failureLog records the errors that end a leader core although its term continues.
type failureLog struct {
	mutex sync.Mutex
	count int
	// term, cause and latestAt describe the latest failure.
	term     uint64
	cause    error
	latestAt time.Time
	// isRepeated is true if the previous failure was in the same term and within failureWindow.
	isRepeated bool
}

func (f *failureLog) addFailure(term uint64, cause error, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isRepeated = f.term == term && now.Sub(f.latestAt) < failureWindow
	f.count, f.term, f.cause, f.latestAt = f.count+1, term, cause, now
}

func (f *failureLog) getCount() float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return float64(f.count)
}

func (f *failureLog) checkTerm(term uint64, now time.Time) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isRepeated && f.term == term && now.Sub(f.latestAt) < failureWindow {
		return fmt.Errorf("the leader core fails repeatedly in term %d: %w", term, f.cause)
	}
	return nil
}

// reportLeadershipEnd records cause as a failure unless ctx or the term has ended.
func (c *Coordinator) reportLeadershipEnd(ctx context.Context, term *replica.Leadership, cause error) {
	if ctx.Err() != nil || term.Context.Err() != nil {
		c.logger.Info("leadership ended", "term", term.Term, "cause", cause)
		return
	}
	c.logger.Error("leadership ended", "term", term.Term, "cause", cause)
	c.metrics.failures.addFailure(term.Term, cause, time.Now())
}

// CheckReady implements status.Controller.
func (c *Coordinator) CheckReady() error {
	return c.metrics.failures.checkTerm(c.node.GetStatus().Term, time.Now())
}
