package channel

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// Calibration polls only a sample of the peers, so a few can have a shorter expiry than
// Expiry.Shortest. They show by lacking channels at timely renewals, and then get early renewals.

const (
	// A peer gets early renewals once it has lost minLossCount channels.
	minLossCount = 2
	// They come earlyRenewalInverse times as often as the others.
	earlyRenewalInverse = 4
)

// recordLoss notes that peer lacked a channel before the shortest expiry. A joiner may never have had it.
func (p *Pool) recordLoss(peer measurement.PeerIndex) {
	if p.record.ExemptPeers.Set(uint(peer)); p.lossCounts == nil {
		p.lossCounts = map[measurement.PeerIndex]int{}
	}
	if p.lossCounts[peer]++; p.lossCounts[peer] == minLossCount && uint(peer) < p.record.InitialPeerCount && !slices.Contains(p.record.EarlyPeers, peer) {
		p.record.EarlyPeers = append(p.record.EarlyPeers, peer)
	}
}

// startEarlyRenewals serves, for each peer, as many of its channels as it has credits for one second.
func (p *Pool) startEarlyRenewals(now time.Time) {
	if len(p.record.EarlyPeers) == 0 {
		return
	}
	interval, servedCounts := p.Expiry.Shortest/earlyRenewalInverse, map[measurement.PeerIndex]int{}
	available := slices.DeleteFunc(slices.Clone(p.record.EarlyPeers), func(peer measurement.PeerIndex) bool { return !p.Placement.IsAvailable(peer) })
	for _, c := range p.channels {
		peers := slices.DeleteFunc(slices.Clone(available), func(peer measurement.PeerIndex) bool {
			return c.hasLost(peer) || servedCounts[peer] == p.Issuer.Ledger.Limit
		})
		for _, peer := range peers {
			servedCounts[peer]++
		}
		if len(peers) > 0 && now.Sub(c.earlyRenewalAt) > interval && p.getAge(c, now) > interval && c.RenewalCount < measurement.MaxRenewalCount {
			p.addRenewal(c, peers, now)
			c.renewal.isEarly, c.earlyRenewalAt = true, now
		}
	}
}

func (c *Channel) hasLost(peer measurement.PeerIndex) bool {
	return c.Lacking.Test(uint(peer)) || c.Holders != nil && !c.Holders.Test(uint(peer))
}
