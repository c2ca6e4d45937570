package verify

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// batch is what a result shows.
type batch struct {
	id                    measurement.BatchID
	number                int
	releasedAt, checkedAt time.Time
	// isExclusive is true if no hidden peer can have relayed the batch.
	isExclusive bool
	// If needsFill, that holds only for the hidden neighbors of filledPeers.
	needsFill   bool
	filledPeers pairs.Set
	// fillID is the batch that filled its channel, or 0.
	fillID measurement.BatchID
	// filledPair is nil unless the batch is on the filled channel of a pair.
	filledPair *channelPair
	// observations and probers are parallel to Result.Observations.
	observations []measurement.ObservationID
	probers      []string
	layers       []*layer
	// departed holds the peers that had left the directory before an open batch, and
	// requiredCount is the number of the other peers.
	departed      []peerIndex
	requiredCount int
	// hasAbsences is true once a horizon query has confirmed the absences of the layers.
	hasAbsences bool
}

// layer is what the observations show of one layer.
type layer struct {
	sinks pairs.Set
	// holders[i] echoed the marker of markers[i] and no other. They are sorted by marker, then by holder.
	markers, holders []peerIndex
	// echoes holds the hits that causally precede the check, sorted by sink.
	echoes []echo
	// stagedPasses holds the markers that sinks with a gap in the channel held, and so did not relay.
	stagedPasses []measurement.Probe
	// unaccounted holds the peers that may have held any marker.
	unaccounted []peerIndex
	// roles is indexed by peer. unsteadySources had lost their markers at the check.
	roles           []role
	unsteadySources []peerIndex
}

type echo struct {
	sink          peerIndex
	observerIndex int32
	// observedAfter is the low half of the microseconds since the release.
	observedAfter int32
}

// role is the part of a peer in the absences of a layer: level+1 for a source that echoed its
// marker, -(level+1) for a sink that kept its decoy, and 0 for any other peer.
type role int16

// isAbsentWith reports whether one is a sink whose decoy the other's marker would have replaced.
func (r role) isAbsentWith(other role) bool { return min(r, other) < 0 && r+other >= 0 }

func (l *layer) getRole(peer peerIndex) role {
	if int(peer) >= len(l.roles) {
		return 0
	}
	return l.roles[peer]
}

func (l *layer) getHolders(source peerIndex) []peerIndex {
	start, _ := slices.BinarySearch(l.markers, source)
	end, _ := slices.BinarySearch(l.markers, source+1)
	return l.holders[start:end]
}

// response merges what all probers saw of one peer in one batch.
type response struct {
	// echoed and held refer to the peer's own versions.
	echoed, held measurement.LayerMask
	hasRelayed   bool
}

func (r *response) add(other response) {
	r.echoed, r.held, r.hasRelayed = r.echoed|other.echoed, r.held|other.held, r.hasRelayed || other.hasRelayed
}

// indexResponses returns the responses of result's summary by peer.
func indexResponses(result *measurement.Result, peerCount int) []response {
	responses := make([]response, peerCount)
	if result.Summary != nil {
		for _, stated := range result.Summary.Responses {
			responses[stated.Peer].add(response{stated.Echoed, stated.Held, stated.HasRelayed})
		}
	}
	return responses
}

// layerReader holds what the layers of one result share.
type layerReader struct {
	*measurement.Result
	responses []response
	// required holds the peers that must be accounted for. Only a sink in replaceable, which
	// has shown a replacement in its calibration, and no peer in unconfirmed, shows an absence.
	required, replaceable, unconfirmed pairs.Set
}

// newBatch returns a batch whose layers are nil.
func newBatch(result *measurement.Result) *batch {
	record := result.Batch
	b := &batch{id: record.ID, releasedAt: record.ReleasedAt, checkedAt: record.CheckedAt, observations: record.Observations, layers: make([]*layer, len(record.Layers))}
	for _, observation := range result.Observations {
		b.probers = append(b.probers, observation.Prober)
	}
	return b
}

func (v *Verifier) readBatch(result *measurement.Result) *batch {
	record := result.Batch
	reader := layerReader{
		Result: result, responses: indexResponses(result, len(v.peers)), unconfirmed: pairs.NewSet(len(v.peers), record.Unconfirmed...),
		replaceable: selectPeers(len(v.peers), func(peer peerIndex) bool {
			return !v.settings.Calibrated || v.peers[peer].calibration.GetUsableBump() > 0
		}),
	}
	v.recordResponses(record, reader.responses)
	pair := v.channels.recordPairUse(record)
	members := v.findMembers(record, reader.responses)
	b := newBatch(result)
	b.number, b.isExclusive, b.hasAbsences = len(v.batches), members != nil, v.settings.AbsenceHorizon <= 0
	if b.filledPeers, b.needsFill = v.findFilledPeers(record); b.needsFill {
		b.fillID = v.channels.fills[record.Channel.Slot.Channel].id
	}
	if isOnFilledChannel(record) {
		b.filledPair = pair
	} else if pair != nil {
		pair.controlBatches = append(pair.controlBatches, b)
	}
	reader.required, b.departed = v.selectRequiredPeers(record, members)
	b.requiredCount = reader.required.Count()
	parallel.ProcessIndexes(len(b.layers), func(index int) { b.layers[index] = reader.readLayer(index) })
	if v.rules.tracksPasses {
		for _, l := range b.layers {
			v.recordPasses(l, b.number)
			for _, source := range l.unsteadySources { // it may not have sent its marker to every neighbor
				l.roles[source] = 0
			}
		}
	}
	return b
}

