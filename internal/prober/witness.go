package prober

import (
	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// A witness measures its round trip to a peer in its first witnessCheckPeriod requests, and
// then in one of witnessCheckPeriod checks.
const witnessCheckPeriod = 8

// recordWrite makes the check query a peer that w stages. So it does an origin with few round trips, whose least gives getReleaseLead.
func (b *batchRecorder) recordWrite(w *write, stream *Stream) {
	if w.Layers != 0 || stream.requestCount < gossip.QueryFrameLimit {
		b.getPeer(w.slot).needsQuery = true
	}
}

// omitQuery reports whether the check of peer is left to the prober that has staged it. A peer
// echoes its own versions only if another prober has. The record then gets the least round trip of
// the connection, marked as inexact, and shows no version as held.
func (b *batchRecorder) omitQuery(peer *peerConnection) bool {
	recorded, stream := b.getPeer(peer.slot), peer.stream
	if recorded.needsQuery || recorded.trace.Echoed == 0 || peer.prober.Indexer != nil || !peer.isUsable() || stream.number != recorded.trace.Connection ||
		stream.requestCount < witnessCheckPeriod || (uint64(b.id)+uint64(peer.index))%witnessCheckPeriod == 0 {
		return false
	}
	recorded.trace.RoundTrip, recorded.trace.isRoundTripInexact = max(1, measurement.Microseconds(stream.minRoundTrip.Microseconds())), true
	return true
}
