package evidence

import (
	"cmp"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
)

// The tables of a result. Their columns are part of the archive format.
const (
	roleColumnCount     = 2
	horizonColumnCount  = 2
	hitColumnCount      = 5
	responseColumnCount = 3
)

// peerCursor converts between ascending peers and steps. A step is twice the difference from the previous peer, plus a flag.
type peerCursor struct{ previous measurement.PeerIndex }

func (c *peerCursor) encodeStep(peer measurement.PeerIndex, flag bool) (step uint32) {
	step, c.previous = uint32(peer-c.previous)<<1, peer
	if flag {
		step++
	}
	return step
}

func (c *peerCursor) decodeStep(step uint32) (peer measurement.PeerIndex, flag bool) {
	c.previous += measurement.PeerIndex(int32(step) >> 1)
	return c.previous, step&1 != 0
}

func packRoles(layer *measurement.Layer) packedTable {
	// A role is the peer, 1 for a sink, and the level, in 32, 8 and 8 bits.
	roles := make([]uint64, 0, len(layer.Sources)+len(layer.Sinks))
	addRoles := func(peers []measurement.PeerIndex, levels []uint8, sinkFlag uint64) {
		levels = append(slices.Clone(levels), make([]uint8, len(peers)-len(levels))...)
		for index, peer := range peers {
			roles = append(roles, uint64(peer)<<16|sinkFlag<<8|uint64(levels[index]))
		}
	}
	addRoles(layer.Sources, layer.SourceLevels, 0)
	addRoles(layer.Sinks, layer.SinkLevels, 1)
	slices.Sort(roles)
	var cursor peerCursor
	return packTable(len(roles), roleColumnCount, func(index int, row []uint32) {
		role := roles[index]
		row[0], row[1] = cursor.encodeStep(measurement.PeerIndex(role>>16), role>>8&1 != 0), uint32(uint8(role))
	})
}

func unpackRoles(table *packedTable, layer *measurement.Layer) error {
	var cursor peerCursor
	return table.unpack(roleColumnCount, func(row []uint32) error {
		peer, isSink := cursor.decodeStep(row[0])
		if isSink {
			layer.Sinks, layer.SinkLevels = append(layer.Sinks, peer), append(layer.SinkLevels, uint8(row[1]))
		} else {
			layer.Sources, layer.SourceLevels = append(layer.Sources, peer), append(layer.SourceLevels, uint8(row[1]))
		}
		return nil
	})
}

func packHorizon(record *measurement.HorizonRecord) packedTable {
	var cursor peerCursor
	return packTable(len(record.Peers), horizonColumnCount, func(index int, row []uint32) {
		row[0], row[1] = cursor.encodeStep(record.Peers[index], false), uint32(record.Held[index])
	})
}

func unpackHorizon(table *packedTable, record *measurement.HorizonRecord) error {
	var cursor peerCursor
	return table.unpack(horizonColumnCount, func(row []uint32) error {
		peer, _ := cursor.decodeStep(row[0])
		record.Peers, record.Held = append(record.Peers, peer), append(record.Held, measurement.LayerMask(row[1]))
		return nil
	})
}

// observedHit is a hit with the index of its observation.
type observedHit struct {
	measurement.Hit
	observerIndex uint32
}

// predictSource returns the source of previous if that is a hit at peer, and otherwise 0. Both probers of a peer mostly see the same marker.
func predictSource(previous *measurement.Hit, peer measurement.PeerIndex) measurement.PeerIndex {
	if previous.Peer == peer {
		return previous.Source
	}
	return 0
}

