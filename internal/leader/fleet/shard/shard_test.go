package shard

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// newFixture returns 600 peers and 6 probers in europe, and 200 and 2 in asia.
func newFixture() (*measurement.Roster, []Prober) {
	var change measurement.RosterChange
	var probers []Prober
	for index := range 800 {
		region := "europe"
		if index >= 600 {
			region = "asia"
		}
		change.Joined = append(change.Joined, gossip.DirectoryEntry{ID: strconv.Itoa(index), Region: region})
		if index%100 == 0 {
			probers = append(probers, Prober{Region: region, Capacity: 1})
		}
	}
	roster := &measurement.Roster{}
	roster.Apply(change)
	return roster, probers
}

func countLoads(t *testing.T, placements []Placement) []int {
	t.Helper()
	loads := make([]int, 8)
	for _, placement := range placements {
		require.NotEqual(t, placement[0], placement[1])
		loads[placement[0]]++
		loads[placement[1]]++
	}
	return loads
}

func TestAssignBalancesWithinRegions(t *testing.T) {
	roster, probers := newFixture()
	placements := Assign(roster, probers, nil)
	require.Equal(t, slices.Repeat([]int{200}, 8), countLoads(t, placements))
	for peer, placement := range placements {
		require.Equal(t, roster.Peers[peer].Region, probers[placement[0]].Region)
		require.Equal(t, roster.Peers[peer].Region, probers[placement[1]].Region)
	}
}

func TestAssignMovesOnlyTheFailedProbersSlots(t *testing.T) {
	roster, probers := newFixture()
	before := Assign(roster, probers, nil)
	probers[2].Capacity = 0
	after := Assign(roster, probers, before)
	require.Zero(t, countLoads(t, after)[2])
	for peer := range before {
		for _, prober := range before[peer] {
			if prober != 2 {
				require.Contains(t, after[peer], prober)
			}
		}
	}
}

func TestAssignMovesARegionAwayAndBack(t *testing.T) {
	roster, probers := newFixture()
	placements := Assign(roster, probers, nil)
	probers[6].Capacity, probers[7].Capacity = 0, 0
	placements = Assign(roster, probers, placements)
	require.Equal(t, []int{0, 0}, countLoads(t, placements)[6:])
	probers[6].Capacity, probers[7].Capacity = 1, 1
	require.Equal(t, []int{200, 200}, countLoads(t, Assign(roster, probers, placements))[6:])
}

func TestAssignShedsLoadInProportionToCapacity(t *testing.T) {
	roster, probers := newFixture()
	placements := Assign(roster, probers, nil)
	probers[0].Capacity = 0.1
	require.InDelta(t, 25, countLoads(t, Assign(roster, probers, placements))[0], 5)
}

func TestAssignSkipsPeersThatLeft(t *testing.T) {
	roster, probers := newFixture()
	placements := Assign(roster, probers, nil)
	roster.Apply(measurement.RosterChange{Left: []measurement.PeerIndex{3}})
	require.Equal(t, Placement{None, None}, Assign(roster, probers, placements)[3])
}
