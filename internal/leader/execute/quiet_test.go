package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
)

func TestNextSweepWaitsForAReleaseThatMayStillSpread(t *testing.T) {
	now := time.Now()
	unchecked, err := codec.Marshal(flightRecord{Batch: measurement.Batch{ID: 1, Sweep: 1, ReleasedAt: now}})
	require.NoError(t, err)
	executor, err := New(Config{
		Fleet: NewFleet(1, now), PredecessorStoppedAt: now, State: map[string][]byte{getFlightKey(1): unchecked},
		Sweep: measurement.Sweep{ID: 2, Settings: measurement.Settings{Budget: 10, MaxLinkDelay: time.Second}},
	}, now)
	require.NoError(t, err)
	require.Greater(t, executor.quietUntil.Sub(now), gossip.ChannelExpiry)
}
