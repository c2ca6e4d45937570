package fleet

import (
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/timing"
)

func TestReportsAboutAnotherSweepWithTheSameIDAreIgnored(t *testing.T) {
	s := newPlacementScript(t)
	heartbeat := control.Heartbeat{
		SweepStartedAt: time.Unix(5, 0), Usable: bitset.New(3).Set(1), Updates: []*control.Update{{Kind: control.UpdateLeak}},
		Anomalies: &control.Anomalies{HasForeignEcho: true},
	}
	s.fleet.SetSweepStart(time.Unix(5, 1))
	s.sendHeartbeats(heartbeat, timing.HeartbeatInterval)
	require.False(t, s.IsAvailable(1))
	require.Empty(t, s.fleet.Probers[0].Updates)
	require.Empty(t, s.fleet.Anomalies)
	_, clusterTimes := s.fleet.ListTimes(1, s.now)
	require.Empty(t, clusterTimes)

	s.fleet.SetSweepStart(heartbeat.SweepStartedAt)
	s.sendHeartbeats(heartbeat, timing.HeartbeatInterval)
	require.True(t, s.IsAvailable(1))
	require.Len(t, s.fleet.Probers[0].Updates, 1)

	s.fleet.SetSweepStart(time.Unix(6, 0))
	require.Empty(t, s.fleet.Probers[0].Updates, "an update that preceded SetSweepStart is still queued")
}

func TestDialErrorsOfAnUnresponsiveProberAreNotCounted(t *testing.T) {
	s := newPlacementScript(t)
	dialErrors := map[string]int{"connection refused": 3}
	s.sendHeartbeats(control.Heartbeat{DialErrors: &dialErrors}, timing.HeartbeatInterval)
	require.Equal(t, dialErrors, s.fleet.CountDialErrors(s.now))
	require.Empty(t, s.fleet.CountDialErrors(s.now.Add(timing.ReassignTimeout)))
	s.fleet.CloseSession("p0")
	require.Empty(t, s.fleet.CountDialErrors(s.now))
}
