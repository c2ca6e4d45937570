package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet/shard"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// A batch proceeds without minToleratedCount peers, or 1 in toleratedInverse.
const (
	minToleratedCount = 3
	toleratedInverse  = 200
)

// Placement tracks which probers reach each peer of one sweep. Its work is proportional
// to the connections that change.
type Placement struct {
	// Roster does not list the aliases.
	Roster measurement.Roster
	// Available holds the peers that a prober can reach.
	Available bitset.BitSet
	// OptedOut holds the peers that have opted out during the sweep. The owner keeps it current.
	OptedOut []measurement.PeerIndex

	fleet                         *Fleet
	sweep                         measurement.SweepID
	excluded                      []measurement.PeerIndex
	hasRosterChanged, isSuspended bool
	probers                       []shard.Prober
	placements                    []shard.Placement
	// live holds the entries that have been available. The others get no ranks, and are dialed slowly.
	live bitset.BitSet
	// disconnected holds the peers that DisconnectPeer has named, until reconnectPeers moves them to reconnected.
	disconnected, reconnected bitset.BitSet
	// reconnectAt is when reconnectPeers runs next, or zero.
	reconnectAt time.Time
	// The first dialedCount entries have had their first dial.
	dialedCount int
	// senders holds the probers that can write to each peer now, the preferred one first.
	senders [][]*Prober
	// lostAt holds the peers that became unavailable within timing.ReconnectTimeout.
	lostAt map[measurement.PeerIndex]time.Time
	// readdressed holds the peers whose probers lack their new addresses.
	readdressed   bitset.BitSet
	aliased       map[measurement.PeerIndex]*aliasedPeer
	substitutions map[measurement.PeerIndex]*substitution
	// nextSearchAt is when updateSubstitutes runs next. substituteDeadline extends connectDeadline for the substitutes' dials.
	nextSearchAt, substituteDeadline time.Time
	// connectDeadline ends the wait for the first connections. It is zero afterwards.
	connectDeadline time.Time
	// unstableSince is when too many peers became unavailable, or zero.
	unstableSince time.Time
	// proberFailureAt is the latest time at which probers failed, returned or lacked many peers.
	proberFailureAt time.Time
	// fleetChangedAt is the latest time at which peers moved between probers.
	fleetChangedAt time.Time
}

// NewPlacement starts from the connections that an earlier leader of sweep has left.
func (f *Fleet) NewPlacement(sweep measurement.SweepID, changes []measurement.RosterChange, now time.Time) *Placement {
	p := &Placement{
		fleet: f, sweep: sweep, lostAt: map[measurement.PeerIndex]time.Time{}, substitutions: map[measurement.PeerIndex]*substitution{},
		connectDeadline: now.Add(timing.ReconnectTimeout), proberFailureAt: now, aliased: map[measurement.PeerIndex]*aliasedPeer{},
	}
	for _, change := range changes {
		p.ApplyRosterChange(change)
	}
	for index, prober := range f.Probers {
		for peer := range prober.usable.EachSet() {
			if prober.Heartbeat.Sweep == sweep && int(peer) < len(p.placements) {
				p.placements[peer], p.dialedCount = shard.Placement{index, p.placements[peer][0]}, len(p.placements)
				if peer%2 == 0 { // balances the owners
					slices.Reverse(p.placements[peer][:])
				}
			}
		}
		prober.state, prober.appliedUsable, prober.shard = min(prober.state, sessionNew), noPeers, noPeers
	}
	f.Anomalies = nil
	return p
}

// ApplyRosterChange adds and removes peers.
func (p *Placement) ApplyRosterChange(change measurement.RosterChange) {
	p.Roster.Apply(change)
	p.Roster.Apply(measurement.RosterChange{Left: p.excluded})
	p.senders = append(p.senders, make([][]*Prober, len(change.Joined))...)
	p.placements = append(p.placements, slices.Repeat([]shard.Placement{{shard.None, shard.None}}, len(change.Joined))...)
	for peer := range change.Readdressed {
		p.readdressed.Set(uint(peer))
	}
	p.hasRosterChanged = true
}

