package prober

import (
	"cmp"

	"gossipmap/gossip"
	"gossipmap/internal/control"
)

// recordSeedEcho reports the length of a frame that starts with the release of a seed. A peer
// relays a frame as one frame, so only a flood limit on the path makes it shorter than the injected one.
func (s *Stream) recordSeedEcho(frame []gossip.Message, received Timestamp) {
	for _, batch := range s.peer.prober.batches {
		if batch.layerCount == 0 && len(frame) > 0 && frame[0] == batch.NewRelease() {
			update := s.peer.prober.updates.addEvent(control.UpdateSeedEchoed, batch.id, 0, received.At, s.peer.index)
			update.EchoLength = min(len(frame), cmp.Or(update.EchoLength, len(frame)))
		}
	}
}
