package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

const peerCount = 1000

// runRelease lets origins echo at once, and every other peer after its index times step. It returns the last echo.
func runRelease(origins *Origins, batch *measurement.Batch, step time.Duration) (last time.Duration) {
	delays := make([]time.Duration, peerCount)
	batch.Origins = nil
	for peer := range measurement.PeerIndex(peerCount) {
		if delays[peer] = time.Duration(1+peer) * step; origins.contains(batch, false, peer) {
			delays[peer], batch.Origins = step, append(batch.Origins, peer)
		}
		last = max(last, delays[peer])
	}
	origins.RecordEchoes(batch, delays)
	return last
}

func newBatch() *measurement.Batch {
	return &measurement.Batch{Plan: measurement.Plan{Layers: make([]measurement.Layer, 1), HasFixedOrigins: true}}
}

func TestLatestPeersBecomeOriginsAndTheSetThenStaysFixed(t *testing.T) {
	origins, batch := &Origins{}, newBatch()
	for range roundCount {
		runRelease(origins, batch, time.Millisecond)
	}
	require.InDelta(t, 715, runRelease(origins, batch, time.Millisecond).Milliseconds(), 20)
	expected := batch.Origins
	runRelease(origins, batch, time.Millisecond)
	require.Equal(t, expected, batch.Origins)
}

func TestHiddenPeersGainNothingFromPermanentOrigins(t *testing.T) {
	origins, batch := &Origins{}, newBatch()
	require.Equal(t, minHiddenWaveTime, origins.GetHiddenWaveTime())
	for range 2 * roundCount {
		runRelease(origins, batch, time.Millisecond/4)
		require.InDelta(t, 244, origins.GetHiddenWaveTime().Milliseconds(), 2)
	}
}
