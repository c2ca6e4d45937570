package channel

import (
	"time"

	"gossipmap/internal/measurement"
)

// A peer that has lost a dedicated channel ignores it. If probers have failed to renew it at many peers, a new one is worth
// its wait. If the peers were offline, or expire channels early, a new one would lose as many.

// recordOfflinePeers exempts the peers that are unavailable although their probers work.
func (p *Pool) recordOfflinePeers(now time.Time) {
	if p.Placement.MayHaveOccupiedSlots(now) {
		p.proberFaultAt = now
		return
	}
	for peer := range p.Tested.Difference(&p.Placement.Available).Difference(&p.record.ExemptPeers).EachSet() {
		if p.Placement.IsLost(measurement.PeerIndex(peer), now) {
			p.record.ExemptPeers.Set(peer)
		}
	}
}

// HasFailedRenewals reports whether a recent fault of probers has cost the dedicated channel with the given ID more than the tolerated number of peers.
func (p *Pool) HasFailedRenewals(id uint64, now time.Time) bool {
	c := p.FindChannel(id)
	if c == nil || now.Sub(p.proberFaultAt) > 2*p.GetLifetime() {
		return false
	}
	holders := c.listHolders(p.ReadClock(now), p.getChannelLifetime(c))
	return holders != nil && int(c.Confirmed.Intersection(p.ListRelaying()).Difference(holders).DifferenceCardinality(&p.record.ExemptPeers)) > p.Placement.GetToleratedCount()
}
