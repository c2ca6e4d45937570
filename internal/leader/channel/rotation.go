package channel

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/measurement"
)

// A member that has vanished may still relay, and voids the proofs near it until the channel has
// expired there. The channels of the pool are therefore idle for a whole expiry in turn, and each
// is renewed just before its expiry. One of them has always just lost the vanished members.

const (
	// The pool keeps minChannelCount channels, because an abandoned batch ends one and its
	// replacement takes a whole expiry. Once a peer has vanished, it keeps up to maxChannelCount.
	minChannelCount = 4
	maxChannelCount = 24
	// unobservedWeight makes a member that can void the proofs of others worse than a missing one.
	unobservedWeight = 16
	// seedInterval is the least time between two seeds that joiners or vanished peers ask for.
	seedInterval = 10 * time.Second
	// minUnknownWait is the least estimate of the wait for a channel while the expiry is not measured.
	minUnknownWait = 5 * time.Second
)

// Choice is a channel with the members that its next batch would have.
type Choice struct {
	Channel *Channel
	// Usable holds the members that are expected to relay.
	Members, Usable *bitset.BitSet
	// mismatchCount weighs the members that would relay unobserved, and the missing peers other than joiners.
	mismatchCount uint
}

// newChoice returns nil if hidden peers can be among holders, or if the renewal of c is overdue.
func (c *Channel) newChoice(holders, relaying *bitset.BitSet) *Choice {
	if holders == nil {
		return nil
	}
	if c.unreleasedCount > 0 { // that batch will reach all of its members
		holders = c.Members.Difference(c.Lacking)
	}
	if usable := c.listUsable(holders); 2*usable.Count() >= relaying.Count() {
		return &Choice{Channel: c, Members: holders, Usable: usable}
	}
	return nil
}

// ChooseChannel returns the ordinary channel that suits a batch in leadTime best. Without one, it
// returns an estimate of the further wait.
func (p *Pool) ChooseChannel(leadTime time.Duration, now time.Time) (best *Choice, wait time.Duration) {
	wait, relaying, releaseAt := p.GetLongestExpiry(), p.ListRelaying(), p.ReadClock(now)+leadTime
	for _, c := range p.listOrdinaryChannels() {
		members := c.listHolders(releaseAt, p.getChannelLifetime(c))
		if idleWait := p.getIdleWait(c, releaseAt); members == nil || p.Expiry.Longest == 0 || idleWait > 0 {
			if !c.IsRelaying {
				wait = min(wait, max(idleWait, c.RelayedUntil+p.getChannelLifetime(c)-releaseAt))
			}
			continue
		}
		choice := c.newChoice(members, relaying)
		if choice == nil {
			continue
		}
		choice.mismatchCount = unobservedWeight*choice.Members.DifferenceCardinality(relaying) + p.countMissingPeers(choice.Usable, relaying)
		if p.PrefersJoiners { // no later channel may follow in time for their probes
			choice.mismatchCount = choice.Usable.SymmetricDifferenceCardinality(relaying)
		}
		// A tie goes to the channel in use, so that the others stay idle.
		if best == nil {
			best = choice
		} else if order := cmp.Or(cmp.Compare(choice.mismatchCount, best.mismatchCount), cmp.Compare(best.Usable.Count(), choice.Usable.Count())); order < 0 || order == 0 && c == p.current {
			best = choice
		}
	}
	switch {
	case best != nil:
		return best, 0
	case p.Expiry.Longest == 0:
		return nil, max(wait, minUnknownWait)
	}
	return nil, wait
}

// countMissingPeers leaves out joiners, which only the newest channels have.
func (p *Pool) countMissingPeers(usable, relaying *bitset.BitSet) uint {
	return relaying.Difference(usable).OnesBetween(0, min(p.record.InitialPeerCount, relaying.Len()))
}

// getRotationInterval returns the least time between the starts of two channels. Where expiries
// differ, a vanished member stays for their difference anyway.
func (p *Pool) getRotationInterval() time.Duration {
	return max(p.GetLongestExpiry()/maxChannelCount, (p.GetLongestExpiry()-p.Expiry.Shortest)/minChannelCount)
}

