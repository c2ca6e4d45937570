package calibrate

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// Within floodCooldown, minIncompleteWriteCount writes may be incomplete, plus one for
	// each incompleteWriteInverse peers. A pool can evict a version now and then.
	minIncompleteWriteCount = 2
	incompleteWriteInverse  = 1000
	// One in lossInverse peers may be lost, plus minLossCount.
	lossInverse  = 5
	minLossCount = 5
	// maxLossDuration is how long more may be lost, as in an outage of their hosts.
	maxLossDuration = 30 * time.Second
	// maxProberRecoveryTime is twice the time for which a change among the probers can keep peers unavailable.
	maxProberRecoveryTime = 2 * (gossip.IdleTimeout + timing.ReconnectTimeout)
)

// Breaker is the circuit breaker. It detects harm that the tests did not predict, because
// rules have changed or differ at peers that no prober reaches. The zero value is ready for use.
type Breaker struct {
	// incompleteWriteCount counts from periodStart.
	incompleteWriteCount int
	periodStart          time.Time
	// excessLossSince is when too many peers were first lost, or zero.
	excessLossSince time.Time
	// unavailableSince is when too many peers became unavailable for any reason, or zero.
	unavailableSince time.Time
}

func isExcessLoss(testedCount, closedCount int) bool {
	return closedCount > minLossCount+testedCount/lossInverse
}

// TrackUnavailablePeers reports whether unavailableCount is too high, and no recent change among the probers
// explains that: the loss was counted before the change, or has lasted for maxProberRecoveryTime.
func (b *Breaker) TrackUnavailablePeers(testedCount, unavailableCount int, now time.Time) bool {
	if !isExcessLoss(testedCount, unavailableCount) {
		b.unavailableSince = time.Time{}
		return false
	}
	if b.unavailableSince.IsZero() {
		b.unavailableSince = now
	}
	return b.HasExcessLoss() || now.Sub(b.unavailableSince) > maxProberRecoveryTime
}

// ConfirmClosedPeers returns closedCount once it has been too high for maxLossDuration, and otherwise 0.
func (b *Breaker) ConfirmClosedPeers(testedCount, closedCount int, now time.Time) int {
	switch {
	case !isExcessLoss(testedCount, closedCount):
		b.excessLossSince = time.Time{}
	case !b.HasExcessLoss():
		b.excessLossSince = now
	case now.Sub(b.excessLossSince) > maxLossDuration:
		return closedCount
	}
	return 0
}

// HasExcessLoss reports whether the closedCount of the latest ConfirmClosedPeers was too high.
func (b *Breaker) HasExcessLoss() bool { return !b.excessLossSince.IsZero() }

// RecordIncompleteWrites counts writes of which the peer stored only some versions.
func (b *Breaker) RecordIncompleteWrites(count int, now time.Time) {
	if b.incompleteWriteCount == 0 || now.Sub(b.periodStart) > floodCooldown {
		b.incompleteWriteCount, b.periodStart = 0, now
	}
	b.incompleteWriteCount += count
}

// CheckPeers returns a refusal if peers drop messages, or if too many of testedCount have closed their connections.
func (b *Breaker) CheckPeers(testedCount, closedCount int) *measurement.RefusalError {
	switch {
	case b.incompleteWriteCount > minIncompleteWriteCount+testedCount/incompleteWriteInverse:
		return measurement.NewRefusal(RefusalCircuitBreaker, "circuit breaker: peers dropped versions from %d writes within the budget", b.incompleteWriteCount)
	case isExcessLoss(testedCount, closedCount):
		return measurement.NewRefusal(RefusalCircuitBreaker, "circuit breaker: %d of %d tested peers are still listed and no longer accept probers",
			closedCount, testedCount)
	}
	return nil
}
