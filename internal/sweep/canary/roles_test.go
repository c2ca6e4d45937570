package canary

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

func newRandomGraph(peerCount, linkCount int, random *rand.Rand) (*pairs.Table, pairs.Set) {
	table := pairs.NewTable(peerCount)
	for range linkCount {
		table.SetState(measurement.PeerIndex(random.IntN(peerCount)), measurement.PeerIndex(random.IntN(peerCount)), pairs.Candidate)
	}
	return table, pairs.NewSet(peerCount).GetComplement(peerCount)
}

func TestSinksHaveNoLinkWithAMember(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table, usable := newRandomGraph(300, 1200, random)
	usable.Remove(7)
	roles := ChooseRoles(table, usable, nil, measurement.CanaryCount, random)
	require.True(t, roles.HasLowDegrees)
	require.Zero(t, roles.Sources[7]|roles.Sinks[7])
	for peer, sinks := range roles.Sinks {
		require.Zero(t, sinks&roles.Sources[peer])
		for mask := sinks; mask != 0; mask >>= measurement.MaxCanaryBurst {
			require.LessOrEqual(t, (mask & (1<<measurement.MaxCanaryBurst - 1)).Count(), 1)
		}
		for _, neighbor := range table.GetNeighbors(measurement.PeerIndex(peer)) {
			require.Zero(t, sinks&(roles.Sources[neighbor]|roles.Sinks[neighbor]))
		}
	}
}

func TestRefutedPairsAreSourceAndSink(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table, usable := newRandomGraph(300, 6000, random)
	var refuted []measurement.Probe
	for peer := range measurement.PeerIndex(8) {
		table.SetState(peer, 100+peer, pairs.Absent)
		refuted = append(refuted, measurement.Probe{Source: peer, Sink: 100 + peer})
	}
	roles := ChooseRoles(table, usable, refuted, measurement.MaxCanaryBurst, random)
	for _, pair := range refuted {
		assert.NotZero(t, roles.Sources[pair.Source]&roles.Sinks[pair.Sink])
	}
}

// measureDetectionShare adds a relay that always copies peer 0, and is also adjacent to the next peers.
func measureDetectionShare(relayDegree measurement.PeerIndex) (share float64) {
	const trialCount = 100
	for seed := range uint64(trialCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		table, usable := newRandomGraph(300, 1200, random)
		for other := range relayDegree {
			table.SetState(0, other, pairs.Candidate)
		}
		roles := ChooseRoles(table, usable, nil, measurement.CanaryCount, random)
		var sources, sinks measurement.CanaryMask
		for other := range relayDegree {
			sources, sinks = sources|roles.Sources[other], sinks|roles.Sinks[other]
		}
		if sources&sinks != 0 {
			share += 1.0 / trialCount
		}
	}
	return share
}

func TestRelayThatCopiesOnePeerHasASourceAndASink(t *testing.T) {
	assert.Greater(t, measureDetectionShare(3), 0.93)
	assert.Greater(t, measureDetectionShare(4), 0.985)
}

func TestDenseNetworkNeedsOneGroup(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table, usable := newRandomGraph(3000, 26000, random)
	roles := ChooseRoles(table, usable, nil, measurement.CanaryCount, random)
	require.False(t, roles.HasLowDegrees)
	for _, sources := range roles.Sources {
		require.Zero(t, sources>>measurement.MaxCanaryBurst)
	}
}

func TestHubsDoNotHideLowDegrees(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table, usable := newRandomGraph(300, 0, random)
	for peer := range usable.All() {
		for hub := range measurement.PeerIndex(8) {
			table.SetState(hub, peer, pairs.Candidate)
		}
	}
	require.True(t, ChooseRoles(table, usable, nil, measurement.MaxCanaryBurst, random).HasLowDegrees)
}

func BenchmarkChooseRoles(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	table, usable := newRandomGraph(15000, 130000, random)
	for b.Loop() {
		ChooseRoles(table, usable, nil, measurement.CanaryCount, random)
	}
}
