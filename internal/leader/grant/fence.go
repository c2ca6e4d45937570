package grant

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// A leader cannot tell a dead prober from one that is cut off and renews under its standing grant. It therefore stages the
// grant's fence at the peers through other probers. Once most of them hold it, the prober cannot extend its lease.

// fenceWrite follows the fence at one peer.
type fenceWrite struct {
	// The peer has not stored the fence before firstGrantedAt, unless it has expired since.
	firstGrantedAt time.Time
	// isSent is true while a write is open, and once one is answered.
	isSent, isHeld bool
}

// FenceStandingGrants fences the grants whose holders are silent or do not give them up. Peers keep a staged message
// for at least shortestExpiry, and at most longestExpiry.
func (i *Issuer) FenceStandingGrants(placement *fleet.Placement, shortestExpiry, longestExpiry time.Duration, now time.Time) {
	for _, g := range i.standing {
		isAwaited := i.findResponsiveHolder(g, now) != nil && (now.Before(g.latestStart) || now.Before(g.notBefore))
		if g.reservations == nil || g.IsFenced || !g.endAt.After(now) || isAwaited {
			continue
		}
		// The holder's lease lapses by then, unless a fenced peer answers without the fence.
		lapsedAt := clock.GetLater(now, g.latestStart).Add(timing.StandingLease)
		heldCount := 0
		for peer, write := range g.fences {
			if write.isHeld && write.firstGrantedAt.Add(shortestExpiry).After(lapsedAt) {
				heldCount++
			} else if now.Sub(write.firstGrantedAt) > shortestExpiry+timing.GrantLifetime+longestExpiry {
				delete(g.fences, peer)
			}
		}
		if g.IsFenced = 2*heldCount > len(g.Peers); !g.IsFenced {
			i.stageFence(g, placement, shortestExpiry, now)
		} else if g.MayHaveRenewed {
			g.endAt = now.Add(min(g.endAt.Sub(now), timing.StandingLease+timing.StalledWriteLifetime))
			for index := range g.reservations {
				g.reservations[index].LeaseEnd = g.getLeaseEnd()
			}
			i.saveStandingGrant(g, now)
		} else {
			g.end(now)
		}
	}
}

// stageFence repeats a failed write until the fence can have expired since the first.
func (i *Issuer) stageFence(g *Standing, placement *fleet.Placement, shortestExpiry time.Duration, now time.Time) {
	if g.fences == nil {
		g.fences = map[measurement.PeerIndex]*fenceWrite{}
	}
	payload := &control.Payload{Messages: []gossip.Message{g.Fence}, Query: []gossip.Message{g.Fence}}
	group := i.NewGroup(0, func(result Result) {
		if write := g.fences[result.Peer]; write != nil && !result.HadStalled {
			write.isSent, write.isHeld = result.Status == Answered, result.Status == Answered && result.Answer.Held != 0
		}
	}, now)
	for _, peer := range g.Peers {
		write := g.fences[peer]
		if write != nil && (write.isSent || now.Sub(write.firstGrantedAt) > shortestExpiry) || !group.AddOwnerExchange(peer, payload, placement) {
			continue
		}
		if write == nil {
			write = &fenceWrite{firstGrantedAt: now}
		}
		write.isSent, g.fences[peer] = true, write
	}
}
