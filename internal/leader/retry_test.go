package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
	"gossipmap/internal/timing"
)

// newScheduleScript returns a core that starts an hour after slot.
func newScheduleScript(t *testing.T) (s *script, slot time.Time) {
	s = newScript(t, "--sweep-interval=6h", "--reused-channels=false")
	slot, s.now = s.now, s.now.Add(time.Hour)
	s.changeLeader()
	return s, slot
}

func TestRefusalUnderAFastClockDoesNotDelayTheSchedule(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Hour, 5 * time.Hour} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(offset, "/", restarts), func(t *testing.T) {
				s, slot := newScheduleScript(t)
				s.wallOffset = offset
				s.advanceTime(timing.CapacityTimeout + 10*time.Second)
				require.Equal(t, measurement.RefusalTooFewProbers, s.getLatestSweep().ReasonCode)
				if s.wallOffset = 0; restarts {
					s.changeLeader()
				}
				s.connectProbers(0, "p0", "p1")
				s.advanceTime(firstRetryDelay)
				require.Equal(t, measurement.OutcomeRunning, s.getLatestSweep().Outcome)
				require.WithinDuration(t, slot, s.getLatestSweep().ScheduledFor, 0)
			})
		}
	}
}

func TestRefusalUnderASlowClockRepeatsNoSlot(t *testing.T) {
	slot := time.Date(2027, 1, 1, 6, 0, 0, 0, time.UTC)
	history := []measurement.Sweep{
		{ID: 1, ScheduledFor: slot, Outcome: measurement.OutcomePublished},
		{ID: 2, ScheduledFor: slot.Add(-24 * time.Hour), Outcome: measurement.OutcomeRefused},
	}
	nextSlot := slot.Add(6 * time.Hour)
	require.Equal(t, scheduleDecision{slot: nextSlot, startAt: nextSlot}, decidePreparedSchedule(history, &Config{SweepInterval: 6 * time.Hour}, slot.Add(time.Hour)))
}

func TestRetryDoesNotDelayTheEarlyStartOfTheNextSlot(t *testing.T) {
	nextSlot := time.Date(2027, 1, 1, 6, 0, 0, 0, time.UTC)
	startAt := nextSlot.Add(-channel.PreparationTime)
	history := []measurement.Sweep{{ID: 1, ScheduledFor: nextSlot.Add(-6 * time.Hour), EndedAt: startAt.Add(-time.Second), Outcome: measurement.OutcomeRefused}}
	config := &Config{SweepInterval: 6 * time.Hour, Settings: measurement.Settings{ReusedChannels: true}}
	require.Equal(t, scheduleDecision{slot: nextSlot, startAt: startAt}, decidePreparedSchedule(history, config, history[0].EndedAt))
}

func TestAlarmOfARequestedSweepAdvancesTheNextStart(t *testing.T) {
	s, slot := newScheduleScript(t)
	s.addHistory(measurement.Sweep{ScheduledFor: slot, Outcome: measurement.OutcomeCancelled})
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(3 * time.Second)
	require.WithinDuration(t, slot.Add(6*time.Hour), s.GetCluster(s.now).NextSweepAt, 0)
	reply := s.requestSweep()
	s.advanceTime(time.Second)
	s.run.record.AlarmAt = s.now
	s.CancelSweep(reply.ID, s.now, func(bool) {})
	s.advanceTime(timing.SettleTimeout + 2*time.Second)
	require.WithinDuration(t, slot.Add(6*time.Hour-channel.PreparationTime), s.GetCluster(s.now).NextSweepAt, 0)
}

func TestSweepStartsOnceTheProberShortageEnds(t *testing.T) {
	s, _ := newScheduleScript(t)
	s.advanceTime(315 * time.Second)
	require.EqualValues(t, 5, s.getLatestSweep().ID, "the retry delay doubles during the shortage")
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(firstRetryDelay + 2*time.Second)
	require.Equal(t, measurement.OutcomeRunning, s.getLatestSweep().Outcome)
}

func TestShorterIntervalRecordsOnlySlotsThatWereDue(t *testing.T) {
	for outage, expected := range map[time.Duration]string{0: "^$", 12 * time.Hour: "^missed 1 "} {
		s, _ := newScheduleScript(t)
		s.connectProbers(0, "p0", "p1")
		s.advanceTime(3 * time.Second)
		s.CancelSweep(1, s.now, func(wasRunning bool) { require.True(t, wasRunning) })
		s.advanceTime(time.Second)
		s.config.SweepInterval, s.now = 5*time.Minute, s.now.Add(outage)
		s.changeLeader()
		s.connectProbers(0, "p0", "p1")
		s.advanceTime(3 * time.Second)
		history, err := s.runtime.Store.ListSweeps(t.Context())
		require.NoError(t, err)
		require.Regexp(t, expected, history[1].Reason)
	}
}

func TestRetryAfterACircuitBreakerTripOutlastsBans(t *testing.T) {
	s, slot := newScheduleScript(t)
	s.addHistory(measurement.Sweep{ScheduledFor: slot, EndedAt: s.now, Outcome: measurement.OutcomeRefused, ReasonCode: calibrate.RefusalCircuitBreaker})
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(10 * time.Minute)
	require.EqualValues(t, 1, s.getLatestSweep().ID)
	s.advanceTime(3 * time.Second)
	require.Equal(t, measurement.OutcomeRunning, s.getLatestSweep().Outcome)
}