// DisconnectPeer makes peer unavailable to this leader, and closes its connections. It stays listed.
func (p *Placement) DisconnectPeer(peer measurement.PeerIndex, now time.Time) {
	p.disconnected.Set(uint(peer))
	p.scheduleReconnection(now)
	p.senders[peer], p.hasRosterChanged = nil, true
	p.updateAvailability(peer, p.connectDeadline, now)
}

// SetSuspended closes all connections, or opens them again.
func (p *Placement) SetSuspended(isSuspended bool, now time.Time) {
	if isSuspended != p.isSuspended {
		p.isSuspended, p.hasRosterChanged, p.connectDeadline = isSuspended, true, now.Add(timing.ReconnectTimeout)
	}
}

// GetToleratedCount returns the number of peers without which a batch proceeds.
func (p *Placement) GetToleratedCount() int {
	return max(minToleratedCount, len(p.senders)/toleratedInverse)
}

// IsStable reports whether enough peers are available for batches to proceed.
// An unstaged peer voids proofs, so a short wait costs less than a batch without it.
func (p *Placement) IsStable(now time.Time) bool {
	return p.connectDeadline.IsZero() && p.Available.Any() && (p.unstableSince.IsZero() || now.Sub(p.unstableSince) > timing.ReconnectTimeout)
}

// IsAvailable reports whether a prober can reach peer.
func (p *Placement) IsAvailable(peer measurement.PeerIndex) bool { return p.Available.Test(uint(peer)) }

// IsLive reports whether peer has been available to this leader.
func (p *Placement) IsLive(peer measurement.PeerIndex) bool { return p.live.Test(uint(peer)) }

// MayHaveOccupiedSlots reports whether connections of failed probers can still keep others from peers.
func (p *Placement) MayHaveOccupiedSlots(now time.Time) bool {
	return now.Sub(p.fleetChangedAt) < gossip.IdleTimeout+timing.ReconnectTimeout
}

// IsLost reports whether peer is unreachable, and no recent failure of probers explains that.
func (p *Placement) IsLost(peer measurement.PeerIndex, now time.Time) bool {
	return !p.IsAvailable(peer) && now.Sub(p.lostAt[peer]) > timing.ReconnectTimeout/2 && now.Sub(p.proberFailureAt) > timing.ReconnectTimeout
}

// ListSenders returns the probers that may get a write to peer, the preferred one first. A
// silent witness may be cut off with the owner, and would stall the remaining credits.
func (p *Placement) ListSenders(peer measurement.PeerIndex) []*Prober {
	senders := p.senders[peer]
	for len(senders) > 0 && senders[len(senders)-1].preference <= 1 {
		senders = senders[:len(senders)-1]
	}
	return senders
}

// FindSteadySender returns the prober that is the first sender of peer while none is briefly silent, or nil.
func (p *Placement) FindSteadySender(peer measurement.PeerIndex) *Prober {
	if len(p.senders[peer]) == 0 {
		return nil
	}
	return slices.MinFunc(p.senders[peer], func(a, b *Prober) int { return p.compareSenders(peer, a, b, a.speed+1, b.speed+1) })
}

// CountWitnessCredits returns 1 if the second sender of peer is fast enough to inject its
// releases, which takes a credit, and otherwise 0.
func (p *Placement) CountWitnessCredits(peer measurement.PeerIndex) int {
	if senders := p.ListSenders(peer); len(senders) > 1 && senders[1].SlowPeers[peer] <= max(1, senders[0].SlowPeers[peer]) {
		return 1
	}
	return 0
}

// Update applies the probers' health and connections, and queues the shards that change.
func (p *Placement) Update(now time.Time) {
	p.fleet.updateHealth(now)
	p.reconnectPeers(now)
	p.assignShards(now)
	p.sendNewAddresses()
	for _, prober := range p.fleet.Probers {
		p.applyConnections(prober, now)
		if prober.Heartbeat.IsDialing && prober.preference > 0 && !p.connectDeadline.IsZero() {
			p.connectDeadline = clock.GetLater(p.connectDeadline, now.Add(timing.ConnectTimeout))
		}
	}
	p.updateSubstitutes(now)
	lostCount := 0
	for peer, lostAt := range p.lostAt {
		if now.Sub(lostAt) > timing.ReconnectTimeout {
			delete(p.lostAt, peer)
		} else if p.Roster.Listed[peer] {
			lostCount++
		}
	}
	if lostCount <= p.GetToleratedCount() {
		p.unstableSince = time.Time{}
	} else if p.unstableSince.IsZero() {
		p.unstableSince = now
	}
	if !p.unstableSince.IsZero() || p.Available.None() {
		p.proberFailureAt = now
	}
	hasWaited := now.After(p.connectDeadline) && now.After(p.substituteDeadline)
	if !p.connectDeadline.IsZero() && p.Available.Any() && (hasWaited || int(p.Available.Count()) >= p.Roster.CountListed()) {
		p.connectDeadline = time.Time{}
	}
	if p.connectDeadline.IsZero() {
		p.dialedCount = len(p.placements)
	}
}

