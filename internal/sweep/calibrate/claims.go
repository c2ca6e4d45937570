package calibrate

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// A claim takes no credit of its peer, because that peer is still unknown. Only the peer's limit on
// prober connections bounds the claims in one window. This file keeps them within a low budget.

const (
	// sharedWindowBudget fits one claim for each prober connection, the beacon and a presence message.
	sharedWindowBudget = gossip.MaxProberConnections + 2
	// maxPacedClaimCount claims fit into the lowest budget beside one message to the peer's identified entry.
	maxPacedClaimCount = 2
)

// claimQuota holds the claims that the current step may send.
type claimQuota struct {
	// updatedAt is the time of the step.
	updatedAt time.Duration
	// isBlocked is true while an identified peer without a flood test has more than one message in its window.
	isBlocked bool
	// pacedCount is the number of claims left for entries with a single connection.
	pacedCount int
}

// updateClaimQuota runs before the first claim of a step, and so after its presence messages. Paced claims wait for the flood tests
// of the previous ones, which they would otherwise block until their generation expires.
func (c *Calibrator) updateClaimQuota() {
	quota := &c.identity.quota
	if *quota = (claimQuota{updatedAt: c.now}); c.GetBudget() >= sharedWindowBudget {
		return
	}
	hasPendingFloodTest := false
	for _, e := range c.entries {
		if e.stage == stageFlood {
			quota.isBlocked = quota.isBlocked || c.host.CountUsedCredits(e.Peer) > 1
			hasPendingFloodTest = hasPendingFloodTest || e.isAwaited() && e.openFloodFrameAt.IsZero() && c.host.IsAvailable(e.Peer)
		}
	}
	if !hasPendingFloodTest && !c.hasUnattributedMessages() {
		quota.pacedCount = maxPacedClaimCount
	}
}

// reserveClaim reports whether e may get its claim in this step. A peer can have more connected
// entries than the budget only if each of them has a single connection.
func (c *Calibrator) reserveClaim(e *entry) bool {
	if c.identity.quota.updatedAt != c.now {
		c.updateClaimQuota()
	}
	switch quota := &c.identity.quota; {
	case quota.isBlocked:
		return false
	case c.GetBudget() >= gossip.MaxProberConnections || c.host.CountConnections(e.Peer) > 1:
		return true
	default:
		quota.pacedCount--
		return quota.pacedCount >= 0
	}
}

// CanBeaconShareWindow reports whether the beacon fits into the budget beside the claims in flight.
func (c *Calibrator) CanBeaconShareWindow() bool {
	return c.GetBudget() >= sharedWindowBudget || !c.hasUnattributedMessages()
}

// CanInjectSeed reports whether peer is identified, and the claims of its other entries leave room for a seed.
func (c *Calibrator) CanInjectSeed(peer measurement.PeerIndex) bool {
	return c.IsIdentified(peer) && (c.entries[peer].stage != stageFlood || c.CanBeaconShareWindow())
}
