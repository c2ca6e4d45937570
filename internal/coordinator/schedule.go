package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/status"
)

const (
	schedulePollInterval = time.Second
	// firstRetryDelay follows a slot's first refusal. Each further one doubles it.
	firstRetryDelay = 15 * time.Second
	pruneInterval   = time.Hour
)

// scheduleDecision is the next action of the schedule. A slot is a multiple of
// the sweep interval, so every leader derives the same slots.
type scheduleDecision struct {
	// slot is served by a sweep that starts at startAt or later.
	slot, startAt time.Time
	// missedCount is the number of slots before it that have no record.
	missedCount int
}

// decideSchedule derives the next action from the sweep history alone.
func decideSchedule(history []measurement.Sweep, interval time.Duration, now time.Time) scheduleDecision {
	slot := now.Truncate(interval)
	scheduled := slices.DeleteFunc(slices.Clone(history), func(s measurement.Sweep) bool {
		return s.ScheduledFor.IsZero() || s.ScheduledFor.After(now.Add(interval)) // the latter was written under a wrong clock
	})
	if len(scheduled) == 0 {
		return scheduleDecision{slot: slot, startAt: slot}
	}
	last := slices.MaxFunc(scheduled, func(a, b measurement.Sweep) int { return int(a.ID) - int(b.ID) })
	nextSlot := last.ScheduledFor.Truncate(interval).Add(interval)
	if !slot.Before(nextSlot) {
		return scheduleDecision{slot: slot, startAt: slot, missedCount: int(slot.Sub(nextSlot) / interval)}
	}
	if last.Outcome == measurement.OutcomeRefused {
		attempts := slices.DeleteFunc(scheduled, func(s measurement.Sweep) bool { return !s.ScheduledFor.Equal(last.ScheduledFor) })
		if retryAt := last.EndedAt.Add(firstRetryDelay << (len(attempts) - 1)); retryAt.Before(nextSlot) {
			return scheduleDecision{slot: last.ScheduledFor, startAt: retryAt}
		}
	}
	return scheduleDecision{slot: nextSlot, startAt: nextSlot}
}

// runSchedule starts scheduled sweeps until the leadership ends.
func (l *leader) runSchedule() error {
	var decision scheduleDecision
	for {
		if err := sleep(l.ctx, schedulePollInterval); err != nil {
			return err
		}
		now := l.readClusterTime()
		isStartingUp := time.Since(l.startedAt) < capacityTimeout && l.checkProberCount(0) != nil
		wait := decision.startAt.Sub(now) // exceeds the interval only if the clock was corrected
		if isStartingUp || l.isSweepRunning() || (wait > 0 && wait <= l.config.SweepInterval) {
			continue
		}
		history, err := l.archive.ListSweeps(l.ctx)
		if err != nil {
			return err
		}
		switch decision = decideSchedule(history, l.config.SweepInterval, now); {
		case decision.missedCount > 0:
			err = l.recordMissedSlots(decision, now)
		case !now.Before(decision.startAt):
			_, err = l.createSweep(measurement.Sweep{Settings: l.config.Settings, ScheduledFor: decision.slot}, true)
		}
		if err != nil && !errors.Is(err, status.ErrSweepRunning) {
			return err
		}
	}
}

// recordMissedSlots adds one refused sweep to the history for the slots before decision.slot.
func (l *leader) recordMissedSlots(decision scheduleDecision, now time.Time) error {
	l.controlMutex.Lock()
	defer l.controlMutex.Unlock()
	if l.isSweepRunning() { // a running sweep must stay the latest one
		return status.ErrSweepRunning
	}
	lastSlot := decision.slot.Add(-l.config.SweepInterval)
	_, err := l.writer.CreateSweep(l.ctx, measurement.Sweep{
		Settings: l.config.Settings, ScheduledFor: lastSlot, StartedAt: now, EndedAt: now, Outcome: measurement.OutcomeRefused,
		Reason: fmt.Sprintf("missed %d scheduled sweeps up to %s: the cluster had no leader, or another sweep was running",
			decision.missedCount, lastSlot.Format(time.RFC3339)),
	})
	return err
}

// pruneArchive applies the retention period until the leadership ends.
func (l *leader) pruneArchive() error {
	for {
		if err := sleep(l.ctx, max(schedulePollInterval, min(pruneInterval, l.config.Retention))); err != nil {
			return err
		}
		l.controlMutex.Lock() // excludes a publication, whose chunks have no manifest yet
		err := l.writer.Prune(l.ctx, l.readClusterTime().Add(-l.config.Retention))
		l.controlMutex.Unlock()
		if err != nil {
			return err
		}
	}
}
