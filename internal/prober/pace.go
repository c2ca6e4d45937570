package prober

import (
	"math"
	"time"

	"gossipmap/internal/timing"
)

// In one tick a prober starts at most minTickQuota paced requests or, if that is more, one
// for each tickQuotaInverse connections. The quota binds only if the leader has left no time.
const (
	minTickQuota     = 24
	tickQuotaInverse = 24
)

// sendWindow is the period over which a prober spreads the requests of one grant or check.
type sendWindow struct{ startAt, answerBy time.Duration }

// getDueTime returns the time for the request to peer, which leaves room for two round trips.
// A peer has the same relative position in every window, so its credits return in time and its
// check can share a packet with its staging.
func (w sendWindow) getDueTime(peer *peerConnection) time.Duration {
	if peer == nil || !peer.isUsable() {
		return w.startAt
	}
	_, position := math.Modf(float64(peer.index) * math.Phi)
	spareTime := w.answerBy - w.startAt - 2*(peer.stream.minRoundTrip+timing.ProberTick)
	return w.startAt + time.Duration(position*float64(max(0, spareTime)))
}

func (p *Prober) refillQuota() {
	p.tickQuota = max(minTickQuota, p.Statistics.ConnectionCount/tickQuotaInverse)
}

// takeQuota reports whether one more paced request may start in this tick, and counts it.
func (p *Prober) takeQuota() bool {
	p.tickQuota--
	return p.tickQuota >= 0
}
