package infer

import (
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
	"gossipmap/internal/sweep/pairs"
)

// batch is what proofs need of an applied result.
type batch struct {
	id                    measurement.BatchID
	number                int
	releasedAt, checkedAt time.Time
	observers             []observer
	layers                []*layer
	// histories holds the pairs with a trial in the batch.
	histories []*History
	// firstLayerNumber is the position of its first layer in State.layers.
	firstLayerNumber int
	// members is nil for an open batch.
	members *measurement.Membership
	// pairUse is zero unless the batch is on a channel of a pair.
	pairUse          measurement.PairUse
	hasVariedOrigins bool
}

func (b *batch) isExclusive() bool { return b.members != nil }

type observer struct {
	observationID measurement.ObservationID
	prober        string
}

// layer is what proofs need of one layer of an applied result.
type layer struct {
	batch    *batch
	index    int
	verdicts verdicts
	// carriers is nil if every peer is accounted for.
	carriers *carrierSet
}

// marker is the outcome of one probe.
type marker struct {
	layer  *layer
	source measurement.PeerIndex
	// holders are the peers other than source that echoed the marker, earliest first.
	holders []measurement.PeerIndex
	// hasNonSinkHolder is true if a peer that was not staged took the marker.
	hasNonSinkHolder bool
}

// holding is the marker that one peer echoed in a layer.
type holding struct {
	marker *marker
	// relayedAt is the earliest estimate of when the peer relayed the marker.
	relayedAt measurement.Microseconds
	sightings sightings
	// isTarget is true if the plan named this probe.
	isTarget bool
}

// layerOutcome is the working data with which one layer is applied.
type layerOutcome struct {
	layer                       *layer
	sources, sinks, unaccounted pairs.Set
	markers                     []*marker
	// holdingIndexes maps a peer to its element of holdings, or to the empty element 0.
	holdingIndexes []int32
	holdings       []holding
}

func (o *layerOutcome) getHolding(peer measurement.PeerIndex) *holding {
	return &o.holdings[o.holdingIndexes[peer]]
}

// newLayerOutcome groups the hits of a layer by marker.
func newLayerOutcome(applied *layer, roles *measurement.Layer, peerCount int, hits []hit) *layerOutcome {
	outcome := &layerOutcome{
		layer:          applied,
		sources:        pairs.NewSet(peerCount, roles.Sources...),
		sinks:          pairs.NewSet(peerCount, roles.Sinks...),
		unaccounted:    pairs.NewSet(peerCount),
		holdingIndexes: make([]int32, peerCount),
		holdings:       make([]holding, 1, 1+len(roles.Sinks)),
	}
	markers := make(map[measurement.PeerIndex]*marker, min(len(roles.Sources), len(roles.Sinks)))
	for _, echo := range hits {
		if !outcome.sources.Contains(echo.source) {
			continue
		}
		held := markers[echo.source]
		if held == nil {
			held = &marker{layer: applied, source: echo.source}
			markers[echo.source] = held
			outcome.markers = append(outcome.markers, held)
		}
		outcome.addHit(held, echo)
	}
	for _, target := range roles.Targets {
		if held := markers[target.Source]; held != nil && outcome.sinks.Contains(target.Sink) {
			if holding := outcome.getHolding(target.Sink); holding.marker == held {
				holding.isTarget = true
			}
		}
	}
	return outcome
}

func (o *layerOutcome) addHit(held *marker, echo hit) {
	if o.holdingIndexes[echo.peer] == 0 {
		o.holdingIndexes[echo.peer] = int32(len(o.holdings))
		o.holdings = append(o.holdings, holding{marker: held, relayedAt: echo.relayedAt})
		held.holders = append(held.holders, echo.peer)
		held.hasNonSinkHolder = held.hasNonSinkHolder || !o.sinks.Contains(echo.peer)
	}
	holding := o.getHolding(echo.peer)
	if holding.marker != held {
		// Markers do not replace each other, so the peer lost its state in between.
		o.unaccounted.Add(echo.peer)
		return
	}
	holding.relayedAt = min(holding.relayedAt, echo.relayedAt)
	if seen := &holding.sightings; echo.beforeCheck && int(seen.count) < len(seen.first) {
		seen.first[seen.count] = echo.sighting
		seen.count++
	}
}

// findUnaccounted adds each peer of present that showed neither a
// marker nor its own final version. A sink's echo of its decoy is not final.
func (o *layerOutcome) findUnaccounted(present pairs.Set, responses []carrier.Response) {
	for peer := range present.All() {
		shown := responses[peer].Held
		if !o.sinks.Contains(peer) {
			shown |= responses[peer].Echoed
		}
		if !shown.Contains(o.layer.index) && o.holdingIndexes[peer] == 0 {
			o.unaccounted.Add(peer)
		}
	}
}

// findAbsences returns the sinks that kept their decoy and the sources that echoed
// their marker in time. A source must still hold it, or it may have left or evicted
// the marker before every neighbor had received it. Only a sink in replaceable counts.
func (o *layerOutcome) findAbsences(responses []carrier.Response, replaceable, unconfirmed pairs.Set) (sinks, sources pairs.Set) {
	sinks, sources = pairs.NewSet(len(responses)), pairs.NewSet(len(responses))
	for sink := range o.sinks.Common(replaceable) {
		if responses[sink].Held.Contains(o.layer.index) && o.holdingIndexes[sink] == 0 {
			sinks.Add(sink)
		}
	}
	for source := range o.sources.All() {
		if (responses[source].Echoed & responses[source].Held).Contains(o.layer.index) {
			sources.Add(source)
		}
	}
	sinks.Subtract(unconfirmed)
	sources.Subtract(unconfirmed)
	return sinks, sources
}
