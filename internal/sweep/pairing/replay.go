package pairing

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// BuildReplay returns the plan of a pair's control batch, in which only the members of usable keep
// their roles. The pair must await its replay.
//
// The same roles and origins give the same order of arrivals, so nearly every probe that has passed on
// the control channel passes again, and the two transits of a link can be compared without any offset.
func (l *Ledger) BuildReplay(id measurement.PairID, usable pairs.Set) measurement.Plan {
	plan := l.used[id].plan
	plan.Layers = slices.Clone(plan.Layers)
	for index := range plan.Layers {
		layer := &plan.Layers[index]
		layer.Sources, layer.SourceLevels = selectRoles(layer.Sources, layer.SourceLevels, usable)
		layer.Sinks, layer.SinkLevels = selectRoles(layer.Sinks, layer.SinkLevels, usable)
		layer.Targets = slices.DeleteFunc(slices.Clone(layer.Targets), func(target measurement.Probe) bool {
			return !usable.Contains(target.Source) || !usable.Contains(target.Sink)
		})
	}
	return plan
}

// selectRoles returns the members of usable among peers, with their levels. levels is parallel to peers, or nil.
func selectRoles(peers []measurement.PeerIndex, levels []uint8, usable pairs.Set) (keptPeers []measurement.PeerIndex, keptLevels []uint8) {
	for index, peer := range peers {
		if !usable.Contains(peer) {
			continue
		}
		keptPeers = append(keptPeers, peer)
		if levels != nil {
			keptLevels = append(keptLevels, levels[index])
		}
	}
	return keptPeers, keptLevels
}
