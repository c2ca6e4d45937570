package wallet

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// clusterMonitor decides from the polls of a running sweep whether another cluster has started. The
// zero value is ready for concurrent use.
type clusterMonitor struct {
	mutex sync.Mutex
	// isNewSweep is false for a resumed sweep.
	isNewSweep bool
	// batchAt is the earliest time at which the node can have received the sweep's latest batch.
	batchAt time.Time
	// otherClaim is another cluster's claim that no batch has followed, or nil. A batch before claimDeadline defeats it.
	otherClaim    *claim
	claimDeadline time.Time
	// exclusiveAt is the time of the latest call of checkActivity, or zero if that failed.
	exclusiveAt time.Time
}

// checkActivity fails if another cluster has started. others omits the sweep's own transactions, and
// hasOwnBatch reports whether those included a batch.
func (m *clusterMonitor) checkActivity(others clusterActivity, hasOwnBatch bool, config *Config, now time.Time) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.exclusiveAt = time.Time{}
	if len(others.batches) > 0 {
		return fmt.Errorf("another cluster is sweeping the network: its account %s has released a batch", others.batches[0].sender)
	}
	if hasOwnBatch && (m.otherClaim == nil || now.Before(m.claimDeadline)) {
		m.batchAt, m.otherClaim = others.startedAt, nil
	}
	if m.otherClaim == nil && len(others.claims) > 0 {
		// That cluster has seen no batch for QuietTime. The second half of ClaimTime is for the spread of a batch to its node.
		sentAt := slices.MaxFunc([]time.Time{others.startedAt, m.batchAt.Add(config.QuietTime)}, time.Time.Compare)
		m.otherClaim, m.claimDeadline = &others.claims[0], sentAt.Add(config.ClaimTime/2)
	}
	if m.otherClaim != nil && (!now.Before(m.claimDeadline) || m.awaitsFirstBatch()) {
		return fmt.Errorf("another cluster is starting a sweep: its account %s has sent a claim", m.otherClaim.sender)
	}
	m.exclusiveAt = now
	return nil
}

// awaitsFirstBatch reports whether no batch shows this sweep to other clusters. The caller holds m.mutex.
func (m *clusterMonitor) awaitsFirstBatch() bool { return m.isNewSweep && m.batchAt.IsZero() }

// wasExclusiveWithin reports whether the latest check has passed, and is at most maxAge old.
func (m *clusterMonitor) wasExclusiveWithin(maxAge time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.exclusiveAt) <= maxAge
}
