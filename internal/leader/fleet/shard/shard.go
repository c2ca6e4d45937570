// Package shard distributes peers over probers by region and capacity.
package shard

import (
	"math"
	"slices"

	"gossipmap/internal/measurement"
)

// None marks an empty slot of a Placement.
const None = -1

const (
	// localitySlack is how far a prober's load may exceed its share of the whole
	// network before peers of its region go to another region.
	localitySlack = 1.6
	// balanceSlack is how far it may exceed its share of the region before peers move.
	balanceSlack = 1.15
)

// Prober is a candidate for peers.
type Prober struct {
	Region string
	// Capacity is the prober's relative share of the load. With 0 it gets no peer.
	Capacity float64
}

// Placement holds the indexes of a peer's owner and witness, or None.
type Placement [2]int

// Assign returns a placement for each peer of roster. It keeps as much of
// previous as the probers' capacities allow, because a move costs a connection.
func Assign(roster *measurement.Roster, probers []Prober, previous []Placement) []Placement {
	a := newAssigner(roster, probers)
	previous = append(slices.Clip(previous), slices.Repeat([]Placement{{None, None}}, len(roster.Peers)-len(previous))...)
	isLocal := func(peer, prober int) bool { return probers[prober].Region == roster.Peers[peer].Region }
	hasCapacity := func(_, prober int) bool { return a.loads[prober] < a.networkQuotas[prober] }
	all, byRegion := make([]int, len(probers)), map[string][]int{}
	for index, prober := range probers {
		all[index], byRegion[prober.Region] = index, append(byRegion[prober.Region], index)
	}
	listPrevious := func(peer int) []int { return previous[peer][:] }

	a.fillSlots(listPrevious, func(peer, prober int) bool {
		return isLocal(peer, prober) && hasCapacity(peer, prober) && a.loads[prober] < a.regionQuotas[prober]
	})
	a.fillSlots(func(peer int) []int { return byRegion[roster.Peers[peer].Region] }, hasCapacity)
	a.fillSlots(listPrevious, hasCapacity)
	a.fillSlots(func(int) []int { return all }, func(int, int) bool { return true })

	// Slot 0 is at least as near as slot 1. Between equally near probers the owner stays,
	// because it holds the peer's credits. Otherwise the one with the lower relative number
	// of owned peers becomes the owner.
	ownedCounts := make([]float64, len(probers))
	for peer, placement := range a.placements {
		owner, witness := placement[0], placement[1]
		if witness != None && (isLocal(peer, witness) || !isLocal(peer, owner)) && owner != previous[peer][0] &&
			(witness == previous[peer][0] || (ownedCounts[witness]+1)/probers[witness].Capacity < (ownedCounts[owner]+1)/probers[owner].Capacity) {
			owner, witness = witness, owner
		}
		if owner != None {
			ownedCounts[owner]++
		}
		a.placements[peer] = Placement{owner, witness}
	}
	return a.placements
}

type assigner struct {
	roster                      *measurement.Roster
	probers                     []Prober
	placements                  []Placement
	loads                       []float64
	networkQuotas, regionQuotas []float64
}

func newAssigner(roster *measurement.Roster, probers []Prober) *assigner {
	a := &assigner{roster: roster, probers: probers, loads: make([]float64, len(probers))}
	slotCount, regionSlotCounts := 0.0, map[string]float64{}
	for index, peer := range roster.Peers {
		a.placements = append(a.placements, Placement{None, None})
		if roster.Listed[index] {
			slotCount += 2
			regionSlotCounts[peer.Region] += 2
		}
	}
	capacity, regionCapacities := 0.0, map[string]float64{}
	for _, prober := range probers {
		capacity += prober.Capacity
		regionCapacities[prober.Region] += prober.Capacity
	}
	for _, prober := range probers {
		regionShare := regionSlotCounts[prober.Region] * prober.Capacity / regionCapacities[prober.Region]
		a.regionQuotas = append(a.regionQuotas, math.Ceil(balanceSlack*regionShare))
		a.networkQuotas = append(a.networkQuotas, math.Ceil(localitySlack*slotCount*prober.Capacity/capacity))
	}
	return a
}

// fillSlots gives each empty slot the least loaded candidate that isEligible accepts.
func (a *assigner) fillSlots(listCandidates func(peer int) []int, isEligible func(peer, prober int) bool) {
	for slot := range 2 {
		for peer := range a.placements {
			placement := &a.placements[peer]
			if !a.roster.Listed[peer] || placement[slot] != None {
				continue
			}
			lowestLoad := math.Inf(1)
			for _, index := range listCandidates(peer) {
				if index == None || a.probers[index].Capacity == 0 || index == placement[1-slot] || !isEligible(peer, index) {
					continue
				}
				if load := (a.loads[index] + 1) / a.probers[index].Capacity; load < lowestLoad {
					placement[slot], lowestLoad = index, load
				}
			}
			if placement[slot] != None {
				a.loads[placement[slot]]++
			}
		}
	}
}