func (p *Placement) assignShards(now time.Time) {
	var probers []shard.Prober
	for index, prober := range p.fleet.Probers {
		probers = append(probers, shard.Prober{Region: prober.Region, Capacity: p.fleet.getCapacity(prober, now)})
		if prober.NeedsState() || probers[index].Capacity > 0 && (index >= len(p.probers) || p.probers[index].Capacity == 0) {
			p.fleet.PathEpoch++
		}
	}
	hasNewSession := slices.ContainsFunc(p.fleet.Probers, (*Prober).NeedsState)
	if hasNewSession || !slices.EqualFunc(probers, p.probers, func(a, b shard.Prober) bool { return (a.Capacity > 0) == (b.Capacity > 0) }) {
		p.proberFailureAt = now
	}
	if hasNewSession || !slices.Equal(probers, p.probers) {
		p.fleetChangedAt = now
	} else if !p.hasRosterChanged {
		return
	}
	p.placements, p.probers, p.hasRosterChanged = shard.Assign(&p.Roster, probers, p.placements), probers, false

	shards, ownedCounts := make([]bitset.BitSet, len(probers)), make([]int, len(probers))
	for peer, placement := range slices.Backward(p.placements) { // each set is allocated once
		for slot, index := range placement {
			if index != shard.None && !p.isSuspended && !p.disconnected.Test(uint(peer)) {
				shards[index].Set(uint(peer))
				ownedCounts[index] += 1 - slot
			}
		}
		p.sortSenders(measurement.PeerIndex(peer))
	}
	p.addSubstitutes(shards)
	for index, prober := range p.fleet.Probers {
		if prober.ownedCount = ownedCounts[index]; prober.NeedsState() || prober.IsActive() && !shards[index].Equal(prober.shard) {
			p.sendShard(prober, &shards[index])
		}
	}
}

func (p *Placement) sendShard(prober *Prober, peers *bitset.BitSet) {
	command := prober.GetCommand()
	for peer := range peers.Difference(prober.shard).EachSet() {
		added := p.buildAssignment(prober, measurement.PeerIndex(peer))
		added.IsDeferred = (added.IsDeferred || int(peer) < p.dialedCount) && !p.needsFirstDial(added.Peer)
		if command.Assignments = append(command.Assignments, added); p.live.Test(peer) {
			prober.addLivePeer(added.Peer)
		}
	}
	command.Shard, prober.shard = peers, peers
}

// buildAssignment defers the dial unless prober is the owner of peer.
func (p *Placement) buildAssignment(prober *Prober, peer measurement.PeerIndex) control.Assignment {
	assignment := control.Assignment{Peer: peer, Entry: p.getDialedEntry(peer), IsDeferred: p.fleet.Probers[p.placements[peer][0]] != prober}
	assignment.Entry.Attributes, assignment.Entry.AlternateDescriptions = nil, nil
	return assignment
}

// sendNewAddresses repeats the assignments of the readdressed peers, and forgets their failed dials.
func (p *Placement) sendNewAddresses() {
	for index := range p.readdressed.EachSet() {
		peer := measurement.PeerIndex(index)
		for _, prober := range p.fleet.Probers {
			if delete(prober.failedDials, peer); prober.IsActive() && prober.shard.Test(index) {
				prober.GetCommand().Assignments = append(prober.GetCommand().Assignments, p.buildAssignment(prober, peer))
			}
		}
		if entry := p.substitutions[peer]; entry != nil {
			entry.startRound()
			entry.nextSearchAt = time.Time{}
		}
	}
	p.readdressed = bitset.BitSet{}
}

