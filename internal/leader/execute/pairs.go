package execute

import (
	"cmp"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

// GetSupply describes the channel pairs to the next batch. It is zero in a sweep without them.
func (e *Executor) GetSupply(now time.Time) measurement.PairSupply {
	return e.pairs.Describe(e.predictRelease(now))
}

// fitPairShape limits the shape of a batch on a pair to what its filled channel can repeat, and reports whether the batch may be planned.
// That batch has all sequences of the fill, however few layers its plan has. The sink roles leave
// room for as many of each batch in the backlog, because the repetition cannot avoid the peers that have those.
func (e *Executor) fitPairShape(request *PlanRequest, chainLength int, hasShape bool, startAt time.Time) bool {
	depth := max(1, e.guard.CountCopierDepth(len(request.bumps), startAt))
	roleCount := max(1, (e.rules.budget-1-request.blockerCount)/chainLength/(1+depth))
	if !hasShape && request.PairUse != nil && !request.PairUse.IsControl { // the guard holds the release until it fits
		request.Shape, request.SinkRoleLimits = measurement.Shape{LayerCount: request.layerCount, SinkRoleLimit: roleCount}, nil
		hasShape = true
	}
	request.SinkRoleCap = min(roleCount, cmp.Or(request.SinkRoleCap, roleCount))
	return hasShape
}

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
