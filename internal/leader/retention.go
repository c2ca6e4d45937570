package leader

import (
	"context"
	"time"

	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

const (
	// A leader saves its running time each pruneInterval, and at least minPruneCount times in a retention period.
	pruneInterval = time.Minute
	minPruneCount = 8
	maxTimerCount = 100
)

// retentionRecord measures the retention period in the running time of leaders, so that no wall clock can shorten it.
type retentionRecord struct {
	// LastExpired and all earlier sweeps have had their period.
	LastExpired measurement.SweepID
	// Timers is in ascending order of LastSweep.
	Timers []retentionTimer
}

// retentionTimer states that LastSweep and all earlier sweeps ended at least Age ago.
type retentionTimer struct {
	LastSweep measurement.SweepID
	Age       time.Duration
}

// advanceTimers starts a timer for lastEnded unless it has had one. It reports whether the record has changed.
func (r *retentionRecord) advanceTimers(elapsed, retention time.Duration, lastEnded measurement.SweepID) bool {
	hasChanged, latest := len(r.Timers) > 0, retentionTimer{r.LastExpired, retention}
	for index := range r.Timers {
		r.Timers[index].Age += elapsed
		latest = r.Timers[index]
	}
	for len(r.Timers) > 0 && r.Timers[0].Age >= retention {
		r.LastExpired, r.Timers = r.Timers[0].LastSweep, r.Timers[1:]
	}
	if lastEnded > latest.LastSweep && latest.Age >= retention/maxTimerCount {
		r.Timers, hasChanged = append(r.Timers, retentionTimer{LastSweep: lastEnded}), true
	}
	return hasChanged
}

// stepRetention applies the retention period, between sweeps.
func (l *Leader) stepRetention(clusterTime, now time.Time) {
	s, retention := &l.schedule, l.config.Retention
	if elapsed := now.Sub(clock.GetLater(s.prunedAt, l.startedAt)); s.pruneJobs.isIdle() && elapsed >= min(pruneInterval, retention/minPruneCount) {
		l.startJob(&s.pruneJobs, JobStore, func(ctx context.Context) error {
			return applyRetention(ctx, l.runtime.Store, retention, elapsed, clusterTime)
		}, func(now time.Time) { s.prunedAt = now })
	}
}

// applyRetention adds elapsed to the timers. It prunes the sweeps that are older than retention both by those and at clusterTime.
func applyRetention(ctx context.Context, store Store, retention, elapsed time.Duration, clusterTime time.Time) error {
	latest, err := store.GetLatestSweep(ctx)
	if err != nil || latest.ID == 0 {
		return err
	}
	lastEnded := latest.ID
	if latest.Outcome == measurement.OutcomeRunning {
		lastEnded--
	}
	lastExpired, err := updateRetentionRecord(ctx, store, retention, elapsed, lastEnded)
	if err != nil {
		return err
	}
	return store.Prune(ctx, lastExpired, clusterTime.Add(-retention))
}

func updateRetentionRecord(
	ctx context.Context, store Store, retention, elapsed time.Duration, lastEnded measurement.SweepID,
) (lastExpired measurement.SweepID, err error) {
	saved, err := store.LoadState(ctx)
	if err != nil {
		return 0, err
	}
	var record retentionRecord
	if err := state.DecodeValue(saved, state.RetentionKey, &record); err != nil || !record.advanceTimers(elapsed, retention, lastEnded) {
		return record.LastExpired, err
	}
	changes, err := state.Changes{state.RetentionKey: record}.TakeEncoded()
	if err != nil {
		return 0, err
	}
	return record.LastExpired, store.SaveState(ctx, changes)
}
