package coordinator

import (
	"context"
	"sync"

	"gossipmap/internal/leader"
	"gossipmap/internal/storage/replica"
	"gossipmap/internal/timing"
)

// followUntilElected applies the events of the running sweep to replay as they are committed, until this member leads.
func (c *Coordinator) followUntilElected(ctx context.Context, replay *leader.Replay) (*replica.Leadership, error) {
	reader := NewStore(c.archive, nil, nil)
	// A member that replaces its damaged store must not keep what it has read from it.
	incarnationID := c.node.GetIncarnationID()
	resetIfReopened := func() {
		if currentID := c.node.GetIncarnationID(); currentID != incarnationID {
			incarnationID = currentID
			replay.Reset()
			c.metrics.followedEvents.Set(0)
		}
	}
	followContext, stopFollowing := context.WithCancel(ctx)
	var follower sync.WaitGroup
	follower.Go(func() {
		for sleep(followContext, timing.FollowInterval) == nil {
			resetIfReopened()
			if err := replay.FollowSweep(followContext, &c.config.Config, reader); err != nil {
				c.logger.Debug("following the sweep failed", "error", err) // as during every election
			}
			c.metrics.followedEvents.Set(float64(replay.GetEventCount()))
		}
	})
	term, err := c.node.AwaitLeadership(ctx)
	stopFollowing()
	follower.Wait()
	resetIfReopened()
	c.metrics.followedEvents.Set(0)
	return term, err
}
