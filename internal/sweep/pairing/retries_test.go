package pairing

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
)

func TestRetriesGetALayerEachIfTheyFit(t *testing.T) {
	first, second := measurement.Probe{Source: 0, Sink: 1}, measurement.Probe{Source: 2, Sink: 3}
	shared := []measurement.Layer{{Sources: []measurement.PeerIndex{0, 2}, Sinks: []measurement.PeerIndex{1, 3}, Targets: []measurement.Probe{first, second}}}
	var ledger Ledger
	separate := func(layerCount int, sinkRoleLimits []uint8) []measurement.Layer {
		return ledger.SeparateRetries(shared, &measurement.Constraints{Shape: measurement.Shape{LayerCount: layerCount}, SinkRoleLimits: sinkRoleLimits})
	}
	assert.Equal(t, shared, separate(2, nil), "first attempts")
	ledger.countAttempts(shared)
	assert.Equal(t, shared, separate(1, nil), "too few layers")
	assert.Equal(t, shared, separate(2, []uint8{1, 1, 1, 0}), "a sink without a role")
	assert.Equal(t, []measurement.Layer{
		{Sources: []measurement.PeerIndex{0}, Sinks: []measurement.PeerIndex{1}, Targets: []measurement.Probe{first}},
		{Sources: []measurement.PeerIndex{2}, Sinks: []measurement.PeerIndex{3}, Targets: []measurement.Probe{second}},
	}, separate(2, nil))
}
