package peer

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/truth"
)

// penaltyPeriodSeconds is the period within which drops in three different
// seconds close a connection.
const penaltyPeriodSeconds = 60

// Limiter is the state of one limit on one direction of a connection. A prober
// connection has two: one for marked messages and one for queries. The zero
// value belongs to a new connection.
type Limiter struct {
	// Receiver is that of a link. Without one, the link has no exempt seconds.
	Receiver *Receiver
	window   Window
	// penaltyEnds holds, for the last two seconds with drops, the first second in
	// which each no longer counts.
	penaltyEnds [2]uint32
}

// Meter enforces the flood limits for a group of peers and keeps their counters.
type Meter struct {
	Counters truth.Counters
	// MapperLimit is the flood limit that the mapper was told. Peers with a lower one have exempt seconds.
	MapperLimit int
	// SweepNumber must increase before each sweep, to renew the exempt seconds.
	SweepNumber int
}

// Injections is the state that all prober connections of one peer share. The zero
// value belongs to a new peer.
type Injections struct {
	window Window
	exemptions
}

// NewMeter returns a meter for a network whose peers without a class have floodLimit.
func NewMeter(floodLimit int) *Meter {
	return &Meter{Counters: truth.Counters{FloodLimit: floodLimit}}
}

// AdmitLinkMessages counts a frame of count marked messages that a peer with the
// given flood limit receives from another at the scheduled time at. The first
// acceptedCount messages pass. Dropped messages count toward the window too.
func (m *Meter) AdmitLinkMessages(limiter *Limiter, limit int, at time.Duration, count int) (acceptedCount int, mustClose bool) {
	rate, receiver := limiter.window.addArrivals(at, count), limiter.Receiver
	isExempt := rate > limit && receiver != nil && receiver.IsHidden && m.exemptExcess(&receiver.exemptions, linkExemptSecondCount, limit, at)
	acceptedCount, mustClose = m.admitMessages(limiter, limit, rate, at, count, isExempt)
	m.Counters.LinkFloodDrops += count - acceptedCount
	return acceptedCount, mustClose
}

// AdmitProberMessages is AdmitLinkMessages for a prober connection. The joint rate
// of the peer's prober connections is counted, but drops nothing.
func (m *Meter) AdmitProberMessages(
	limiter *Limiter, injections *Injections, limit int, at time.Duration, count int,
) (acceptedCount int, mustClose bool) {
	rate := injections.window.addArrivals(at, count)
	m.Counters.InjectedMessageCount += int64(count)
	m.Counters.PeakInjectionRate = max(m.Counters.PeakInjectionRate, rate)
	isExempt := rate > limit && m.exemptExcess(&injections.exemptions, proberExemptSecondCount, limit, at)
	if !isExempt {
		m.Counters.PeakInjectionExcess = max(m.Counters.PeakInjectionExcess, rate-limit)
	}
	return m.admitMessages(limiter, limit, limiter.window.addArrivals(at, count), at, count, isExempt)
}

// admitMessages takes the rate of the connection with the frame.
func (m *Meter) admitMessages(limiter *Limiter, limit, rate int, at time.Duration, count int, isExempt bool) (acceptedCount int, mustClose bool) {
	m.Counters.MessageCount += int64(count)
	m.Counters.PeakConnectionRate = max(m.Counters.PeakConnectionRate, rate)
	if rate <= limit {
		return count, false
	}
	dropCount := min(count, rate-limit)
	if isExempt {
		m.Counters.ExemptFloodDrops += dropCount
	} else {
		m.Counters.PeakConnectionExcess = max(m.Counters.PeakConnectionExcess, rate-limit)
	}
	return count - dropCount, dropCount > 0 && m.recordDrops(limiter, at, dropCount)
}

// AdmitQuery counts one Ping or Has frame.
func (m *Meter) AdmitQuery(limiter *Limiter, at time.Duration) (isAccepted, mustClose bool) {
	if limiter.window.addArrivals(at, 1) <= gossip.QueryFrameLimit {
		return true, false
	}
	return false, m.recordDrops(limiter, at, 1)
}

func (m *Meter) recordDrops(limiter *Limiter, at time.Duration, dropCount int) (mustClose bool) {
	m.Counters.FloodDrops += dropCount
	second := uint32(at / time.Second)
	ends := &limiter.penaltyEnds
	if ends[1] == second+penaltyPeriodSeconds {
		return false
	}
	mustClose = second < ends[0]
	ends[0], ends[1] = ends[1], second+penaltyPeriodSeconds
	if mustClose {
		m.Counters.FloodDisconnects++
	}
	return mustClose
}
