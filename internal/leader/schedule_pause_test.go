package leader

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

type pausedStore struct{ Store }

func (pausedStore) IsSchedulePaused(context.Context) (bool, error) { return true, nil }

func TestSlotsOfASuspendedScheduleAreNotMissed(t *testing.T) {
	for name, suspendSchedule := range map[string]func(*script){
		"interval of 0": func(s *script) { s.config.SweepInterval = 0 },
		"restore":       func(s *script) { s.runtime.Store = pausedStore{s.runtime.Store} },
	} {
		t.Run(name, func(t *testing.T) {
			s, slot := newScheduleScript(t)
			s.addHistory(measurement.Sweep{ScheduledFor: slot, Outcome: measurement.OutcomeCancelled})
			config, store := s.config, s.runtime.Store
			suspendSchedule(s)
			s.changeLeader()
			s.advanceTime(time.Second)
			countMissedRecords := func() (count int) {
				s.config, s.runtime.Store, s.now = config, store, s.now.Add(24*time.Hour)
				s.changeLeader()
				s.connectProbers(0, "p0", "p1")
				s.advanceTime(4 * time.Second)
				s.CancelSweep(s.getLatestSweep().ID, s.now, func(wasRunning bool) { require.True(t, wasRunning) })
				s.advanceTime(time.Second)
				history, err := store.ListSweeps(t.Context())
				require.NoError(t, err)
				for _, record := range history {
					if record.ReasonCode == measurement.RefusalMissedSchedule {
						count++
					}
				}
				return count
			}
			require.Zero(t, countMissedRecords())
			require.Equal(t, 1, countMissedRecords(), "a later outage is recorded")
		})
	}
}
