// Package coordinator connects the I/O-free parts of the mapper to the network
// and the archive. On the Raft leader it passes plans from the sweep engine to
// the executor, saves observations and results, and publishes the snapshot.
package coordinator

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"gossipmap/internal/platform/clock"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
)

// restartDelay separates two attempts to lead in one term.
const restartDelay = 200 * time.Millisecond

// Coordinator is one member of the cluster. It implements status.Controller.
type Coordinator struct {
	config       Config
	node         *replica.Node
	archive      *archive.Archive
	logger       *slog.Logger
	metrics      *metrics
	processStart clock.Anchor

	// mutex guards the fields below and the mutable state of the leader. It is
	// never held during I/O.
	mutex       sync.Mutex
	connections map[*proberConnection]bool
	// leader is nil on a follower.
	leader *leader
}

// New returns a coordinator for a valid config. store must be the archive on node.
func New(config Config, node *replica.Node, store *archive.Archive, logger *slog.Logger, registerer prometheus.Registerer) *Coordinator {
	c := &Coordinator{
		config: config, node: node, archive: store, logger: logger,
		processStart: clock.NewAnchor(), connections: map[*proberConnection]bool{},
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
	background.Go(func() { c.acceptProbers(ctx, listener) })
	background.Go(func() { c.watchShortages(ctx) })
	for {
		leadership, err := c.node.AwaitLeadership(ctx)
		if err != nil {
			return err
		}
		c.logger.Info("leadership started", "term", leadership.Term)
		err = c.runLeadership(ctx, leadership)
		c.logger.Info("leadership ended", "term", leadership.Term, "cause", err)
		if err := sleep(ctx, restartDelay); err != nil {
			return err
		}
	}
}

// runLocked calls action with the mutex held.
func (c *Coordinator) runLocked(action func(now time.Time)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action(time.Now())
}

// sleep returns the cause of ctx's end if that comes before duration has passed.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
