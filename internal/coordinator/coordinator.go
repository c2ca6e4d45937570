// Package coordinator runs the leader's core on the Raft leader, with the event loop, the
// probers' sockets and the archive.
package coordinator

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"gossipmap/internal/leader"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
	"gossipmap/internal/timing"
)

// restartDelay separates two attempts to lead in one term.
const restartDelay = 200 * time.Millisecond

// Config holds the parameters of a coordinator.
type Config struct {
	leader.Config
	// APIURL is the base URL at which other coordinators reach this one's API.
	APIURL        string
	OpenDirectory func() DirectoryReader
	// ReadOptOutFile returns the entries of this member's file. It is called concurrently.
	ReadOptOutFile func() ([]string, error)
}

// Coordinator is one member of the cluster. It implements status.Controller.
type Coordinator struct {
	config  Config
	node    *replica.Node
	archive *archive.Archive
	logger  *slog.Logger
	metrics *metrics
	// Only the event loop reads wallClock.
	wallClock *clock.Debouncer
	// events carries actions to the event loop, which closes stopped when it ends.
	events  chan func(now time.Time)
	stopped chan struct{}
	// latestTerm is the last term that this member has led, or nil.
	latestTerm atomic.Pointer[replica.Leadership]
	// writeLock is held from the admission of an administrative write until its operation returns.
	writeLock *semaphore.Weighted

	// The event loop owns the fields below.
	connections map[*proberConnection]bool
	// leadership is nil on a follower.
	leadership *leadership
}

// New returns a coordinator for a resolved config. store must be the archive on node.
func New(config Config, node *replica.Node, store *archive.Archive, logger *slog.Logger, registerer prometheus.Registerer) *Coordinator {
	c := &Coordinator{
		config: config, node: node, archive: store, logger: logger, wallClock: clock.NewDebouncer(clock.NewAnchor()), writeLock: semaphore.NewWeighted(1),
		events: make(chan func(time.Time)), stopped: make(chan struct{}), connections: map[*proberConnection]bool{},
	}
	c.metrics = newMetrics(c, registerer)
	return c
}

// Run serves the probers that connect to listener, and leads whenever the node
// is the Raft leader. It returns when ctx ends or the node stops.
func (c *Coordinator) Run(ctx context.Context, listener net.Listener) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { c.runEventLoop(ctx) })
	background.Go(func() { c.acceptProbers(ctx, listener) })
	background.Go(func() { c.watchShortages(ctx) })
	background.Go(func() { c.watchOptOutFile(ctx) })
	background.Go(func() { c.watchDisk(ctx) })
	for {
		replay := leader.NewReplay(newEngine, rand.Uint64(), c.logger)
		term, err := c.followUntilElected(ctx, replay)
		if err != nil {
			return err
		}
		c.latestTerm.Store(term)
		c.logger.Info("leadership started", "term", term.Term)
		err = c.runLeadership(ctx, term, replay)
		c.reportLeadershipEnd(ctx, term, err)
		if err := sleep(ctx, restartDelay); err != nil {
			return err
		}
	}
}

func (c *Coordinator) runEventLoop(ctx context.Context) {
	defer close(c.stopped)
	// A timer, unlike a ticker, leaves heartbeats a whole period after a slow step.
	timer := time.NewTimer(timing.LeaderTick)
	for {
		select {
		case <-ctx.Done():
			return
		case action := <-c.events:
			action(time.Now())
		case <-timer.C:
			if l := c.leadership; l != nil {
				if l.Step(time.Now()); l.Err() != nil {
					l.cancel(l.Err())
				}
			}
			timer.Reset(timing.LeaderTick)
		}
	}
}

// runInLoop returns once the event loop has called action, or has ended.
func (c *Coordinator) runInLoop(action func(now time.Time)) {
	done := make(chan struct{})
	select {
	case c.events <- func(now time.Time) { action(now); close(done) }:
		<-done
	case <-c.stopped:
	}
}

// sleep returns the cause of ctx's end if that comes before duration has passed.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
