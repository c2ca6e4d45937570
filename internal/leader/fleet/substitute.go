package fleet

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/leader/fleet/shard"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// The owner and the witness of an entry are its primary probers. While one of them lacks a connection,
// the entry is also in the shard of a substitute. The primaries keep dialing, so they resume when they recover.

const (
	connectionsPerPeer = len(shard.Placement{})
	// searchInterval is the period of the search for missing connections.
	searchInterval = 250 * time.Millisecond
	// substitutionDelay gives a primary the time to dial again. It is well below timing.ReconnectTimeout.
	substitutionDelay = 2 * time.Second
	// substituteTimeout is how long a substitute may lack its connection to a live peer.
	substituteTimeout = 5 * time.Second
	// A substitute in the peer's region is preferred up to maxLocalLoadFactor times the mean load.
	maxLocalLoadFactor = 1.6
)

// substitution is the state of an entry that lacks a connection of a primary, or did within recoveryTime.
type substitution struct {
	// A connection was first missing at startedAt, and last at missingAt.
	startedAt, missingAt time.Time
	nextSearchAt         time.Time
	substitutes          []substitute
	// tried holds the indexes of the probers that have been substitutes in this round.
	tried bitset.BitSet
}

// startRound makes every prober but the current substitutes untried.
func (s *substitution) startRound() {
	s.tried.ClearAll()
	for _, current := range s.substitutes {
		s.tried.Set(uint(current.proberIndex))
	}
}

type substitute struct {
	proberIndex int
	// confirmedAt is when it was assigned, or last had the connection.
	confirmedAt time.Time
}

// substituteSearch is one pass over the entries. Its slices are parallel to Fleet.Probers.
type substituteSearch struct {
	*Placement
	now time.Time
	// candidates holds the indexes of the probers that can be substitutes.
	candidates   bitset.BitSet
	loads        []float64
	maxLocalLoad float64
}

// updateSubstitutes adds and removes substitutes. The next assignShards sends the changes.
func (p *Placement) updateSubstitutes(now time.Time) {
	if now.Before(p.nextSearchAt) {
		return
	}
	p.nextSearchAt = now.Add(searchInterval)
	search := substituteSearch{Placement: p, now: now}
	for index, prober := range p.fleet.Probers {
		p.updateConnectivity(prober, now)
		p.updateFlapping(prober, now)
		search.loads = append(search.loads, float64(prober.shard.Count()))
		// In an outage of all peers no prober is a candidate, so the outage causes no further dials.
		search.candidates.SetTo(uint(index), p.canSubstitute(index, now) && (prober.hadConnections || prober.shard.IntersectionCardinality(&p.live) == 0))
	}
	search.maxLocalLoad = maxLocalLoadFactor * float64(connectionsPerPeer*p.Roster.CountListed()) / float64(search.candidates.Count())
	for peer := range measurement.PeerIndex(len(p.placements)) {
		search.updateEntry(peer)
	}
}

// canSubstitute includes an offloaded prober, which may be the only one that reaches a peer.
func (p *Placement) canSubstitute(proberIndex int, now time.Time) bool {
	prober := p.fleet.Probers[proberIndex]
	return p.probers[proberIndex].Capacity > 0 || prober.isOffloaded && prober.canHoldLease() && p.fleet.isResponsive(prober, now)
}

func (p *Placement) updateConnectivity(prober *Prober, now time.Time) {
	hasConnections := prober.Heartbeat.Sweep == p.sweep && prober.usable.Any()
	if hasConnections && !prober.hadConnections { // no clock test has included this prober
		p.fleet.PathEpoch++
	}
	prober.hadConnections = hasConnections
	if hasConnections || prober.shard.IntersectionCardinality(&p.Available) < max(1, min(minToleratedCount, p.Available.Count())) {
		prober.disconnectedSince = time.Time{}
	} else if prober.disconnectedSince.IsZero() {
		prober.disconnectedSince = now
	}
}

// hasNoConnections reports whether the prober has reached none of its peers for substitutionDelay, although others do.
func (p *Prober) hasNoConnections(now time.Time) bool {
	return !p.disconnectedSince.IsZero() && now.Sub(p.disconnectedSince) > substitutionDelay
}

// addSubstitutes adds the entries that are in the shards of their owners to those of their substitutes.
func (p *Placement) addSubstitutes(shards []bitset.BitSet) {
	for peer, entry := range p.substitutions {
		if owner := p.placements[peer][0]; owner != shard.None && shards[owner].Test(uint(peer)) {
			for _, added := range entry.substitutes {
				shards[added.proberIndex].Set(uint(peer))
			}
		}
	}
}

// needsFirstDial reports whether no prober that reaches other peers has dialed peer, apart from its first substitute.
func (p *Placement) needsFirstDial(peer measurement.PeerIndex) bool {
	entry := p.substitutions[peer]
	return entry != nil && entry.tried.Count() == 1 && !p.hasConnectedPrimary(peer)
}

// hasConnectedPrimary reports whether a primary of peer has a connection to any peer.
func (p *Placement) hasConnectedPrimary(peer measurement.PeerIndex) bool {
	return p.countPrimaries(peer, func(prober *Prober) bool { return prober.hadConnections }) > 0
}

