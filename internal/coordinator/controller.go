package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/status"
)

func (c *Coordinator) getLeader() (*leader, error) {
	var l *leader
	c.runLocked(func(time.Time) { l = c.leader })
	if l != nil {
		return l, nil
	}
	if url := c.archive.GetLeaderURL(); url != c.config.APIURL {
		return nil, &status.NotLeaderError{LeaderURL: url}
	}
	return nil, &status.NotLeaderError{}
}

// StartSweep implements status.Controller.
func (c *Coordinator) StartSweep(_ context.Context, request status.SweepRequest) (measurement.Sweep, error) {
	l, err := c.getLeader()
	if err != nil {
		return measurement.Sweep{}, err
	}
	settings := c.config.Settings
	settings.Planner, settings.Budget = cmp.Or(request.Planner, settings.Planner), cmp.Or(request.Budget, settings.Budget)
	if request.MaxFalseLinks != nil {
		settings.MaxFalseLinks = *request.MaxFalseLinks
	}
	if err := validateSettings(settings); err != nil {
		return measurement.Sweep{}, fmt.Errorf("%w: %w", status.ErrInvalidRequest, err)
	}
	return l.createSweep(measurement.Sweep{Settings: settings}, !request.ColdStart)
}

// CancelSweep implements status.Controller. It returns once the outcome is saved.
func (c *Coordinator) CancelSweep(ctx context.Context, id measurement.SweepID) error {
	l, err := c.getLeader()
	if err != nil {
		return err
	}
	var run *sweepRun
	c.runLocked(func(time.Time) {
		if l.run != nil && l.run.status.ID == id {
			run = l.run
		}
	})
	if run != nil {
		run.cancel(errCancelled)
		select {
		case <-run.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	switch record, err := c.archive.GetSweep(ctx, id); {
	case err != nil:
		return err
	case record.Outcome == measurement.OutcomeRunning:
		return &status.NotLeaderError{}
	case run == nil || record.Outcome != measurement.OutcomeCancelled:
		return fmt.Errorf("%w: sweep %d is %s", status.ErrSweepNotRunning, id, record.Outcome)
	}
	return nil
}

// SetProberDrained implements status.Controller.
func (c *Coordinator) SetProberDrained(_ context.Context, name string, drained bool) error {
	l, err := c.getLeader()
	if err != nil {
		return err
	}
	l.controlMutex.Lock()
	defer l.controlMutex.Unlock()
	var isKnown bool
	c.runLocked(func(now time.Time) {
		isKnown = l.fleet.Drained[name] || slices.ContainsFunc(l.fleet.ListProbers(now), func(p status.Prober) bool { return p.Name == name })
	})
	if !isKnown {
		return fmt.Errorf("%w: %q", status.ErrUnknownProber, name)
	}
	var value []byte
	if drained {
		value = []byte{1}
	}
	if err := l.writer.SaveState(l.ctx, map[string][]byte{drainedKeyPrefix + name: value}); err != nil {
		return l.abortLeadership(err)
	}
	c.runLocked(func(time.Time) { l.fleet.Drained[name] = drained })
	return nil
}

// GetCluster implements status.Controller.
func (c *Coordinator) GetCluster(context.Context) (status.Cluster, error) {
	l, err := c.getLeader()
	if err != nil {
		return status.Cluster{}, err
	}
	cluster := status.Cluster{Leader: c.node.GetStatus().Name, Term: l.term, Budget: status.Budget{Limit: c.config.Settings.Budget}}
	c.runLocked(func(now time.Time) {
		cluster.Probers = l.fleet.ListProbers(now)
		if l.run != nil && l.run.status.Outcome == measurement.OutcomeRunning {
			cluster.Sweep = new(l.run.status)
			if l.run.executor != nil {
				cluster.Budget = l.run.executor.GetBudget(now)
			}
		}
	})
	slices.SortFunc(cluster.Probers, func(a, b status.Prober) int { return cmp.Compare(a.Name, b.Name) })
	return cluster, nil
}
