package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
)

func TestAnomaliesStopTheSweep(t *testing.T) {
	for expected, anomalies := range map[measurement.RefusalCode]control.Anomalies{
		calibrate.RefusalCircuitBreaker: {IncompleteWriteCount: 3},
		calibrate.RefusalStaging:        {StagedEchoPeer: new(measurement.PeerIndex(1))},
	} {
		s := newScript(t)
		s.runBatch()
		require.Nil(t, s.GetRefusal())
		s.fleet.Anomalies = append(s.fleet.Anomalies, anomalies)
		s.advanceTime(time.Second)
		require.Equal(t, expected, s.GetRefusal().Code)
	}
}

func TestShortOutageOfManyPeersDoesNotTripTheCircuitBreaker(t *testing.T) {
	s := newScript(t)
	for range 2 {
		s.disconnected.ClearAll()
		s.advanceTime(time.Minute)
		require.NotNil(t, s.GetPlanRequest(measurement.ChannelDemand{}, s.now))
		s.disconnected.FlipRange(0, peerCount-2)
		s.advanceTime(37 * time.Second)
		require.Nil(t, s.GetRefusal())
		require.Nil(t, s.GetPlanRequest(measurement.ChannelDemand{}, s.now), "the peers may be refusing the probers")
	}
	s.advanceTime(10 * time.Second)
	require.Equal(t, calibrate.RefusalCircuitBreaker, s.GetRefusal().Code)
}

func TestRestartingProberDoesNotDisableTheCircuitBreaker(t *testing.T) {
	for interval, timeout := range map[time.Duration]time.Duration{time.Minute: 75 * time.Second, 20 * time.Second: 2 * time.Minute, 5 * time.Second: 2 * time.Minute} {
		t.Run(interval.String(), func(t *testing.T) {
			s := newScript(t)
			s.disconnected.FlipRange(0, peerCount-2)
			for elapsed := time.Duration(0); elapsed < timeout; elapsed += time.Second {
				if elapsed%interval == 0 {
					require.NoError(t, s.fleet.OpenSession(control.Hello{Name: "p1", Incarnation: 2}, s.now))
				}
				if s.advanceTime(time.Second); elapsed < time.Minute {
					require.Nil(t, s.GetRefusal(), "the change among the probers can explain the loss")
				}
			}
			require.NotNil(t, s.GetRefusal())
			require.ErrorContains(t, s.GetRefusal(), "no longer accept probers")
		})
	}
}
