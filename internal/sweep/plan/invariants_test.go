package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// checkShape returns an error if layers break a rule that binds every planner.
func checkShape(request *Request, layers []measurement.Layer) error {
	if len(layers) > request.Shape.LayerCount {
		return fmt.Errorf("layer count %d exceeds %d", len(layers), request.Shape.LayerCount)
	}
	sinkRoleCounts := make([]int, request.Table.GetPeerCount())
	for _, layer := range layers {
		peers := slices.Concat(layer.Sources, layer.Sinks)
		switch set := pairs.NewSet(len(sinkRoleCounts), peers...); {
		case len(layer.Sources) == 0 || len(layer.Sinks) == 0:
			return errors.New("a layer has no source or no sink")
		case set.Count() != len(peers):
			return errors.New("a peer has two roles in one layer")
		case set.CountCommon(request.Blocked) > 0:
			return errors.New("a blocked peer has a role")
		}
		for _, sink := range layer.Sinks {
			if sinkRoleCounts[sink]++; sinkRoleCounts[sink] > getSinkRoleLimit(request, sink, len(layers)) {
				return fmt.Errorf("peer %d has %d sink roles", sink, sinkRoleCounts[sink])
			}
		}
	}
	return nil
}

func getSinkRoleLimit(request *Request, peer peerIndex, layerCount int) int {
	switch {
	case slices.Contains(request.NonSinks, peer), request.SinkRoleLimits != nil && int(peer) >= len(request.SinkRoleLimits):
		return 0
	case request.SinkRoleLimits == nil:
		return request.Shape.SinkRoleLimit
	default:
		return min(int(request.SinkRoleLimits[peer])+request.Shape.LayerCount-layerCount, cmp.Or(request.SinkRoleCap, layerCount))
	}
}

// checkTargets returns an error unless each target serves a different request, and the
// targets are exactly the known links that a marker can cross.
func checkTargets(request *Request, layers []measurement.Layer) error {
	unserved, known := make(map[measurement.Probe]Proof), listLinks(request.Table)
	for _, proof := range request.Proofs {
		unserved[normalizeProbe(proof.Probe)], known = proof, append(known, proof.Probe)
	}
	for _, layer := range layers {
		sinkCounts := make(map[peerIndex]int)
		for _, target := range layer.Targets {
			sinkCounts[target.Source]++
		}
		for _, target := range layer.Targets {
			switch proof, found := unserved[normalizeProbe(target)]; {
			case !found:
				return fmt.Errorf("target %v serves no open request", target)
			case proof.Strict && sinkCounts[target.Source] > 1:
				return fmt.Errorf("strict target %v shares its source", target)
			}
			delete(unserved, normalizeProbe(target))
		}
		if err := errors.Join(checkCrossings(request.Table.GetPeerCount(), &layer, known), checkStars(request.Table, layer.Targets)); err != nil {
			return err
		}
	}
	return nil
}

func checkCrossings(peerCount int, layer *measurement.Layer, known []measurement.Probe) error {
	sinks, sources, levels := pairs.NewSet(peerCount, layer.Sinks...), pairs.NewSet(peerCount, layer.Sources...), layer.GetLevels(peerCount)
	isTarget := make(map[measurement.Probe]bool)
	for _, target := range layer.Targets {
		isTarget[target] = true
	}
	for _, link := range known {
		if sinks.Contains(link.Source) && sinks.Contains(link.Sink) {
			return fmt.Errorf("both ends of %v are sinks", link)
		}
		for _, probe := range []measurement.Probe{link, {Source: link.Sink, Sink: link.Source}} {
			isCrossed := sources.Contains(probe.Source) && sinks.Contains(probe.Sink) && levels[probe.Source] >= levels[probe.Sink]
			if isCrossed != isTarget[probe] {
				return fmt.Errorf("link %v: crossed is %t, target is %t", probe, isCrossed, isTarget[probe])
			}
		}
	}
	return nil
}

func checkStars(table *pairs.Table, targets []measurement.Probe) error {
	stars := make(map[peerIndex][]peerIndex)
	for _, target := range targets {
		for _, other := range stars[target.Source] {
			if table.GetState(target.Sink, other) != pairs.Absent {
				return fmt.Errorf("sinks %d and %d of one star are not absent", target.Sink, other)
			}
		}
		stars[target.Source] = append(stars[target.Source], target.Sink)
	}
	return nil
}
