package fleet

import (
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

func TestProberWithMostlyFlappingConnectionsIsNotHealthy(t *testing.T) {
	connected := control.Heartbeat{Usable: bitset.New(3).SetAll()}
	for expected, lostPeers := range map[string][]measurement.PeerIndex{"healthy": {0}, "flapping": {0, 1}} {
		s := newPlacementScript(t)
		sendHeartbeats := func(heartbeat control.Heartbeat, duration time.Duration) {
			for range duration / timing.HeartbeatInterval {
				heartbeat.CommandSentAt, s.fleet.Probers[0].commandSentAt = s.now.Sub(s.fleet.startedAt), s.now
				s.sendHeartbeats(heartbeat, timing.HeartbeatInterval)
			}
		}
		sendHeartbeats(connected, time.Second)
		for range minLossCount {
			sendHeartbeats(control.Heartbeat{Usable: bitset.New(3).Set(2), FailedDials: lostPeers}, timing.HeartbeatInterval)
			sendHeartbeats(connected, time.Second)
		}
		require.EqualValues(t, expected, s.fleet.ListProbers(s.now)[0].State)
		sendHeartbeats(connected, steadyTime+time.Second)
		require.EqualValues(t, "healthy", s.fleet.ListProbers(s.now)[0].State)
	}
}