// ListPeers returns the live peers of the shard of prober, and those to which it is still connected.
func (p *Placement) ListPeers(prober *Prober) []measurement.PeerIndex {
	var peers []measurement.PeerIndex
	for peer := range prober.shard.Intersection(&p.live).Union(prober.appliedUsable).EachSet() {
		peers = append(peers, measurement.PeerIndex(peer))
	}
	return peers
}

func (p *Placement) markLive(peer measurement.PeerIndex) {
	p.live.Set(uint(peer))
	for _, prober := range p.fleet.Probers {
		if prober.shard.Test(uint(peer)) {
			prober.addLivePeer(peer)
		}
	}
}

// applyConnections updates the senders of the peers whose connection to prober has changed.
func (p *Placement) applyConnections(prober *Prober, now time.Time) {
	usable, preference := prober.usable, prober.speed
	switch {
	case prober.Heartbeat.Sweep != p.sweep || prober.isOffloaded || !prober.IsHeardWithin(timing.TakeoverTimeout, now):
		usable, preference = noPeers, 0
	case prober.IsHeardWithin(timing.SuspectTimeout, now):
		preference++
	}
	if usable == prober.appliedUsable && preference == prober.preference {
		return
	}
	for peer := range usable.Difference(prober.appliedUsable).Difference(prober.shard).EachSet() { // its dial ended after it had moved away
		if int(peer) < len(p.senders) {
			prober.AddedPeers = append(prober.AddedPeers, measurement.PeerIndex(peer))
		}
	}
	changed := usable.SymmetricDifference(prober.appliedUsable)
	if preference != prober.preference {
		changed.InPlaceUnion(usable)
	}
	for _, slowPeers := range []map[measurement.PeerIndex]uint8{prober.SlowPeers, prober.appliedSlowPeers} {
		for peer := range slowPeers {
			if usable.Test(uint(peer)) && prober.SlowPeers[peer] != prober.appliedSlowPeers[peer] {
				changed.Set(uint(peer))
			}
		}
	}
	prober.appliedUsable, prober.appliedSlowPeers, prober.preference = usable, prober.SlowPeers, preference
	for index := range changed.EachSet() {
		if int(index) >= len(p.senders) {
			break
		}
		peer := measurement.PeerIndex(index)
		if p.senders[peer] = slices.DeleteFunc(p.senders[peer], func(other *Prober) bool { return other == prober }); usable.Test(index) && !p.disconnected.Test(index) {
			p.senders[peer] = append(p.senders[peer], prober)
			p.sortSenders(peer)
		}
		p.updateAvailability(peer, now.Add(timing.ConnectTimeout+prober.timeoutExtension), now)
	}
}

func (p *Placement) updateAvailability(peer measurement.PeerIndex, connectDeadline, now time.Time) {
	switch wasAvailable := p.Available.Test(uint(peer)); {
	case wasAvailable == (len(p.senders[peer]) > 0):
		return
	case wasAvailable:
		p.lostAt[peer] = now
	case p.lostAt[peer].IsZero() && !p.connectDeadline.IsZero():
		p.connectDeadline = connectDeadline
	default:
		delete(p.lostAt, peer)
	}
	if p.Available.Flip(uint(peer)); !p.live.Test(uint(peer)) {
		p.markLive(peer)
	}
}

// sortSenders puts the owner before the witness, and that before a prober from which the
// peer is moving, unless their health or their round trips differ, or one connection is flapping.
func (p *Placement) sortSenders(peer measurement.PeerIndex) {
	slices.SortStableFunc(p.senders[peer], func(a, b *Prober) int { return p.compareSenders(peer, a, b, a.preference, b.preference) })
}

func (p *Placement) compareSenders(peer measurement.PeerIndex, a, b *Prober, preferenceA, preferenceB float64) int {
	getSlot := func(prober *Prober) int {
		for slot, index := range p.placements[peer] {
			if index != shard.None && p.fleet.Probers[index] == prober {
				return slot
			}
		}
		return len(p.placements[peer])
	}
	if min(preferenceA, preferenceB) > 1 && a.isFlapping(peer) != b.isFlapping(peer) {
		return a.losses[peer].count - b.losses[peer].count
	}
	return cmp.Or(cmp.Compare(preferenceB, preferenceA), cmp.Compare(a.SlowPeers[peer], b.SlowPeers[peer]), getSlot(a)-getSlot(b))
}
