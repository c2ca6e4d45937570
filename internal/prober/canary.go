package prober

import (
	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

// recordLeak reports the echo of a canary version that another peer got.
func (s *Stream) recordLeak(message *gossip.Message, received Timestamp) {
	if number, source, isCanary := measurement.ParseCanaryVersion(message); isCanary && source != s.peer.index {
		update := s.peer.prober.updates.addEvent(control.UpdateLeak, 0, 0, received.At)
		update.Hits = append(update.Hits, control.Hit{Probe: measurement.Probe{Source: source, Sink: s.peer.index}, Layer: number})
	}
}
