package prober

import (
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/timing"
)

// echoResolution is fine enough for the leader to tell the last echoes of a release from the others.
const echoResolution = 4 * time.Millisecond

// getResolution returns the time within which events share one update.
func getResolution(kind control.UpdateKind) time.Duration {
	if kind == control.UpdateReleased {
		return echoResolution
	}
	return timing.ProberTick
}

// getPathRoundTrip is 0 before the first answer. A dial takes several round trips, which the leader would take for a clock error.
func (s *Stream) getPathRoundTrip() time.Duration {
	if int(s.requestCount) == len(s.pending) {
		return 0
	}
	return min(s.minRoundTrip, maxRoundTrip)
}

// getReleaseLead returns how long before its scheduled time w is sent. A release then reaches near and far origins together.
func (w *write) getReleaseLead() time.Duration {
	if peer := w.prober.peersByIndex[w.Peer]; w.Release && peer != nil && peer.isUsable() {
		return peer.stream.getPathRoundTrip() / 2
	}
	return 0
}
