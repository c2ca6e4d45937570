// Package canary plans the canaries of a sweep, and tells the leaks of a hidden peer that keeps
// channels from those of links. docs/hidden-relays.md has the method.
package canary

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const (
	// Beyond one for each canary, a group covers one refuted pair for every refutedPairInverse peers.
	refutedPairInverse = 50
	// Each group costs the time of a batch, so the second has members only if the first misses a relay with maxMissChance.
	maxMissChance = 0.005
	// A peer that accepts no connections may have no more than maxRelayDegree links, however many the mapped peers have.
	maxRelayDegree = 8
)

// ChooseRoles gives the peers in usable their roles, so that no sink has a candidate link with
// another member. A hidden relay leaks if it is adjacent to a source and a sink, so each canary
// has as large a product of the two counts as a greedy choice finds. The pairs in refuted, which
// it reorders, have passed a probe and failed a later one. They point at relays, and get their roles first.
func ChooseRoles(table *pairs.Table, usable pairs.Set, refuted []measurement.Probe, random *rand.Rand) *measurement.CanaryRoles {
	peerCount := table.GetPeerCount()
	roles := &measurement.CanaryRoles{Sources: make([]measurement.CanaryMask, peerCount), Sinks: make([]measurement.CanaryMask, peerCount)}
	order, keys := slices.Collect(usable.All()), make([]float64, peerCount)
	for first := 0; first < measurement.CanaryCount; first += measurement.MaxCanaryBurst {
		g := group{table: table, roles: roles, canaries: (1<<measurement.MaxCanaryBurst - 1) << first, barred: make([]measurement.CanaryMask, peerCount)}
		for index := range g.sourceCounts {
			g.sourceCounts[index] = len(order)
		}
		for _, peer := range order {
			roles.Sources[peer] |= g.canaries
			keys[peer] = random.ExpFloat64() / float64(1+len(table.GetNeighbors(peer))) // a hub can be a sink only among the first
		}
		slices.SortFunc(order, func(a, b measurement.PeerIndex) int { return cmp.Compare(keys[a], keys[b]) })
		random.Shuffle(len(refuted), func(i, j int) { refuted[i], refuted[j] = refuted[j], refuted[i] })
		for _, pair := range refuted[:min(len(refuted), measurement.MaxCanaryBurst+len(order)/refutedPairInverse)] {
			g.addPair(pair)
		}
		for _, peer := range order {
			g.addSink(peer, g.canaries)
		}
		if g.estimateMissChance(order) < maxMissChance {
			break
		}
	}
	return roles
}

// group holds canaries that can share a burst. Each peer starts as a source in all of them.
type group struct {
	table    *pairs.Table
	roles    *measurement.CanaryRoles
	canaries measurement.CanaryMask
	// barred holds, by peer, the canaries in which a neighbor must stay a source.
	barred                   []measurement.CanaryMask
	sourceCounts, sinkCounts [measurement.CanaryCount]int
}

// estimateMissChance returns the chance that a relay with the degree of one of peers has at least
// three links, and no source and sink among the neighbors that it does not copy.
func (g *group) estimateMissChance(peers []measurement.PeerIndex) (chance float64) {
	peerCount, uncoveredShare := float64(len(peers)), 1.0
	for index, sinkCount := range g.sinkCounts {
		uncoveredShare *= 1 - 2*float64(sinkCount)*float64(g.sourceCounts[index])/(peerCount*peerCount)
	}
	for _, peer := range peers {
		if otherCount := min(len(g.table.GetNeighbors(peer)), maxRelayDegree) - 1; otherCount > 1 {
			chance += math.Pow(uncoveredShare, float64(otherCount*(otherCount-1)/2)) / peerCount
		}
	}
	return chance
}

func (g *group) addPair(pair measurement.Probe) {
	chosen := g.addSink(pair.Sink, g.canaries&g.roles.Sources[pair.Source])
	g.barred[pair.Source] |= chosen
	for _, neighbor := range g.table.GetNeighbors(pair.Source) {
		g.barred[neighbor] |= chosen
	}
}

// addSink makes peer a sink in the one of canaries that gains most pairs by it, if any gains.
// It returns the canary of the group in which peer is a sink.
func (g *group) addSink(peer measurement.PeerIndex, canaries measurement.CanaryMask) measurement.CanaryMask {
	if chosen := g.roles.Sinks[peer] & g.canaries; chosen != 0 {
		return chosen
	}
	var lostCounts [measurement.CanaryCount]int
	for _, neighbor := range g.table.GetNeighbors(peer) {
		for mask := g.roles.Sources[neighbor] & g.canaries; mask != 0; mask &= mask - 1 {
			lostCounts[bits.TrailingZeros16(uint16(mask))]++
		}
	}
	best, bestGain := 0, 0
	for index := range measurement.CanaryCount {
		gain := g.sourceCounts[index] - (1+lostCounts[index])*(g.sinkCounts[index]+1)
		if (canaries&g.roles.Sources[peer]&^g.barred[peer])>>index&1 != 0 && gain > bestGain {
			best, bestGain = index, gain
		}
	}
	if bestGain == 0 {
		return 0
	}
	g.roles.Sinks[peer] |= 1 << best
	g.roles.Sources[peer] &^= 1 << best
	g.sinkCounts[best]++
	g.sourceCounts[best] -= 1 + lostCounts[best]
	for _, neighbor := range g.table.GetNeighbors(peer) {
		g.roles.Sources[neighbor] &^= 1 << best
	}
	return 1 << best
}
