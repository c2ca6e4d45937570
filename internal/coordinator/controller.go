package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
)

// callLeader passes a request to the core in the event loop, and waits for its reply.
func callLeader[T any](ctx context.Context, c *Coordinator, request func(l *leader.Leader, now time.Time, reply func(T, error))) (zero T, _ error) {
	var l *leadership
	replies := make(chan func() (T, error), 1)
	c.runInLoop(func(now time.Time) {
		if ctx.Err() == nil && c.leadership != nil && c.leadership.ctx.Err() == nil && c.leadership.IsLoaded() {
			l = c.leadership
			request(l.Leader, now, func(value T, err error) { replies <- func() (T, error) { return value, err } })
		}
	})
	if l == nil {
		return zero, c.newNotLeaderError()
	}
	select {
	case getReply := <-replies:
		return getReply()
	case <-l.ctx.Done():
		return zero, &status.NotLeaderError{}
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func (c *Coordinator) newNotLeaderError() error {
	if url := c.archive.GetLeaderURL(); url != c.config.APIURL {
		return &status.NotLeaderError{LeaderURL: url}
	}
	return &status.NotLeaderError{}
}

// StartSweep implements status.Controller.
func (c *Coordinator) StartSweep(ctx context.Context, request status.SweepRequest) (measurement.Sweep, error) {
	if record, err := c.findStartedSweep(ctx); !errors.Is(err, archive.ErrNotFound) {
		return record, err
	}
	return callLeader(ctx, c, func(l *leader.Leader, now time.Time, reply func(measurement.Sweep, error)) {
		l.StartSweep(request, now, reply)
	})
}

// CancelSweep implements status.Controller. It returns once the outcome is saved.
func (c *Coordinator) CancelSweep(ctx context.Context, id measurement.SweepID) error {
	wasRunning, err := callLeader(ctx, c, func(l *leader.Leader, now time.Time, reply func(bool, error)) {
		l.CancelSweep(id, now, func(wasRunning bool) { reply(wasRunning, nil) })
	})
	if err != nil {
		return err
	}
	if prior := getPriorSweep(ctx); prior != nil && prior.ID == id && prior.IsRunning {
		wasRunning = true
	}
	switch record, err := c.archive.GetSweep(ctx, id); {
	case err != nil:
		return err
	case record.Outcome == measurement.OutcomeRunning:
		return &status.NotLeaderError{}
	case !wasRunning || record.Outcome != measurement.OutcomeCancelled:
		return fmt.Errorf("%w: sweep %d is %s", status.ErrSweepNotRunning, id, record.Outcome)
	}
	return nil
}

// SetProberDrained implements status.Controller.
func (c *Coordinator) SetProberDrained(ctx context.Context, name string, drained bool) error {
	_, err := callLeader(ctx, c, func(l *leader.Leader, now time.Time, reply func(struct{}, error)) {
		l.SetProberDrained(name, drained, now, func(err error) { reply(struct{}{}, err) })
	})
	return err
}

// GetCluster implements status.Controller.
func (c *Coordinator) GetCluster(ctx context.Context) (status.Cluster, error) {
	cluster, err := callLeader(ctx, c, func(l *leader.Leader, now time.Time, reply func(status.Cluster, error)) {
		reply(l.GetCluster(now), nil)
	})
	cluster.Leader = c.node.GetStatus().Name
	return cluster, err
}
