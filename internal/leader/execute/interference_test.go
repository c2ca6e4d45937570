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