func packHits(observations []*measurement.Observation) packedTable {
	var hits []observedHit
	for index, observation := range observations {
		for _, hit := range observation.Hits {
			hits = append(hits, observedHit{hit, uint32(index)})
		}
	}
	slices.SortFunc(hits, func(a, b observedHit) int {
		if a.Layer != b.Layer {
			return int(a.Layer) - int(b.Layer)
		}
		return cmp.Or(int(a.Peer-b.Peer), int(a.Source-b.Source), int(a.observerIndex)-int(b.observerIndex), cmp.Compare(a.At, b.At))
	})
	var cursor peerCursor
	var previous measurement.Hit
	return packTable(len(hits), hitColumnCount, func(index int, row []uint32) {
		hit := hits[index]
		row[0], row[1] = uint32(hit.Layer), cursor.encodeStep(hit.Peer, !hit.BeforeCheck)
		row[2], row[3], row[4] = uint32(hit.Source^predictSource(&previous, hit.Peer)), hit.observerIndex, uint32(hit.At)
		previous = hit.Hit
	})
}

func unpackHits(table *packedTable, observations []*measurement.Observation) error {
	var cursor peerCursor
	var previous measurement.Hit
	return table.unpack(hitColumnCount, func(row []uint32) error {
		if int64(row[3]) >= int64(len(observations)) {
			return fmt.Errorf("a hit has observation index %d, but the result has %d observations", row[3], len(observations))
		}
		peer, isLate := cursor.decodeStep(row[1])
		previous = measurement.Hit{
			Peer: peer, Source: measurement.PeerIndex(row[2]) ^ predictSource(&previous, peer),
			Layer: uint8(row[0]), At: measurement.Microseconds(row[4]), BeforeCheck: !isLate,
		}
		observations[row[3]].Hits = append(observations[row[3]].Hits, previous)
		return nil
	})
}

// predictResponses returns the usual masks of each peer: it echoes the layers in which it is no sink, and holds those without a hit.
func predictResponses(result *measurement.Result) (predict func(measurement.PeerIndex) (echoed, held measurement.LayerMask)) {
	// The last entry stands for all indexes outside the batch, which verification rejects.
	exceptions := make([]struct{ sinkLayers, hitLayers measurement.LayerMask }, result.Batch.PeerCount+1)
	getIndex := func(peer measurement.PeerIndex) uint32 { return min(uint32(peer), uint32(result.Batch.PeerCount)) }
	for index, layer := range result.Batch.Layers {
		for _, sink := range layer.Sinks {
			exceptions[getIndex(sink)].sinkLayers |= 1 << index
		}
	}
	for _, observation := range result.Observations {
		for _, hit := range observation.Hits {
			exceptions[getIndex(hit.Peer)].hitLayers |= 1 << hit.Layer
		}
	}
	allLayers := measurement.LayerMask(uint64(1)<<len(result.Batch.Layers) - 1)
	return func(peer measurement.PeerIndex) (echoed, held measurement.LayerMask) {
		return allLayers &^ exceptions[getIndex(peer)].sinkLayers, allLayers &^ exceptions[getIndex(peer)].hitLayers
	}
}

func packResponses(result *measurement.Result) packedTable {
	var cursor peerCursor
	responses, predict := result.Summary.Responses, predictResponses(result)
	return packTable(len(responses), responseColumnCount, func(index int, row []uint32) {
		response := responses[index]
		echoed, held := predict(response.Peer)
		row[0], row[1], row[2] = cursor.encodeStep(response.Peer, !response.HasRelayed), uint32(response.Echoed^echoed), uint32(response.Held^held)
	})
}

// unpackResponses requires the roles and the hits of result.
func unpackResponses(table *packedTable, result *measurement.Result) error {
	var cursor peerCursor
	predict := predictResponses(result)
	return table.unpack(responseColumnCount, func(row []uint32) error {
		peer, isSilent := cursor.decodeStep(row[0])
		echoed, held := predict(peer)
		result.Summary.Responses = append(result.Summary.Responses, measurement.Response{
			Peer: peer, Echoed: echoed ^ measurement.LayerMask(row[1]), Held: held ^ measurement.LayerMask(row[2]), HasRelayed: !isSilent,
		})
		return nil
	})
}
