package pairing

import (
	"slices"

	"gossipmap/internal/measurement"
)

// SeparateRetries returns the layers of a control batch with one target each, if that fits and some target has had an attempt.
// A non-expiring relay can carry the marker of one target to the sink of another, and then does so in every layer that they share.
func (l *Ledger) SeparateRetries(layers []measurement.Layer, constraints *measurement.Constraints) []measurement.Layer {
	var separated []measurement.Layer
	var sinks []measurement.PeerIndex
	hasRetry := false
	for _, layer := range layers {
		for _, target := range layer.Targets {
			hasRole := constraints.SinkRoleLimits == nil || int(target.Sink) < len(constraints.SinkRoleLimits) && constraints.SinkRoleLimits[target.Sink] > 0
			if len(separated) == constraints.Shape.LayerCount || slices.Contains(sinks, target.Sink) || !hasRole {
				return layers
			}
			hasRetry, sinks = hasRetry || l.CountAttempts(target) > 0, append(sinks, target.Sink)
			separated = append(separated, measurement.Layer{
				Sources: []measurement.PeerIndex{target.Source}, Sinks: []measurement.PeerIndex{target.Sink}, Targets: []measurement.Probe{target},
			})
		}
	}
	if !hasRetry {
		return layers
	}
	return separated
}
