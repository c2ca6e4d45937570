package fleet

import (
	"time"

	"gossipmap/internal/measurement"
)

// If more peers fail than a batch tolerates, they probably share a cause, which can be temporary. Each
// is then reconnected, but only once, because a peer that still fails voids the proofs of the others.

const reconnectionDelay = 10 * time.Second

// IsDisconnected reports whether peer is unavailable because of DisconnectPeer.
func (p *Placement) IsDisconnected(peer measurement.PeerIndex) bool {
	return p.disconnected.Test(uint(peer))
}

func (p *Placement) scheduleReconnection(now time.Time) {
	if p.reconnectAt.IsZero() && int(p.disconnected.UnionCardinality(&p.reconnected)) > p.GetToleratedCount() {
		p.reconnectAt = now.Add(reconnectionDelay)
	}
}

func (p *Placement) reconnectPeers(now time.Time) {
	if p.reconnectAt.IsZero() || now.Before(p.reconnectAt) {
		return
	}
	peers := p.disconnected.Difference(&p.reconnected)
	p.disconnected.InPlaceDifference(peers)
	p.reconnected.InPlaceUnion(peers)
	for _, prober := range p.fleet.Probers { // applyConnections then finds the connections that have not closed yet
		prober.appliedUsable = prober.appliedUsable.Difference(peers)
	}
	p.reconnectAt, p.hasRosterChanged = time.Time{}, true
}
