package coordinator

import (
	"context"
	"errors"
	"fmt"

	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
)

// RunWrite implements status.Controller. operation can outlast ctx, and then delays the next write.
// Its context ends with the term, so it cannot take effect after a write of another leader.
func (c *Coordinator) RunWrite(ctx context.Context, attempt status.WriteAttempt, operation func(context.Context) (any, error)) (any, error) {
	term := c.latestTerm.Load()
	if term == nil || term.Context.Err() != nil {
		return nil, c.newNotLeaderError()
	}
	if err := c.writeLock.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("the write had no effect, because earlier writes were still running: %w", err)
	}
	var value any
	result := make(chan error, 1)
	go func() {
		defer c.writeLock.Release(1)
		prior, err := c.archive.NewWriter(term).AdmitWrite(term.Context, attempt)
		if err == nil {
			value, err = operation(context.WithValue(term.Context, priorSweepKey{}, prior))
		}
		result <- err
	}()
	select {
	case err := <-result:
		if errors.Is(err, replica.ErrNotLeader) || errors.Is(err, context.Canceled) {
			return nil, c.newNotLeaderError()
		}
		return value, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// priorSweepKey is the context key of the result of AdmitWrite.
type priorSweepKey struct{}

// getPriorSweep returns nil unless ctx belongs to a repeated write.
func getPriorSweep(ctx context.Context) *archive.PriorSweep {
	prior, _ := ctx.Value(priorSweepKey{}).(*archive.PriorSweep)
	return prior
}

// findStartedSweep returns the sweep that an earlier attempt of the write of ctx created, or archive.ErrNotFound.
func (c *Coordinator) findStartedSweep(ctx context.Context) (measurement.Sweep, error) {
	prior := getPriorSweep(ctx)
	if prior == nil {
		return measurement.Sweep{}, archive.ErrNotFound
	}
	for id := prior.ID + 1; ; id++ {
		if record, err := c.archive.GetSweep(ctx, id); err != nil || record.ScheduledFor.IsZero() {
			return record, err
		}
	}
}