func (p *Placement) countPrimaries(peer measurement.PeerIndex, predicate func(*Prober) bool) (count int) {
	for _, index := range p.placements[peer] {
		if index != shard.None && predicate(p.fleet.Probers[index]) {
			count++
		}
	}
	return count
}

func (s *substituteSearch) updateEntry(peer measurement.PeerIndex) {
	missingCount := s.countPrimaries(peer, func(prober *Prober) bool {
		return prober.shard.Test(uint(peer)) && (!prober.appliedUsable.Test(uint(peer)) || prober.isFlapping(peer))
	})
	entry := s.substitutions[peer]
	if missingCount == 0 {
		if entry != nil && (s.now.Sub(entry.missingAt) > recoveryTime || entry.tried.None() && s.now.Sub(entry.missingAt) > timing.MaxRedialInterval) {
			s.hasRosterChanged = s.hasRosterChanged || len(entry.substitutes) > 0
			delete(s.substitutions, peer)
		}
		return
	}
	if entry == nil {
		entry = &substitution{startedAt: s.now}
		s.substitutions[peer] = entry
	}
	entry.missingAt = s.now
	s.removeFailedSubstitutes(peer, entry)
	isDue := s.now.Sub(entry.startedAt) >= substitutionDelay
	if !s.IsLive(peer) { // its dials can be queued for long, and one substitute at a time suffices
		hasConnectedPrimary := s.hasConnectedPrimary(peer)
		isDue = isDue && !hasConnectedPrimary || s.countPrimaries(peer, func(prober *Prober) bool { return prober.failedDials[peer] }) > 0
		missingCount = 1
		if !hasConnectedPrimary && entry.nextSearchAt.IsZero() && !s.connectDeadline.IsZero() {
			s.substituteDeadline = clock.GetLater(s.substituteDeadline, s.now.Add(substitutionDelay))
		}
	}
	for isDue && len(entry.substitutes) < missingCount && !s.now.Before(entry.nextSearchAt) {
		s.addSubstitute(peer, entry)
	}
}

func (s *substituteSearch) removeFailedSubstitutes(peer measurement.PeerIndex, entry *substitution) {
	var remaining []substitute
	for _, current := range entry.substitutes {
		prober := s.fleet.Probers[current.proberIndex]
		if prober.appliedUsable.Test(uint(peer)) {
			current.confirmedAt = s.now
			delete(prober.failedDials, peer)
		}
		if prober.isOffloaded && prober.Heartbeat.Sweep == s.sweep && prober.usable.Test(uint(peer)) {
			prober.isRequired = true
		}
		switch {
		case !s.canSubstitute(current.proberIndex, s.now) || slices.Contains(s.placements[peer][:], current.proberIndex):
			entry.tried.Clear(uint(current.proberIndex))
			s.hasRosterChanged, entry.nextSearchAt = true, s.now
		case prober.failedDials[peer] || prober.isFlapping(peer) || s.IsLive(peer) && s.now.Sub(current.confirmedAt) > substituteTimeout+prober.controlLatency:
			s.hasRosterChanged = true
		default:
			remaining = append(remaining, current)
		}
	}
	entry.substitutes = remaining
}

// addSubstitute adds the best untried candidate to entry, or postpones entry.nextSearchAt.
func (s *substituteSearch) addSubstitute(peer measurement.PeerIndex, entry *substitution) {
	if index := s.chooseSubstitute(peer, entry); index != shard.None {
		delete(s.fleet.Probers[index].failedDials, peer)
		entry.tried.Set(uint(index))
		entry.substitutes, entry.nextSearchAt = append(entry.substitutes, substitute{index, s.now}), s.now
		s.loads[index]++
		s.hasRosterChanged = true
		return
	}
	entry.nextSearchAt = s.now.Add(min(max(substitutionDelay, s.now.Sub(entry.startedAt)), timing.DeadRedialInterval))
	if s.IsLive(peer) || !s.hasConnectedPrimary(peer) { // otherwise the entry is dead, and the primaries' retries suffice
		entry.startRound()
	}
}

// chooseSubstitute returns the index of the least loaded candidate of the highest priority, or shard.None.
func (s *substituteSearch) chooseSubstitute(peer measurement.PeerIndex, entry *substitution) int {
	bestIndex, bestPriority, bestLoad := shard.None, -1, 0.0
	for index, prober := range s.fleet.Probers {
		if !s.candidates.Test(uint(index)) || entry.tried.Test(uint(index)) || prober.isFlapping(peer) || slices.Contains(s.placements[peer][:], index) {
			continue
		}
		isPreferred := prober.Region == s.Roster.Peers[peer].Region && prober.speed == 1 && s.loads[index] < s.maxLocalLoad
		if !s.IsAvailable(peer) && len(entry.substitutes) == 0 { // the cause can be common to the primaries' regions
			isPreferred = s.countPrimaries(peer, func(primary *Prober) bool { return primary.Region == prober.Region }) == 0
		}
		priority, load := 0, (s.loads[index]+1)/s.probers[index].Capacity
		if prober.hadConnections {
			priority += 2
		}
		if isPreferred {
			priority++
		}
		if prober.isOffloaded { // its load is infinite, so it comes last
			priority = 0
		}
		if priority > bestPriority || priority == bestPriority && load < bestLoad {
			bestIndex, bestPriority, bestLoad = index, priority, load
		}
	}
	return bestIndex
}
