package prober

import (
	"cmp"
	"slices"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

// recordSeedEcho reports the length of a frame that starts with the release of a seed. A peer
// relays a frame as one frame, so only a flood limit on the path makes it shorter than the injected one.
func (s *Stream) recordSeedEcho(frame []gossip.Message, received Timestamp) {
	for _, batch := range s.peer.prober.batches {
		switch {
		case batch.layerCount > 0 || len(frame) == 0:
		case batch.isMeasuredEcho(s, frame):
			update := s.peer.prober.updates.addEvent(control.UpdateSeedEchoed, batch.id, 0, received.At, s.peer.index)
			update.EchoLength = min(len(frame), cmp.Or(update.EchoLength, len(frame)))
		case batch.isFrameStart(frame):
			s.peer.prober.updates.addEvent(control.UpdateFrameSplit, batch.id, 0, received.At-s.getLeg(), s.peer.index)
		}
	}
}

// isMeasuredEcho reports whether the length of frame bounds a flood limit. A peer with a gap relays only the end
// of a fill frame. Its neighbors then relay the start separately, after the release.
func (b *batchRecorder) isMeasuredEcho(stream *Stream, frame []gossip.Message) bool {
	if b.firstKey == nil {
		return frame[0] == b.NewRelease()
	}
	if !b.isFrameStart(frame) {
		return false
	}
	trace := b.getTrace(stream)
	return trace.Connection == stream.number && trace.EchoAt == 0
}

// isFrameStart reports whether frame starts with Watch.FirstKey, and lacks the release.
func (b *batchRecorder) isFrameStart(frame []gossip.Message) bool {
	return b.firstKey != nil && frame[0] == (measurement.Slot{Channel: b.firstKey.Channel, ReleaseSequence: b.firstKey.Sequence}).NewRelease() &&
		!slices.Contains(frame, b.NewRelease())
}
