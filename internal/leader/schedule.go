package leader

import (
	"context"
	"slices"
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

const (
	schedulePollInterval = time.Second
	// firstRetryDelay follows a slot's first refusal. Each further one doubles it.
	firstRetryDelay = 15 * time.Second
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
		return scheduleDecision{slot: slot, startAt: slot, missedCount: countMissedSlots(scheduled, &last, interval, slot)}
	}
	if last.Outcome == measurement.OutcomeRefused {
		attempts := slices.DeleteFunc(scheduled, func(s measurement.Sweep) bool { return !s.ScheduledFor.Equal(last.ScheduledFor) })
		if retryAt := getRetryTime(&last, len(attempts)); retryAt.Before(nextSlot) {
			return scheduleDecision{slot: last.ScheduledFor, startAt: retryAt}
		}
	}
	return scheduleDecision{slot: nextSlot, startAt: nextSlot}
}

// countMissedSlots returns the number of slots between slot and the latest one up to it that has a record
// in scheduled. That is the slot of last, the newest record, unless last was written under slow clocks.
func countMissedSlots(scheduled []measurement.Sweep, last *measurement.Sweep, interval time.Duration, slot time.Time) int {
	recordedSlot := last.ScheduledFor
	for _, record := range scheduled {
		if !record.ScheduledFor.After(slot) {
			recordedSlot = clock.GetLater(recordedSlot, record.ScheduledFor)
		}
	}
	longest := max(interval, last.SweepInterval) // the time of a change is unknown, so only these slots were certainly due
	return max(0, int(slot.Sub(recordedSlot.Truncate(longest))/longest)-1)
}

// getLeadTime returns how long before its slot a sweep starts.
func getLeadTime(history []measurement.Sweep, config *Config, now time.Time) time.Duration {
	if settings := &config.Settings; settings.ReusedChannels ||
		settings.ExclusiveChannels && slices.ContainsFunc(history, func(s measurement.Sweep) bool { return hasRecentAlarm(&s, settings, now) }) {
		return min(channel.PreparationTime, config.SweepInterval/2)
	}
	return 0
}

// decidePreparedSchedule starts a sweep that will reuse channels early, so that they are ready at its slot.
func decidePreparedSchedule(history []measurement.Sweep, config *Config, now time.Time) scheduleDecision {
	lead := getLeadTime(history, config, now)
	history = removeFutureSweeps(removeMisdatedRefusals(history, now), now)
	decision := decideSchedule(history, config.SweepInterval, now.Add(lead))
	if decision.startAt.Equal(decision.slot) { // otherwise it is a retry
		decision.startAt = decision.slot.Add(-lead)
	} else if nextSlot := decision.slot.Truncate(config.SweepInterval).Add(config.SweepInterval); decision.startAt.After(nextSlot.Add(-lead)) {
		decision.slot, decision.startAt = nextSlot, nextSlot.Add(-lead)
	}
	decision.startAt = clock.GetLater(decision.startAt, getBreakerDeadline(history))
	return decision
}

// schedule is the state of the leader's periodic work.
type schedule struct {
	// startAt is that of the latest decision. decidedAt is its cluster time, or zero once it is out of date.
	startAt, decidedAt   time.Time
	nextPollAt, prunedAt time.Time
	pruneJobs            jobQueue
	// isPaused is true from a restore until a client requests a sweep.
	isPaused bool
	// suspendedAfter is the value of state.SuspensionKey.
	suspendedAfter measurement.SweepID
	// lacksProbers is that of the latest poll. hasRecovered is true if a shortage has ended since the latest sweep.
	lacksProbers, hasRecovered bool
	// requestedAt is the monotonic time of this leader's latest scheduled request. precedingID is that of the last scheduled record then.
	requestedAt time.Time
	precedingID measurement.SweepID
}

// isSlotServed reports whether the slot of decision has a map, and the latest scheduled sweep has published another
// since decision.startAt by the monotonic clock. That sweep then has an earlier slot only because the wall clocks were behind.
func (s *schedule) isSlotServed(history []measurement.Sweep, decision scheduleDecision, clusterTime, now time.Time) bool {
	last := findLastScheduled(history)
	return !s.requestedAt.IsZero() && now.Sub(s.requestedAt) <= clusterTime.Sub(decision.startAt) &&
		last.ID > s.precedingID && last.Outcome == measurement.OutcomePublished && len(removeFutureSweeps(history, clusterTime)) == len(history) &&
		slices.ContainsFunc(history, func(record measurement.Sweep) bool {
			return record.Outcome == measurement.OutcomePublished && record.ScheduledFor.Equal(decision.slot)
		})
}

// isWaiting reports whether the latest decision holds at clusterTime, and is not due.
func (s *schedule) isWaiting(clusterTime time.Time) bool {
	return !s.decidedAt.IsZero() && !clusterTime.Before(s.decidedAt) && clusterTime.Before(s.startAt)
}

