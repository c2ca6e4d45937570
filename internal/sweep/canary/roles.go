// Package canary plans the canaries of a sweep, and tells the leaks of a hidden peer that keeps
// channels from those of links. docs/hidden-relays.md has the method.
package canary

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// maxSourceRoleCount limits the versions that a peer gets in one burst.
const maxSourceRoleCount = 3

// Graph is the map so far.
type Graph struct {
	Table *pairs.Table
	// Usable holds the peers that may become members.
	Usable pairs.Set
	// Refuted holds, by peer, the partners with which it has passed a probe and then failed one.
	Refuted map[measurement.PeerIndex][]measurement.PeerIndex
}

// planner chooses the members of one canary after another.
type planner struct {
	Graph
	roles  measurement.CanaryRoles
	random *rand.Rand
	// current is the canary being planned, and burst has the earlier ones that can share a burst with it.
	current, burst measurement.CanaryMask
	// free holds the usable peers that are neither members of current nor adjacent to one.
	free pairs.Set
}

// ChooseRoles returns a maximal independent set of the candidate links for each canary.
//
// A hidden relay appears as links from the peer that it copies to its other neighbors, and leaks if
// those include a source and a sink. The sets therefore take whole neighborhoods, in turn.
func ChooseRoles(graph Graph, random *rand.Rand) *measurement.CanaryRoles {
	peerCount := graph.Table.GetPeerCount()
	p := planner{Graph: graph, random: random, roles: measurement.CanaryRoles{
		Sources: make([]measurement.CanaryMask, peerCount), Sinks: make([]measurement.CanaryMask, peerCount),
	}}
	centers, priorities := slices.Collect(graph.Usable.All()), make([]float64, peerCount)
	for index := range measurement.CanaryCount {
		p.current, p.free = 1<<index, slices.Clone(graph.Usable)
		p.burst = (p.current - 1) &^ (max(1, p.current>>(measurement.MaxCanaryBurst-1)) - 1)
		for _, center := range centers {
			priorities[center] = (1 + random.Float64()) * p.estimateUncoveredShare(graph.Table.GetNeighbors(center))
		}
		slices.SortFunc(centers, func(a, b measurement.PeerIndex) int { return cmp.Compare(priorities[b], priorities[a]) })
		// Refuted pairs point at hidden relays. Half of the canaries disregard them, in case they are many.
		for _, center := range centers {
			if partners := graph.Refuted[center]; len(partners) > 0 && index%2 == 0 {
				p.addGroup(append(slices.Sorted(slices.Values(partners)), center))
			}
		}
		for _, center := range centers {
			p.addGroup(graph.Table.GetNeighbors(center))
		}
		for _, center := range centers {
			p.addGroup([]measurement.PeerIndex{center})
		}
	}
	return &p.roles
}

func (p *planner) isCovered(a, b measurement.PeerIndex) bool {
	return p.roles.Sources[a]&p.roles.Sinks[b]|p.roles.Sinks[a]&p.roles.Sources[b] != 0
}

// sampleCount bounds the pairs that are examined for one neighborhood or one member.
const sampleCount = 16

// estimateUncoveredShare returns the share of the pairs of group that are source and sink in no canary.
func (p *planner) estimateUncoveredShare(group []measurement.PeerIndex) (share float64) {
	for index := 0; index < sampleCount && len(group) > 1; index++ {
		first := p.random.IntN(len(group))
		if !p.isCovered(group[first], group[(first+1+p.random.IntN(len(group)-1))%len(group)]) {
			share += 1.0 / sampleCount
		}
	}
	return share
}

// addGroup makes the free peers of group members, each in the role that covers more new pairs within group.
func (p *planner) addGroup(group []measurement.PeerIndex) {
	offset := p.random.IntN(max(1, len(group)))
	for index := range group {
		peer := group[(offset+index)%len(group)]
		if !p.free.Contains(peer) {
			continue
		}
		sinkGain := p.random.Float64() - 0.5
		for distance := 1; distance < min(len(group), 2*sampleCount); distance++ {
			if other := group[(offset+index+len(group)-distance)%len(group)]; !p.isCovered(peer, other) {
				sinkGain += float64((p.roles.Sources[other] & p.current).Count() - (p.roles.Sinks[other] & p.current).Count())
			}
		}
		p.addMember(peer, sinkGain > 0)
	}
}

func (p *planner) addMember(peer measurement.PeerIndex, prefersSink bool) {
	canBeSource := (p.roles.Sources[peer] & p.burst).Count() < maxSourceRoleCount
	switch {
	case p.roles.Sinks[peer]&p.burst == 0 && (prefersSink || !canBeSource):
		p.roles.Sinks[peer] |= p.current
	case canBeSource:
		p.roles.Sources[peer] |= p.current
	default:
		return
	}
	p.free.Remove(peer)
	for _, neighbor := range p.Table.GetNeighbors(peer) {
		p.free.Remove(neighbor)
	}
}
