package calibrate

import (
	"time"

	"gossipmap/internal/measurement"
)

const (
	// Within floodCooldown, minIncompleteWriteCount writes may be incomplete, plus one for
	// each incompleteWriteInverse peers. A pool can evict a version now and then.
	minIncompleteWriteCount = 2
	incompleteWriteInverse  = 1000
	// One in lossInverse peers may be lost, plus minLossCount.
	lossInverse  = 5
	minLossCount = 5
)

// Breaker is the circuit breaker. It detects harm that the tests did not predict, because
// rules have changed or differ at peers that no prober reaches. The zero value is ready for use.
type Breaker struct {
	// incompleteWriteCount counts from periodStart.
	incompleteWriteCount int
	periodStart          time.Time
}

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
	case closedCount > minLossCount+testedCount/lossInverse:
		return measurement.NewRefusal(RefusalCircuitBreaker, "circuit breaker: %d of %d tested peers are still listed and no longer accept probers",
			closedCount, testedCount)
	}
	return nil
}