func (p *Pool) hasVanishedPeers() bool { return !p.Placement.Available.IsSuperSet(p.Tested) }

// countFreshChannels counts the ordinary channels that have a third of their renewals and sequences left.
func (p *Pool) countFreshChannels() (count int) {
	for _, c := range p.listOrdinaryChannels() {
		if c.RenewalCount < measurement.MaxRenewalCount*2/3 && c.NextSlot.ReleaseSequence < maxSequenceCount*2/3 {
			count++
		}
	}
	return count
}

// NeedsChannel reports whether the pool should get the channel of another open batch,
// besides pendingCount that it will get.
func (p *Pool) NeedsChannel(pendingCount int, now time.Time) bool {
	freshCount := pendingCount + p.countFreshChannels()
	interval, age := p.getRotationInterval(), p.ReadClock(now)-p.record.ReservedAt
	if freshCount < minChannelCount || freshCount >= maxChannelCount || age < interval {
		return freshCount < minChannelCount
	}
	best, _ := p.ChooseChannel(interval, now)
	// A renewed channel is used about two intervals later, and for one interval. The turn after that is vacant.
	hasVacantTurn := p.hasVanishedPeers() && age > 2*interval && p.ReadClock(now)-p.record.RenewedAt > 4*interval
	isPeerLost := slices.ContainsFunc(p.record.EarlyPeers, func(peer measurement.PeerIndex) bool {
		return p.Placement.IsAvailable(peer) && !slices.ContainsFunc(p.listOrdinaryChannels(), func(c *Channel) bool { return !c.hasLost(peer) })
	})
	return best == nil || hasVacantTurn || isPeerLost || age > p.GetLongestExpiry() && !best.Usable.IsSuperSet(p.ListRelaying())
}

// ReserveChannel records that an open batch that will provide a channel has been planned.
func (p *Pool) ReserveChannel(now time.Time) { p.record.ReservedAt = p.ReadClock(now) }

// isRedundant reports whether a channel that is due is not worth its renewal.
func (p *Pool) isRedundant(due *Channel, now time.Time) bool {
	relaying := p.ListRelaying()
	countMissing := func(c *Channel) uint {
		return p.countMissingPeers(c.listUsable(cmp.Or(c.listHolders(p.ReadClock(now), p.getChannelLifetime(c)), relaying.Difference(c.Lacking))), relaying)
	}
	missingCount := countMissing(due)
	alternatives := slices.DeleteFunc(p.listOrdinaryChannels(), func(c *Channel) bool {
		return c == due || c.RenewalCount < max(1, due.RenewalCount) || countMissing(c) > missingCount
	})
	isTurnNeeded := p.hasVanishedPeers() || p.Tested.Len() > p.record.InitialPeerCount || p.ReadClock(now)-p.record.RenewedAt > p.Expiry.Shortest/minChannelCount
	return len(alternatives) >= minChannelCount && (!isTurnNeeded || int(missingCount) > p.Placement.GetToleratedCount())
}

// HasOrdinaryChannel reports whether the pool has a channel without an Owner.
func (p *Pool) HasOrdinaryChannel() bool { return len(p.listOrdinaryChannels()) > 0 }

// NeedsSeed replaces NeedsChannel where a channel costs a release of its own.
func (p *Pool) NeedsSeed(now time.Time) bool {
	_, hasJoiner := p.Tested.NextSet(p.record.LatestPeerCount)
	freshCount := p.countFreshChannels()
	return freshCount < minChannelCount ||
		p.ReadClock(now)-p.record.ReservedAt > seedInterval && (hasJoiner || p.hasVanishedPeers() && freshCount < maxChannelCount/2)
}

// AddSeed adds a channel whose first sequence is being released. It replaces the oldest one in a full pool.
func (p *Pool) AddSeed(id uint64, now time.Time) {
	if ordinary := p.listOrdinaryChannels(); len(ordinary) >= maxChannelCount {
		p.RemoveChannel(ordinary[0].NextSlot.Channel, now)
	}
	p.ReserveChannel(now)
	p.AddChannel(measurement.Slot{Channel: id, ReleaseSequence: 1}, now)
}
