package canary

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

func newRandomGraph(peerCount, linkCount int, random *rand.Rand) Graph {
	graph := Graph{Table: pairs.NewTable(peerCount), Usable: pairs.NewSet(peerCount).GetComplement(peerCount)}
	for range linkCount {
		graph.Table.SetState(measurement.PeerIndex(random.IntN(peerCount)), measurement.PeerIndex(random.IntN(peerCount)), pairs.Candidate)
	}
	return graph
}

func TestMembersAreIndependentAndFitABurst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	graph := newRandomGraph(300, 1200, random)
	graph.Usable.Remove(7)
	roles := ChooseRoles(graph, random)
	require.Zero(t, roles.Sources[7]|roles.Sinks[7])
	for peer := range measurement.PeerIndex(300) {
		require.Zero(t, roles.Sources[peer]&roles.Sinks[peer])
		for _, neighbor := range graph.Table.GetNeighbors(peer) {
			require.Zero(t, (roles.Sources[peer]|roles.Sinks[peer])&(roles.Sources[neighbor]|roles.Sinks[neighbor]))
		}
		for burst := measurement.CanaryMask(1<<measurement.MaxCanaryBurst - 1); burst != 0; burst <<= 1 {
			require.LessOrEqual(t, (roles.Sinks[peer] & burst).Count(), 1)
			require.LessOrEqual(t, (roles.Sources[peer] & burst).Count(), maxSourceRoleCount)
		}
	}
}

// measureDetectionShare adds a relay that always copies peer 0, and is also adjacent to the next peers.
func measureDetectionShare(relayDegree int) (share float64) {
	const trialCount = 50
	for seed := range uint64(trialCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		graph, others := newRandomGraph(600, 2400, random), []measurement.PeerIndex{1, 2, 3, 4, 5, 6, 7}[:relayDegree-1]
		for _, other := range others {
			graph.Table.SetState(0, other, pairs.Candidate)
		}
		p := planner{roles: *ChooseRoles(graph, random)}
		if slices.ContainsFunc(others, func(a measurement.PeerIndex) bool {
			return slices.ContainsFunc(others, func(b measurement.PeerIndex) bool { return p.isCovered(a, b) })
		}) {
			share += 1.0 / trialCount
		}
	}
	return share
}

func TestRelayThatCopiesOnePeerMostlyHasASourceAndASink(t *testing.T) {
	assert.Greater(t, measureDetectionShare(5), 0.85)
}

func BenchmarkChooseRoles(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	graph := newRandomGraph(15000, 130000, random)
	for b.Loop() {
		ChooseRoles(graph, random)
	}
}
