package apitest

import (
	"context"
	"sync/atomic"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
)

// refusedBudget is a budget with which a sweep is refused immediately.
const refusedBudget = 1

// controller is a status.Controller with one prober, p0.
type controller struct {
	cluster   *Cluster
	store     *archive.Archive
	isLeader  bool
	isDrained atomic.Bool
}

func (c *controller) newNotLeaderError() error {
	return &status.NotLeaderError{LeaderURL: c.cluster.Servers[0].URL}
}

func (c *controller) findRunningSweep(ctx context.Context) *status.Sweep {
	record, err := c.store.GetLatestSweep(ctx)
	if err != nil || record.Outcome != measurement.OutcomeRunning {
		return nil
	}
	return &status.Sweep{Sweep: record, Progress: &measurement.Progress{Phase: "discover", Fraction: 0.5, RemainingSeconds: 69.2}}
}

func (c *controller) RunWrite(ctx context.Context, attempt status.WriteAttempt, operation func(context.Context) (any, error)) (any, error) {
	if c.isLeader {
		if _, err := c.cluster.NewWriter().AdmitWrite(ctx, attempt); err != nil {
			return nil, err
		}
	}
	return operation(ctx)
}

func (c *controller) StartSweep(ctx context.Context, request status.SweepRequest) (measurement.Sweep, error) {
	record := measurement.Sweep{StartedAt: time.Now(), Outcome: measurement.OutcomeRunning, Settings: measurement.Settings{Budget: request.Budget}}
	switch {
	case !c.isLeader:
		return record, c.newNotLeaderError()
	case c.findRunningSweep(ctx) != nil:
		return record, status.ErrSweepRunning
	case request.Budget == refusedBudget:
		record.Outcome, record.Reason = measurement.OutcomeRefused, "budget is too low"
	}
	return c.cluster.NewWriter().CreateSweep(ctx, record)
}

func (c *controller) CancelSweep(ctx context.Context, id measurement.SweepID) error {
	if !c.isLeader {
		return c.newNotLeaderError()
	}
	running := c.findRunningSweep(ctx)
	if running == nil || running.ID != id {
		return status.ErrSweepNotRunning
	}
	running.Outcome = measurement.OutcomeCancelled
	return c.cluster.NewWriter().UpdateSweep(ctx, running.Sweep)
}

func (c *controller) SetProberDrained(_ context.Context, name string, drained bool) error {
	if !c.isLeader {
		return c.newNotLeaderError()
	}
	if name != "p0" {
		return status.ErrUnknownProber
	}
	c.isDrained.Store(drained)
	return nil
}

func (c *controller) GetCluster(ctx context.Context) (status.Cluster, error) {
	if !c.isLeader {
		return status.Cluster{}, c.newNotLeaderError()
	}
	prober := status.Prober{Name: "p0", Region: "europe", State: status.ProberHealthy}
	if c.isDrained.Load() {
		prober.State = status.ProberDrained
	}
	return status.Cluster{Leader: "c0", MinProberCount: 2, Probers: []status.Prober{prober}, Sweep: c.findRunningSweep(ctx)}, nil
}

func (c *controller) CheckReady() error { return nil }
