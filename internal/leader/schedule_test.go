package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
)

func TestDecideSchedule(t *testing.T) {
	getTime := func(hour int) time.Time { return time.Date(2027, 1, 1, hour, 0, 0, 0, time.UTC) }
	newSweep := func(id measurement.SweepID, outcome measurement.Outcome) measurement.Sweep {
		return measurement.Sweep{ID: id, ScheduledFor: getTime(6), EndedAt: getTime(7), Outcome: outcome}
	}
	published, refused := newSweep(2, measurement.OutcomePublished), newSweep(1, measurement.OutcomeRefused)
	for name, test := range map[string]struct {
		history  []measurement.Sweep
		hour     int
		expected scheduleDecision
	}{
		"first sweep starts at once":    {nil, 7, scheduleDecision{getTime(6), getTime(6), 0}},
		"requested sweep fills no slot": {[]measurement.Sweep{{ID: 1}}, 7, scheduleDecision{getTime(6), getTime(6), 0}},
		"served slot is not doubled":    {[]measurement.Sweep{refused, published}, 8, scheduleDecision{getTime(12), getTime(12), 0}},
		"earlier clock doubles nothing": {[]measurement.Sweep{published}, 5, scheduleDecision{getTime(12), getTime(12), 0}},
		"far future record is ignored":  {[]measurement.Sweep{published}, -5, scheduleDecision{getTime(-6), getTime(-6), 0}},
		"cancelled slot is not retried": {[]measurement.Sweep{newSweep(1, measurement.OutcomeCancelled)}, 8, scheduleDecision{getTime(12), getTime(12), 0}},
		"refused slot is retried":       {[]measurement.Sweep{refused}, 7, scheduleDecision{getTime(6), getTime(7).Add(firstRetryDelay), 0}},
		"retry delay doubles":           {[]measurement.Sweep{refused, refused}, 7, scheduleDecision{getTime(6), getTime(7).Add(2 * firstRetryDelay), 0}},
		"missed slots are counted":      {[]measurement.Sweep{published}, 25, scheduleDecision{getTime(24), getTime(24), 2}},
	} {
		require.Equal(t, test.expected, decideSchedule(test.history, 6*time.Hour, getTime(test.hour)), name)
	}
}

func TestCheckWindow(t *testing.T) {
	require.Nil(t, checkWindow(time.Minute, 0, 6*time.Hour))
	require.Nil(t, checkWindow(time.Hour, 0.2, 6*time.Hour))
	require.ErrorContains(t, checkWindow(20*time.Minute, 0.001, 6*time.Hour), "would exceed max_window (6h0m0s)")
	require.ErrorContains(t, checkWindow(11*time.Second, 0.9, 10*time.Second), "exceeded max_window (10s)")
}

func TestSweepOnReusedChannelsStartsBeforeItsSlot(t *testing.T) {
	slot := time.Date(2027, 1, 1, 6, 0, 0, 0, time.UTC)
	config := &Config{SweepInterval: 6 * time.Hour, Settings: measurement.Settings{ExclusiveChannels: true, AlarmRetention: 8 * time.Hour}}
	history := []measurement.Sweep{{ID: 1, ScheduledFor: slot.Add(-6 * time.Hour), AlarmAt: slot.Add(-6 * time.Hour), Outcome: measurement.OutcomePublished}}
	expected := scheduleDecision{slot: slot, startAt: slot.Add(-channel.PreparationTime)}
	require.Equal(t, expected, decidePreparedSchedule(history, config, slot.Add(-time.Hour)))
	require.Equal(t, expected, decidePreparedSchedule(history, config, slot.Add(-time.Minute)))

	history = append(history, measurement.Sweep{ID: 2, ScheduledFor: slot, AlarmAt: history[0].AlarmAt, Outcome: measurement.OutcomeCancelled})
	require.Equal(t, slot.Add(6*time.Hour), decidePreparedSchedule(history, config, slot.Add(-time.Minute)).slot)
	require.Equal(t, slot.Add(6*time.Hour), decidePreparedSchedule(history, config, slot.Add(3*time.Hour)).startAt, "the alarm has expired")
}
