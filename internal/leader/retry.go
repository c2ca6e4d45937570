package leader

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
)

const (
	// breakerRetryDelay is the duration of a ban. Before it ends, a retry would add to the harm that stopped the sweep.
	breakerRetryDelay = 10 * time.Minute
	// maxDoublingCount keeps a retry delay from overflowing.
	maxDoublingCount = 28
)

// getRetryTime returns the start of the retry after refused, which is the last of a slot's attemptCount records.
func getRetryTime(refused *measurement.Sweep, attemptCount int) time.Time {
	return refused.EndedAt.Add(firstRetryDelay << min(attemptCount-1, maxDoublingCount))
}

// getBreakerDeadline returns the end of breakerRetryDelay after the last circuit breaker trip of any sweep, or zero.
func getBreakerDeadline(history []measurement.Sweep) time.Time {
	for _, record := range slices.Backward(history) {
		if record.ReasonCode == calibrate.RefusalCircuitBreaker {
			return record.EndedAt.Add(breakerRetryDelay)
		}
	}
	return time.Time{}
}

// removeMisdatedRefusals omits the refusals that a leader recorded under a wrong clock:
// those that end after now, and those for a slot before one that an earlier record has.
func removeMisdatedRefusals(history []measurement.Sweep, now time.Time) (kept []measurement.Sweep) {
	var previous measurement.Sweep
	for _, record := range history {
		isAhead := record.EndedAt.After(now.Add(firstRetryDelay))
		isBehind := record.SweepInterval == previous.SweepInterval && record.ScheduledFor.Before(previous.ScheduledFor)
		if record.Outcome == measurement.OutcomeRefused && (isAhead || isBehind) {
			continue
		}
		if kept = append(kept, record); !isAhead && !record.ScheduledFor.IsZero() {
			previous = record
		}
	}
	return kept
}

// removeFutureSweeps omits the records up to the last scheduled one that starts after now, and so ran under fast
// clocks. The schedule thus starts again at once. Without a later record, that one would pass for its slot's sweep.
func removeFutureSweeps(history []measurement.Sweep, now time.Time) []measurement.Sweep {
	for index, record := range slices.Backward(history) {
		if !record.ScheduledFor.IsZero() && record.StartedAt.After(now.Add(firstRetryDelay)) {
			return history[index+1:]
		}
	}
	return history
}

// removeRepeatedShortages omits the refusals for too few probers whose shortage has ended, except as the latest scheduled
// record. They then lengthen no retry delay. A shortage has ended if hasRecovered, or if a later record has another outcome.
func removeRepeatedShortages(history []measurement.Sweep, hasRecovered bool) []measurement.Sweep {
	var endID measurement.SweepID
	for _, record := range history {
		if !record.ScheduledFor.IsZero() && (hasRecovered || record.ReasonCode != measurement.RefusalTooFewProbers) {
			endID = record.ID
		}
	}
	return slices.DeleteFunc(history, func(s measurement.Sweep) bool {
		return s.ID < endID && s.ReasonCode == measurement.RefusalTooFewProbers
	})
}
