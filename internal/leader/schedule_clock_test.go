package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/timing"
)

// decideAfterSlowClocks returns the decision at delay after lastSlot, which is the last of three
// served slots. A fourth sweep has run under clocks that were behind by offset.
func decideAfterSlowClocks(offset, delay time.Duration) (decision scheduleDecision, lastSlot time.Time) {
	const interval = 6 * time.Hour
	lastSlot = time.Date(2027, 1, 2, 18, 0, 0, 0, time.UTC)
	var history []measurement.Sweep
	for index, startedAt := range []time.Time{lastSlot.Add(-2 * interval), lastSlot.Add(-interval), lastSlot, lastSlot.Add(time.Hour - offset)} {
		history = append(history, measurement.Sweep{
			ID: measurement.SweepID(index + 1), ScheduledFor: startedAt.Truncate(interval), SweepInterval: interval,
			StartedAt: startedAt, EndedAt: startedAt.Add(time.Minute), Outcome: measurement.OutcomePublished,
		})
	}
	return decidePreparedSchedule(history, &Config{SweepInterval: interval}, lastSlot.Add(delay)), lastSlot
}

func TestSweepUnderSlowClocksAddsNoMissedSlot(t *testing.T) {
	for _, offset := range []time.Duration{12 * time.Hour, 365 * 24 * time.Hour} {
		for delay, expectedCount := range map[time.Duration]int{2 * time.Hour: 0, 7 * time.Hour: 0, 19 * time.Hour: 2} {
			decision, _ := decideAfterSlowClocks(offset, delay)
			require.Equal(t, expectedCount, decision.missedCount, "offset %s, delay %s", offset, delay)
		}
	}
}

func TestLeaderThatSweptUnderSlowClocksDoesNotRepeatASlot(t *testing.T) {
	const interval, offset = 6 * time.Hour, -12 * time.Hour
	for _, isSlotRecorded := range []bool{true, false} { // the monotonic clock of a suspended machine stops
		s, slot := newScheduleScript(t)
		if isSlotRecorded {
			s.addHistory(measurement.Sweep{ScheduledFor: slot, SweepInterval: interval, StartedAt: slot, EndedAt: slot, Outcome: measurement.OutcomePublished})
		}
		s.wallOffset = offset
		s.connectProbers(offset, "p0", "p1")
		s.advanceTime(3 * time.Second)
		s.run.endSweep(measurement.OutcomePublished, nil, nil, s.now)
		s.advanceTime(timing.SettleTimeout + 2*time.Second)
		misdated := s.getLatestSweep()
		require.WithinDuration(t, slot.Add(offset), misdated.ScheduledFor, 0)

		s.disconnectProbers()
		s.wallOffset = 0
		s.connectProbers(0, "p0", "p1")
		s.advanceTime(5 * time.Second)
		if isSlotRecorded {
			require.Equal(t, misdated.ID, s.getLatestSweep().ID)
			slot = slot.Add(interval)
			s.now = slot
			s.advanceTime(5 * time.Second)
			require.Equal(t, misdated.ID+1, s.getLatestSweep().ID)
		}
		require.WithinDuration(t, slot, s.getLatestSweep().ScheduledFor, 0)
	}
}

// A new leader has only the history.
func TestKnownBugSlotIsServedTwiceAfterASweepUnderSlowClocks(t *testing.T) {
	decision, lastSlot := decideAfterSlowClocks(12*time.Hour, 2*time.Hour)
	knownbug.RequireSymptom(t, "sweep-30", decision.slot.Equal(lastSlot), "the next sweep is for %s, and the last served slot is %s", decision.slot, lastSlot)
}
