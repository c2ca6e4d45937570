package measure

import (
	"context"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// waitForScheduledSweep returns the sweep after the one that it returned last. Its first call skips those that have ended.
// requestedAt is the start of the last poll that did not list the sweep, or the record's start if the first poll did.
func (s *Session) waitForScheduledSweep(ctx context.Context, options SweepOptions) (sweep measurement.Sweep, requestedAt time.Time, err error) {
	timeout := options.Interval + recoveryTimeout + options.ExtraTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the schedule started no sweep within %v", timeout))
	defer cancel()
	type listing struct {
		calledAt time.Time
		sweeps   []measurement.Sweep
	}
	listSweeps := func(ctx context.Context, c coordinator) (current listing, err error) {
		current.calledAt = time.Now()
		current.sweeps, err = c.ListSweeps(ctx)
		return current, err
	}
	skipsEnded := s.scheduledID == 0
	for current, err := range pollCoordinators(ctx, s, listSweeps) {
		if err != nil {
			continue
		}
		for _, record := range current.sweeps {
			if skipsEnded && record.Outcome != measurement.OutcomeRunning {
				s.scheduledID = record.ID
			}
		}
		skipsEnded = false
		index := slices.IndexFunc(current.sweeps, func(record measurement.Sweep) bool {
			return record.ID > s.scheduledID && record.ReasonCode != measurement.RefusalMissedSchedule
		})
		if index < 0 {
			requestedAt = current.calledAt
			continue
		}
		sweep = current.sweeps[index]
		s.scheduledID = sweep.ID
		if requestedAt.IsZero() {
			requestedAt = sweep.StartedAt
		}
		return sweep, requestedAt, nil
	}
	return sweep, time.Now(), context.Cause(ctx)
}