func (r *layerReader) readLayer(index int) *layer {
	planned, peerCount := &r.Batch.Layers[index], len(r.responses)
	l := &layer{sinks: pairs.NewSet(peerCount, planned.Sinks...), roles: make([]role, peerCount)}
	sources, levels := pairs.NewSet(peerCount, planned.Sources...), planned.GetLevels(peerCount)
	markers := r.readHits(l, index, sources)
	for peer := range peerIndex(peerCount) {
		isSink, isEchoed, isHeld := l.sinks.Contains(peer), r.responses[peer].echoed.Contains(index), r.responses[peer].held.Contains(index)
		if isEchoed && sources.Contains(peer) && !r.unconfirmed.Contains(peer) {
			if l.roles[peer] = role(levels[peer]) + 1; !isHeld {
				l.unsteadySources = append(l.unsteadySources, peer)
			}
		}
		switch {
		case markers[peer] == severalMarkers: // No marker replaces another, so the peer lost its state.
			l.unaccounted = append(l.unaccounted, peer)
		case markers[peer] != noMarker:
			l.holders = append(l.holders, peer)
		case isSink && isHeld:
			if r.replaceable.Contains(peer) && !r.unconfirmed.Contains(peer) {
				l.roles[peer] = -role(levels[peer]) - 1
			}
		case !isSink && (isHeld || isEchoed): // Nothing replaces a marker or a blocker.
		case r.required.Contains(peer):
			l.unaccounted = append(l.unaccounted, peer)
		}
	}
	r.readStagedHits(l, index, sources)
	l.sortHolders(markers)
	return l
}

// sortHolders orders l.holders and fills l.markers. markers is indexed by peer.
func (l *layer) sortHolders(markers []peerIndex) {
	slices.SortFunc(l.holders, func(a, b peerIndex) int { return int(cmp.Or(markers[a]-markers[b], a-b)) })
	l.holders, l.markers = slices.Clone(l.holders), make([]peerIndex, len(l.holders))
	for position, holder := range l.holders {
		l.markers[position] = markers[holder]
	}
}

// The values that readHits returns for a peer without exactly one marker.
const noMarker, severalMarkers peerIndex = -1, -2

// readHits fills l.echoes, and returns the source of the marker that each peer echoed.
func (r *layerReader) readHits(l *layer, index int, sources pairs.Set) []peerIndex {
	markers := slices.Repeat([]peerIndex{noMarker}, len(r.responses))
	checkedAfter := int64(snapshot.NewTime(r.Batch.CheckedAt) - snapshot.NewTime(r.Batch.ReleasedAt))
	for observerIndex, observation := range r.Observations {
		epoch := observation.EpochTime.Sub(r.Batch.ReleasedAt).Microseconds()
		for _, hit := range observation.Hits {
			if int(hit.Layer) != index || !sources.Contains(hit.Source) || hit.Peer == hit.Source {
				continue
			}
			if markers[hit.Peer] == noMarker {
				markers[hit.Peer] = hit.Source
			} else if markers[hit.Peer] != hit.Source {
				markers[hit.Peer] = severalMarkers
			}
			if hit.BeforeCheck {
				l.echoes = append(l.echoes, echo{hit.Peer, int32(observerIndex), int32(min(max(epoch+int64(hit.At), 0), checkedAfter))})
			}
		}
	}
	slices.SortFunc(l.echoes, func(a, b echo) int { return int(a.sink - b.sink) })
	l.echoes = slices.Clone(l.echoes)
	return markers
}

// readStagedHits fills l.stagedPasses. Their sinks show no absence.
func (r *layerReader) readStagedHits(l *layer, index int, sources pairs.Set) {
	for _, observation := range r.Observations {
		for _, hit := range observation.StagedHits {
			if int(hit.Layer) == index && sources.Contains(hit.Source) && l.sinks.Contains(hit.Peer) {
				l.stagedPasses, l.roles[hit.Peer] = append(l.stagedPasses, measurement.Probe{Source: hit.Source, Sink: hit.Peer}), 0
			}
		}
	}
}

func (v *Verifier) recordPasses(l *layer, batchNumber int) {
	for index, source := range l.markers {
		if sink := l.holders[index]; len(l.getHolders(source)) == 1 && l.sinks.Contains(sink) {
			v.peers[source].passes = append(v.peers[source].passes, pass{sink, int32(batchNumber)})
			v.peers[sink].passes = append(v.peers[sink].passes, pass{source, int32(batchNumber)})
		}
	}
}
