package execute

import (
	"maps"
	"math"
	"slices"

	"gossipmap/gossip"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
)

// roleTable holds a plan by peer. The budget rests on it, and not on the planner's
// compliance with its constraints.
type roleTable struct {
	layerCount int
	// ranks has layerCount elements for each peer.
	ranks      []uint32
	sinkCounts []uint8
	// copiedCount bounds the replacements at a peer that copies the decoys of a neighbor.
	copiedCount int
}

func newRoleTable(layers []measurement.Layer, paddingCount int, bumps []int, lowestBump int) roleTable {
	layers = slices.Concat(layers, make([]measurement.Layer, paddingCount))
	t := roleTable{
		layerCount: len(layers), sinkCounts: make([]uint8, len(bumps)),
		ranks: slices.Repeat([]uint32{measurement.BlockerRank}, len(layers)*len(bumps)),
	}
	chainLength := 1
	for index, layer := range layers {
		levels, sinkBumps := layer.GetLevels(len(bumps)), map[int]bool{}
		for _, source := range layer.Sources {
			t.ranks[int(source)*len(layers)+index] = measurement.RoleSource.Rank(gossip.Rules{}, levels[source])
		}
		for _, sink := range listDecoyHolders(&layer) {
			t.ranks[int(sink)*len(layers)+index] = measurement.RoleSink.Rank(gossip.Rules{ReplaceBumpPercent: max(1, bumps[sink])}, levels[sink])
			t.sinkCounts[sink]++
			t.copiedCount, sinkBumps[bumps[sink]] = max(t.copiedCount, int(t.sinkCounts[sink])), true
		}
		chainLength = max(chainLength, countChain(slices.Sorted(maps.Keys(sinkBumps)), lowestBump))
	}
	t.copiedCount = min(t.copiedCount*chainLength, math.MaxUint8)
	return t
}

// listRanks returns control.Watch.Ranks. A peer that joined after the plan is a blocker.
func (t *roleTable) listRanks(peers []measurement.PeerIndex) []uint32 {
	ranks := slices.Repeat([]uint32{measurement.BlockerRank}, t.layerCount*len(peers))
	for index, peer := range peers {
		if int(peer) < len(t.sinkCounts) {
			copy(ranks[index*t.layerCount:], t.ranks[int(peer)*t.layerCount:][:t.layerCount])
		}
	}
	return ranks
}

// buildLoad returns the load among peerCount peers, for the given pacing.Demand.Copiers.
func (t *roleTable) buildLoad(peerCount int, copiers []int) budget.Load {
	counts := make([]uint8, peerCount+1)
	copy(counts, t.sinkCounts)
	for _, index := range copiers {
		counts[index] = uint8(t.copiedCount)
	}
	load := budget.Load{LayerCount: t.layerCount, Replacements: counts[:peerCount], UnlistedReplacements: int(counts[peerCount])}
	if len(copiers) > 0 {
		load.CopiedCount = 1 + t.layerCount + t.copiedCount
	}
	return load
}

// measureLoad returns what the release of b will cause, given the peers that are staged now.
func (b *batch) measureLoad(peerCount int) budget.Load {
	var copiers []int
	for peer := range measurement.PeerIndex(peerCount + 1) {
		if (!b.hasPeer(peer) || !b.peers[peer].isStaged) && b.Batch.Members.Contains(peer) {
			copiers = append(copiers, int(peer))
		}
	}
	load := b.roles.buildLoad(peerCount, copiers)
	if b.Batch.Members != nil {
		if load.Copiers = copiers; b.expectedLoad.UnlistedReplacements > 0 { // the plan has allowed for hidden peers that keep channels
			load.UnlistedReplacements, load.Copiers = b.roles.copiedCount, slices.Concat(copiers, []int{peerCount})
		}
	}
	load.ExtraReleaseCount = max(0, len(b.Keys)-1)
	if load.CopiedCount > 0 {
		load.CopiedCount += load.ExtraReleaseCount
	}
	return load
}
