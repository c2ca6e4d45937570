package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
)

// A prober dates its observations by ClockOrigin, and passes it to the next leader.
func TestClockOriginFromAStalledExchangeIsCorrected(t *testing.T) {
	s := newScript(t)
	require.NoError(t, s.fleet.OpenSession(control.Hello{Name: "p0", Incarnation: 1}, s.now))
	var origin time.Time
	for _, stall := range []time.Duration{44 * time.Second, 0} {
		reading := s.now.Sub(s.origin)
		s.fleet.HandleHeartbeat("p0", &control.Heartbeat{Time: reading, CommandSentAt: reading - stall, CommandReceivedAt: reading}, s.now)
		s.Step(s.now)
		for name, command := range s.fleet.TakeCommands(s.now) {
			if name == "p0" && command.Scope != nil {
				origin = command.Scope.ClockOrigin
			}
		}
	}
	require.WithinDuration(t, s.origin, origin, 0)
}
