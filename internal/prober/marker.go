package prober

import (
	"math/bits"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

// listMessages returns all messages of w. They are valid until the next call for any write.
func (w *write) listMessages() []gossip.Message {
	if w.batch == nil {
		return w.grant.Payloads[w.PayloadIndex].Messages
	}
	messages := w.batch.appendMessages(w.prober.messageBuffer[:0], w)
	w.prober.messageBuffer = messages
	if marker, isMarker := w.grant.Markers[w.Peer]; isMarker {
		for index := range messages {
			messages[index].Rank = measurement.RoleSource.Rank(gossip.Rules{}, marker.Level)
		}
	}
	return messages
}

// isMarkerDue is false while the marker that grant has for stream's peer would arrive early.
func isMarkerDue(grant *control.Grant, stream *Stream, now time.Duration) bool {
	return now+stream.getLeg() >= grant.Markers[stream.peer.index].DueAt
}

// recordInjection records the answer behind a release or a marker. It takes that behind a marker as
// its echo, unless the marker is a repetition or has preceded the release.
func (b *batchRecorder) recordInjection(grant *control.Grant, write control.Write, stream *Stream, held []bool, roundTrip time.Duration, received Timestamp) {
	isMarker, layerIndex := grant.Markers[write.Peer].DueAt != 0, bits.TrailingZeros32(uint32(write.Layers))
	switch lag := roundTrip - stream.minRoundTrip; {
	case isMarker:
		b.markerLags = append(b.markerLags, lag)
	case write.Release:
		b.releaseLags = append(b.releaseLags, lag)
	}
	if isMarker && held[0] && !held[1+layerIndex] {
		b.recordHit(stream, write.Peer, layerIndex, received)
	}
}