func TestSweepUnderFastClocksServesNoLaterSlot(t *testing.T) {
	const interval = 6 * time.Hour
	slot := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	for _, startedAt := range []time.Time{slot.Add(2 * time.Hour), slot.Add(8 * time.Hour)} {
		var history []measurement.Sweep
		addSweep := func(at time.Time) {
			history = append(history, measurement.Sweep{
				ID: measurement.SweepID(len(history) + 1), ScheduledFor: at.Truncate(interval),
				StartedAt: at, EndedAt: at.Add(time.Minute), Outcome: measurement.OutcomePublished,
			})
		}
		addSweep(slot.Add(-interval))
		addSweep(startedAt)
		for now := slot; now.Before(slot.Add(3 * interval)); now = now.Add(interval) {
			require.Equal(t, scheduleDecision{slot: now, startAt: now}, decidePreparedSchedule(history, &Config{SweepInterval: interval}, now))
			addSweep(now)
			require.Equal(t, now.Add(interval), decidePreparedSchedule(history, &Config{SweepInterval: interval}, now).startAt, "a step back to its start repeats no sweep")
		}
	}
}

func TestSlotOfASweepUnderFastClocksIsServedAfterTheCorrection(t *testing.T) {
	config := &Config{SweepInterval: 6 * time.Hour}
	slot := time.Date(2027, 1, 2, 6, 0, 0, 0, time.UTC)
	var history []measurement.Sweep
	followSchedule := func(now time.Time) {
		if decision := decidePreparedSchedule(history, config, now); !decision.startAt.After(now) {
			history = append(history, measurement.Sweep{
				ID: measurement.SweepID(len(history) + 1), ScheduledFor: decision.slot,
				StartedAt: now, EndedAt: now.Add(time.Minute), Outcome: measurement.OutcomePublished,
			})
		}
	}
	followSchedule(slot.Add(-config.SweepInterval))
	followSchedule(slot)
	for now := slot.Add(-5 * time.Hour); now.Before(slot.Add(time.Hour)); now = now.Add(time.Minute) {
		followSchedule(now)
	}
	require.Len(t, history, 4, "one sweep follows the correction, and one serves the slot")
	require.Equal(t, slot, history[3].StartedAt)
}

func TestEndedProberShortageLengthensNoLaterRetry(t *testing.T) {
	s, slot := newScheduleScript(t)
	shortage := measurement.Sweep{ScheduledFor: slot, EndedAt: s.now, Outcome: measurement.OutcomeRefused, ReasonCode: measurement.RefusalTooFewProbers}
	s.addHistory(shortage, shortage, shortage)
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(firstRetryDelay + 3*time.Second)
	s.run.endSweep(measurement.OutcomeRefused, measurement.NewRefusal(measurement.RefusalWindow, "test"), nil, s.now)
	s.advanceTime(timing.SettleTimeout + 2*time.Second)
	s.advanceTime(firstRetryDelay)
	require.EqualValues(t, 5, s.getLatestSweep().ID)
}

func TestScheduledSweepWaitsAfterACircuitBreakerTripOfARequestedSweep(t *testing.T) {
	s, _ := newScheduleScript(t)
	s.addHistory(measurement.Sweep{EndedAt: s.now, Outcome: measurement.OutcomeRefused, ReasonCode: calibrate.RefusalCircuitBreaker})
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(breakerRetryDelay)
	require.EqualValues(t, 1, s.getLatestSweep().ID)
	s.advanceTime(3 * time.Second)
	require.Equal(t, measurement.OutcomeRunning, s.getLatestSweep().Outcome)
}

func TestNextSweepIncludesTheEarlyStartDuringASweep(t *testing.T) {
	s := newScript(t, "--sweep-interval=6h", "--reused-channels=true")
	slot := s.now.Add(6 * time.Hour)
	s.addHistory(measurement.Sweep{ScheduledFor: s.now, Outcome: measurement.OutcomeCancelled})
	s.now = slot.Add(-channel.PreparationTime)
	for range 2 {
		s.changeLeader()
		s.connectProbers(0, "p0", "p1")
		s.advanceTime(3 * time.Second)
		cluster := s.GetCluster(s.now)
		require.WithinDuration(t, slot, cluster.Sweep.ScheduledFor, 0)
		require.WithinDuration(t, slot.Add(6*time.Hour-channel.PreparationTime), cluster.NextSweepAt, 0)
	}
}

func TestSlotsMissedAfterACircuitBreakerTripNameIt(t *testing.T) {
	s := newScript(t, "--sweep-interval=3m")
	s.addHistory(measurement.Sweep{ScheduledFor: s.now, EndedAt: s.now, Outcome: measurement.OutcomeRefused, ReasonCode: calibrate.RefusalCircuitBreaker})
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(breakerRetryDelay + 3*time.Second)
	history, err := s.runtime.Store.ListSweeps(t.Context())
	require.NoError(t, err)
	require.Regexp(t, "^missed 2 .* circuit breaker trip", history[1].Reason)
}
