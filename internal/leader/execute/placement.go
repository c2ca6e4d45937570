package execute

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/shard"
	"gossipmap/internal/measurement"
)

const (
	// reconnectTimeout is how long batches wait for peers that lost both probers.
	reconnectTimeout = 8 * time.Second
	// initialConnectTime is how long the first batch waits for every single peer.
	initialConnectTime = 2 * time.Second
	// A batch proceeds without minToleratedCount peers, or 1 in toleratedInverse.
	minToleratedCount = 3
	toleratedInverse  = 200
)

// placement tracks which prober can reach each peer.
type placement struct {
	limit int
	// connectDeadline ends the wait for every single peer.
	connectDeadline time.Time
	roster          measurement.Roster
	rosterChanged   bool
	probers         []shard.Prober
	placements      []shard.Placement

	// senders holds the probers that can write to each peer now, the preferred one first.
	senders [][2]*member
	// lostAt is when each peer became unavailable. It is zero while it is available.
	lostAt         []time.Time
	availableCount int
	// disturbedAt is when too many peers became unavailable, or zero.
	disturbedAt time.Time
	// proberFailureAt is the latest time at which probers failed, returned or lacked many peers.
	proberFailureAt time.Time
	// stalledCredits holds the credits that stalled grants occupy, by peer.
	stalledCredits map[measurement.PeerIndex]int
	// layerCapacity is the number of credits that nearly all peers have besides those.
	layerCapacity int
}

func (p *placement) applyRosterChange(change measurement.RosterChange, now time.Time) {
	p.roster.Apply(change)
	p.senders = append(p.senders, make([][2]*member, len(change.Joined))...)
	p.lostAt = append(p.lostAt, slices.Repeat([]time.Time{now}, len(change.Joined))...)
	p.rosterChanged = true
}

// isStable reports whether enough peers are available for batches to proceed.
// An unstaged peer voids proofs, so a short wait costs less than a batch without it.
func (p *placement) isStable(now time.Time) bool {
	return p.availableCount > 0 && p.layerCapacity > 0 && (p.disturbedAt.IsZero() || now.Sub(p.disturbedAt) > reconnectTimeout)
}

func (p *placement) isAvailable(peer int) bool { return p.senders[peer][0] != nil }

// canStage reports whether a batch of layerCount layers should wait for peer.
func (p *placement) canStage(peer, layerCount int) bool {
	return p.isAvailable(peer) && p.limit-p.stalledCredits[measurement.PeerIndex(peer)] >= min(layerCount, p.layerCapacity)
}

func (p *placement) update(fleet *Fleet, sweep measurement.SweepID, stalledCredits map[measurement.PeerIndex]int, now time.Time) {
	p.assignShards(fleet, now)
	toleratedCount := max(minToleratedCount, len(p.senders)/toleratedInverse)
	lostCount := p.updateSenders(fleet, sweep, now)
	if lostCount == 0 || (lostCount <= toleratedCount && now.After(p.connectDeadline)) {
		p.disturbedAt = time.Time{}
	} else if p.disturbedAt.IsZero() {
		p.disturbedAt = now
	}
	if !p.disturbedAt.IsZero() || p.availableCount == 0 {
		p.proberFailureAt = now
	}

	var counts []int
	for peer, count := range stalledCredits {
		if p.isAvailable(int(peer)) {
			counts = append(counts, count)
		}
	}
	slices.Sort(counts)
	p.stalledCredits, p.layerCapacity = stalledCredits, p.limit
	if len(counts) > toleratedCount {
		p.layerCapacity -= counts[len(counts)-1-toleratedCount]
	}
}

func (p *placement) assignShards(fleet *Fleet, now time.Time) {
	var probers []shard.Prober
	for _, m := range fleet.members {
		probers = append(probers, shard.Prober{Region: m.Region, Capacity: fleet.getCapacity(m, now)})
	}
	hasNewSession := slices.ContainsFunc(fleet.members, func(m *member) bool { return m.needsState && !m.heardAt.IsZero() })
	hasSameState := func(a, b shard.Prober) bool { return (a.Capacity > 0) == (b.Capacity > 0) }
	if !slices.EqualFunc(probers, p.probers, hasSameState) || hasNewSession {
		p.proberFailureAt = now
	}
	if !p.rosterChanged && slices.Equal(probers, p.probers) && !hasNewSession {
		return
	}
	p.placements, p.probers, p.rosterChanged = shard.Assign(&p.roster, probers, p.placements), probers, false

	shards, ownedCounts := make([][]measurement.PeerIndex, len(probers)), make([]int, len(probers))
	for peer, placement := range p.placements {
		for slot, index := range placement {
			if index != shard.None {
				shards[index] = append(shards[index], measurement.PeerIndex(peer))
				ownedCounts[index] += 1 - slot
			}
		}
	}
	for index, m := range fleet.members {
		if m.needsState || !slices.Equal(shards[index], m.shard) {
			peers := make(map[measurement.PeerIndex]gossip.DirectoryEntry, len(shards[index]))
			for _, peer := range shards[index] {
				peers[peer] = p.roster.Peers[peer]
			}
			m.getCommand().Shard = &control.Shard{Peers: peers}
		}
		m.shard, m.ownedCount = shards[index], ownedCounts[index]
	}
}

// adoptConnections starts from the connections that an earlier leader's shards left.
func (p *placement) adoptConnections(fleet *Fleet, sweep measurement.SweepID) {
	p.placements = slices.Repeat([]shard.Placement{{shard.None, shard.None}}, len(p.senders))
	for index, m := range fleet.members {
		for peer := range m.usable.EachSet() {
			if m.heartbeat.Sweep == sweep && int(peer) < len(p.placements) {
				p.placements[peer] = shard.Placement{index, p.placements[peer][0]}
			}
		}
	}
}

// updateSenders returns the number of listed peers that became unavailable recently.
func (p *placement) updateSenders(fleet *Fleet, sweep measurement.SweepID, now time.Time) (lostCount int) {
	// A preference of 0 excludes the prober.
	preferences := make([]float64, len(fleet.members))
	for index, m := range fleet.members {
		switch {
		case m.heartbeat.Sweep != sweep:
		case m.isHeardWithin(suspectTimeout, now):
			preferences[index] = 1 + m.speed
		case m.isHeardWithin(takeoverTimeout, now):
			preferences[index] = m.speed
		}
	}
	p.availableCount = 0
	for peer, placement := range p.placements {
		if placement[1] != shard.None && preferences[placement[1]] > preferences[placement[0]] {
			placement = shard.Placement{placement[1], placement[0]}
		}
		p.senders[peer] = [2]*member{}
		senders := p.senders[peer][:0]
		for _, index := range placement {
			if index != shard.None && preferences[index] > 0 && fleet.members[index].usable.Test(uint(peer)) {
				senders = append(senders, fleet.members[index])
			}
		}
		// After a move, the previous prober serves the peer until a new one has connected.
		for index := 0; len(senders) == 0 && p.roster.Listed[peer] && index < len(preferences); index++ {
			if preferences[index] > 0 && fleet.members[index].usable.Test(uint(peer)) {
				senders = append(senders, fleet.members[index])
			}
		}
		if len(senders) > 0 {
			p.lostAt[peer] = time.Time{}
			p.availableCount++
			continue
		}
		if p.lostAt[peer].IsZero() {
			p.lostAt[peer] = now
		}
		if p.roster.Listed[peer] && now.Sub(p.lostAt[peer]) < reconnectTimeout {
			lostCount++
		}
	}
	return lostCount
}
