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
		require.NotNil(t, s.GetPlanRequest(false, s.now))
		s.disconnected.FlipRange(0, peerCount-2)
		s.advanceTime(37 * time.Second)
		require.Nil(t, s.GetRefusal())
		require.Nil(t, s.GetPlanRequest(false, s.now), "the peers may be refusing the probers")
	}
	s.advanceTime(10 * time.Second)
	require.Equal(t, calibrate.RefusalCircuitBreaker, s.GetRefusal().Code)
}
