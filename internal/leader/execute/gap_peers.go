package execute

import (
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

// A gap peer lacks the start of a control channel. It stages what its neighbors relay, so a query shows whether a marker has reached it.

// listStagedMarkers returns the targets of a batch on a control channel whose sinks are no members.
func (b *batch) listStagedMarkers() (markers []control.StagedMarker) {
	if use, isPair := b.Batch.GetPairUse(); !isPair || !use.IsControl {
		return nil
	}
	for layerIndex, layer := range b.Batch.Layers {
		for _, target := range layer.Targets {
			if !b.Batch.Members.Contains(target.Sink) {
				rank := b.roles.listRanks([]measurement.PeerIndex{target.Source})[layerIndex]
				markers = append(markers, control.StagedMarker{Probe: target, Layer: uint8(layerIndex), Rank: rank})
			}
		}
	}
	return markers
}

// selectGapSinks sets the peers among gapPeers that b stages.
func (b *batch) selectGapSinks(gapPeers []measurement.PeerIndex) {
	for _, peer := range gapPeers {
		b.gapSinks.SetTo(uint(peer), b.roles.sinkCounts[peer] > 0)
	}
}

// forgetGapSinks makes the release of b treat its gap sinks like the other peers that are no members.
func (b *batch) forgetGapSinks() {
	for peer := range b.gapSinks.EachSet() {
		b.peers[peer].isStaged, b.peers[peer].delivered = false, 0
	}
}
