package fleet

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
)

func TestFleetIsUnsteadyAfterAProberFailure(t *testing.T) {
	s := newPlacementScript(t)
	isSteady := func() bool {
		s.fleet.Probers[0].GetCommand().Checks = []control.Check{{}}
		return maps.Collect(s.fleet.TakeCommands(s.now))["p0"].IsFleetSteady
	}
	require.True(t, isSteady())

	s.fleet.CloseSession("p1")
	s.sendHeartbeats(control.Heartbeat{}, steadyTime-time.Second)
	require.False(t, isSteady())
	s.sendHeartbeats(control.Heartbeat{}, 2*time.Second)
	require.True(t, isSteady())
}
