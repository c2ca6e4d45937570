package verify

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// response merges what all probers saw of one peer in one batch.
type response struct {
	// echoed and held refer to the peer's own versions, and hit to the markers of others.
	echoed, held, hit measurement.LayerMask
	hasResponded      bool
}

func mergeResponses(result *measurement.Result, peerCount int) []response {
	responses := make([]response, peerCount)
	for _, observation := range result.Observations {
		for _, record := range observation.Peers {
			merged := &responses[record.Peer]
			merged.echoed |= record.Echoed
			merged.held |= record.Held
			merged.hasResponded = merged.hasResponded || record.EchoAt != 0 || record.Echoed|record.Held != 0
		}
		for _, hit := range observation.Hits {
			responses[hit.Peer].hasResponded = true
		}
	}
	return responses
}

// layer is what the observations show of one layer.
type layer struct {
	index          int
	sources, sinks pairs.Set
	levels         []uint8
	// markerSources maps each peer that echoed a marker to the source of the first.
	markerSources map[measurement.PeerIndex]measurement.PeerIndex
	// holders maps a source to the peers that echoed its marker and no other.
	holders map[measurement.PeerIndex][]measurement.PeerIndex
	// unaccounted holds the peers that may have held any marker.
	unaccounted pairs.Set
	// Each of unreplacedSinks is absent with each of echoedSources at its level or above.
	unreplacedSinks, echoedSources pairs.Set
	// holdingSources still held their markers at the check.
	holdingSources pairs.Set
}

func (l *layer) showsAbsence(source, sink measurement.PeerIndex) bool {
	return l.unreplacedSinks.Contains(sink) && l.echoedSources.Contains(source) && l.levels[source] >= l.levels[sink]
}

// readLayers requires a valid result. required holds the peers that must be accounted for.
func readLayers(result *measurement.Result, responses []response, required pairs.Set) []*layer {
	layers := make([]*layer, len(result.Batch.Layers))
	for index := range layers {
		layers[index] = newLayer(index, &result.Batch.Layers[index], len(responses))
	}
	for _, observation := range result.Observations {
		for _, hit := range observation.Hits {
			if l := layers[hit.Layer]; l.sources.Contains(hit.Source) && hit.Peer != hit.Source {
				responses[hit.Peer].hit |= 1 << hit.Layer
				l.addHit(hit)
			}
		}
	}
	unconfirmed := pairs.NewSet(len(responses), result.Batch.Unconfirmed...)
	for _, l := range layers {
		for peer, merged := range responses {
			l.classifyPeer(measurement.PeerIndex(peer), merged, required)
		}
		l.unreplacedSinks.Subtract(unconfirmed)
		l.echoedSources.Subtract(unconfirmed)
	}
	return layers
}

func newLayer(index int, roles *measurement.Layer, peerCount int) *layer {
	return &layer{
		index:           index,
		sources:         pairs.NewSet(peerCount, roles.Sources...),
		sinks:           pairs.NewSet(peerCount, roles.Sinks...),
		levels:          roles.GetLevels(peerCount),
		markerSources:   map[measurement.PeerIndex]measurement.PeerIndex{},
		holders:         map[measurement.PeerIndex][]measurement.PeerIndex{},
		unaccounted:     pairs.NewSet(peerCount),
		unreplacedSinks: pairs.NewSet(peerCount),
		holdingSources:  pairs.NewSet(peerCount),
		echoedSources:   pairs.NewSet(peerCount),
	}
}

func (l *layer) addHit(hit measurement.Hit) {
	if source, exists := l.markerSources[hit.Peer]; !exists {
		l.markerSources[hit.Peer] = hit.Source
	} else if source != hit.Source {
		l.unaccounted.Add(hit.Peer) // No marker replaces another, so the peer lost its state.
	}
}

func (l *layer) classifyPeer(peer measurement.PeerIndex, merged response, required pairs.Set) {
	isEchoed, isHeld := merged.echoed.Contains(l.index), merged.held.Contains(l.index)
	if isEchoed && l.sources.Contains(peer) {
		l.echoedSources.Add(peer)
	}
	if isHeld && l.sources.Contains(peer) {
		l.holdingSources.Add(peer)
	}
	switch isSink := l.sinks.Contains(peer); {
	case l.unaccounted.Contains(peer):
	case merged.hit.Contains(l.index):
		source := l.markerSources[peer]
		l.holders[source] = append(l.holders[source], peer)
	case isSink && isHeld:
		l.unreplacedSinks.Add(peer)
	case !isSink && (isHeld || isEchoed): // Nothing replaces a marker or a blocker.
	case required.Contains(peer):
		l.unaccounted.Add(peer)
	}
}