// stepSchedule starts scheduled sweeps and applies the retention period, between sweeps.
func (l *Leader) stepSchedule(now time.Time) {
	s := &l.schedule
	if now.Before(s.nextPollAt) || l.run != nil || len(l.requests) > 0 || !l.recordJobs.isIdle() {
		return
	}
	s.nextPollAt = now.Add(schedulePollInterval)
	clusterTime := l.readClusterTime(now)
	l.stepRetention(clusterTime, now)
	if lacksProbers := l.checkProberCount(l.peerCount, now) != nil; lacksProbers != s.lacksProbers {
		s.lacksProbers, s.hasRecovered, s.decidedAt = lacksProbers, !lacksProbers, time.Time{}
	}
	isStartingUp := now.Sub(l.startedAt) < timing.CapacityTimeout
	if l.checkProberCount(0, now) == nil {
		isStartingUp = l.awaitsClockVotes(now)
	}
	if l.config.SweepInterval == 0 || s.isPaused || isStartingUp || s.isWaiting(clusterTime) {
		return
	}
	var history []measurement.Sweep
	l.startJob(&l.recordJobs, JobStore, func(ctx context.Context) (err error) {
		history, err = l.runtime.Store.ListSweeps(ctx)
		return err
	}, func(now time.Time) {
		if l.run == nil && len(l.requests) == 0 {
			l.followSchedule(history, now)
		}
	})
}

func (l *Leader) followSchedule(history []measurement.Sweep, now time.Time) {
	clusterTime := l.readClusterTime(now)
	history = removeRepeatedShortages(history, l.schedule.hasRecovered)
	decision := decidePreparedSchedule(history, &l.config, clusterTime)
	if l.schedule.isSlotServed(history, decision, clusterTime, now) {
		nextSlot := decision.slot.Add(l.config.SweepInterval)
		decision = scheduleDecision{slot: nextSlot, startAt: nextSlot.Add(-getLeadTime(history, &l.config, clusterTime))}
	}
	request := sweepRequest{
		record:   measurement.Sweep{Settings: l.config.Settings, ScheduledFor: decision.slot, SweepInterval: l.config.SweepInterval},
		deadline: now.Add(timing.StartTimeout), reply: func(measurement.Sweep, error) {},
	}
	switch l.schedule.startAt, l.schedule.decidedAt = decision.startAt, clusterTime; {
	case decision.missedCount > 0 && findLastScheduled(history).ID != l.schedule.suspendedAfter:
		request.record.ScheduledFor = decision.slot.Add(-l.config.SweepInterval)
		cause := "the cluster had no leader, or another sweep was running"
		if getBreakerDeadline(history).After(findLastScheduled(history).ScheduledFor.Add(l.config.SweepInterval)) {
			cause = "the schedule waited after a circuit breaker trip, " + cause
		}
		l.createSweep(request, measurement.NewRefusal(measurement.RefusalMissedSchedule,
			"missed %d scheduled sweeps up to %s: %s", decision.missedCount, request.record.ScheduledFor.Format(time.RFC3339), cause), now)
	case !clusterTime.Before(decision.startAt):
		l.requests = append(l.requests, request)
		l.schedule.requestedAt, l.schedule.precedingID = now, findLastScheduled(history).ID
	}
}

// findLastScheduled returns the last record that has a slot, or the zero value.
func findLastScheduled(history []measurement.Sweep) measurement.Sweep {
	for _, record := range slices.Backward(history) {
		if !record.ScheduledFor.IsZero() {
			return record
		}
	}
	return measurement.Sweep{}
}

// loadSuspension returns the value of state.SuspensionKey, which it first updates if isSuspended.
func loadSuspension(ctx context.Context, store Store, saved map[string][]byte, isSuspended bool) (id measurement.SweepID, err error) {
	if err := state.DecodeValue(saved, state.SuspensionKey, &id); err != nil || !isSuspended {
		return id, err
	}
	history, err := store.ListSweeps(ctx)
	lastID := findLastScheduled(history).ID
	if err != nil || lastID == id {
		return id, err
	}
	changes, err := state.Changes{state.SuspensionKey: lastID}.TakeEncoded()
	if err != nil {
		return id, err
	}
	return lastID, store.SaveState(ctx, changes)
}

// getNextSweepTime returns the start of the next scheduled sweep, or zero if that is not decided yet.
func (l *Leader) getNextSweepTime(now time.Time) time.Time {
	clusterTime, interval := l.readClusterTime(now), l.config.SweepInterval
	if l.run == nil || !l.schedule.startAt.Before(clusterTime) {
		return l.schedule.startAt
	}
	lead := getLeadTime([]measurement.Sweep{l.run.record}, &l.config, clusterTime)
	return clusterTime.Add(lead).Truncate(interval).Add(interval - lead)
}
