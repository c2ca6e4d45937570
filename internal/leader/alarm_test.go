package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

func TestAlarmOutlastsARecordWithoutIt(t *testing.T) {
	for name, misconfigure := range map[string]func(*script){
		"fast clock":              func(s *script) { s.wallOffset = 31 * 24 * time.Hour },
		"shorter alarm-retention": func(s *script) { s.config.Settings.AlarmRetention = time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, "--reused-channels=false")
			config, alarmAt := s.config, s.now.Add(-time.Hour)
			s.addHistory(measurement.Sweep{Outcome: measurement.OutcomeCancelled, AlarmAt: alarmAt})
			misconfigure(s)
			refused := s.requestSweep()
			s.advanceTime(timing.StartTimeout + time.Second)
			require.Equal(t, measurement.RefusalTooFewProbers, refused.ReasonCode)

			s.config, s.wallOffset = config, 0
			s.changeLeader()
			s.connectProbers(0, "p0", "p1")
			started := s.requestSweep()
			s.advanceTime(time.Second)
			require.True(t, started.Settings.ReusedChannels)
			require.WithinDuration(t, alarmAt, started.AlarmAt, 0)
		})
	}
}
