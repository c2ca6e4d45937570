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
	// layerAt is the earliest time at which the node can have received the sweep's latest layer.
	layerAt time.Time
	// otherClaim is another cluster's claim that no layer has followed, or nil. A layer before claimDeadline defeats it.
	otherClaim    *claim
	claimDeadline time.Time
	// exclusiveAt is the time of the latest call of checkActivity, or zero if that failed.
	exclusiveAt time.Time
}

// checkActivity fails if another cluster has started. others omits the sweep's own transactions, and
// hasOwnLayer reports whether those included a layer.
func (m *clusterMonitor) checkActivity(others clusterActivity, hasOwnLayer bool, config *Config, now time.Time) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.exclusiveAt = time.Time{}
	if len(others.layers) > 0 {
		return fmt.Errorf("another cluster is sweeping the network: its account %s has started a layer", others.layers[0].sender)
	}
	if hasOwnLayer && (m.otherClaim == nil || now.Before(m.claimDeadline)) {
		m.layerAt, m.otherClaim = others.startedAt, nil
	}
	if m.otherClaim == nil && len(others.claims) > 0 {
		// That cluster has seen no layer for QuietTime. The second half of ClaimTime is for the spread of a layer to its node.
		sentAt := slices.MaxFunc([]time.Time{others.startedAt, m.layerAt.Add(config.QuietTime)}, time.Time.Compare)
		m.otherClaim, m.claimDeadline = &others.claims[0], sentAt.Add(config.ClaimTime/2)
	}
	if m.otherClaim != nil && (!now.Before(m.claimDeadline) || m.awaitsFirstLayer()) {
		return fmt.Errorf("another cluster is starting a sweep: its account %s has sent a claim", m.otherClaim.sender)
	}
	m.exclusiveAt = now
	return nil
}

// awaitsFirstLayer reports whether no layer shows this sweep to other clusters. The caller holds m.mutex.
func (m *clusterMonitor) awaitsFirstLayer() bool { return m.isNewSweep && m.layerAt.IsZero() }

// wasExclusiveWithin reports whether the latest check has passed, and is at most maxAge old.
func (m *clusterMonitor) wasExclusiveWithin(maxAge time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.exclusiveAt) <= maxAge
}
