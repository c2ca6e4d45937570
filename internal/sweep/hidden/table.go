package hidden

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// MaxBatchCount is the number of results that a Mapper accepts: over an hour of batches.
	MaxBatchCount = 2500
	// historyLength is the number of latest batches that are evidence. It bounds the work, and lets a link outlive the failures before it opened.
	historyLength = 500
	// maxLayerCount is the most layers that a batch has.
	maxLayerCount = 8
)

// probeIndex is an index into table.probes. 0 is no probe.
type probeIndex int32

// slot is the layer and the level of a role. Markers are injected in order of level.
type slot struct{ layer, level uint8 }

// canReplace reports whether a marker in s replaces a decoy in other.
func (s slot) canReplace(other slot) bool { return s.layer == other.layer && s.level >= other.level }

// cellKind is the part of a peer in a batch, as far as the result confirms it.
type cellKind uint8

const (
	kindBlocker cellKind = iota
	kindSource
	// kindSink is a sink that kept its decoy, or whose hit may have come over a known link.
	kindSink
	// kindHit is a sink whose marker came from an unmapped peer.
	kindHit
)

// cell is what one peer showed in one batch.
type cell struct {
	// hitAt is never if the peer echoed no marker.
	hitAt float32
	// probe is the marker that it echoed. For a source that is its own.
	probe probeIndex
	slot
	kind cellKind
	// burstTime is when the peer relayed the release, in ms after the origins, up to 255.
	burstTime uint8
}

// probe is the marker of one source in one batch.
type probe struct {
	batch     int32
	source    peerIndex
	relayedAt float32
	slot
	// hits holds the cells of kindHit, in order of time.
	hits []hit
}

// hit is a sink's echo of a probe, which at least one observation can prove.
type hit struct {
	sink peerIndex
	at   float32
	// sightings repeats its first element if only one prober saw the hit.
	sightings [2]sighting
}

// batchRecord holds what evidence cites of a batch.
type batchRecord struct {
	id                    measurement.BatchID
	releasedAt, checkedAt time.Time
	observations          []observationRecord
	firstProbe            probeIndex
}

type observationRecord struct {
	id        measurement.ObservationID
	prober    string
	epochTime time.Time
}

// table holds all results.
type table struct {
	batches []batchRecord
	// rows holds the cells of each peer, by batch.
	rows [][]cell
	// probes holds the markers, in release order.
	probes []probe
	// paths holds the paths of each peer. Each is in the lists of both ends.
	paths [][]path
	noise noiseModel
	// hitCount counts the cells of kindHit.
	hitCount int
}

func (t *table) getBatchCount() int { return len(t.batches) }

// getFirstBatch returns the index of the oldest batch that is still evidence.
func (t *table) getFirstBatch() int { return max(0, len(t.batches)-historyLength) }

// addBatch appends one cell to each row.
func (t *table) addBatch(result *measurement.Result, readings []reading, view View) {
	batch, batchIndex := result.Batch, len(t.batches)
	t.probes, t.rows, t.paths = extendSlice(t.probes, 1), extendSlice(t.rows, batch.PeerCount), extendSlice(t.paths, batch.PeerCount)
	record := batchRecord{id: batch.ID, releasedAt: batch.ReleasedAt, checkedAt: batch.CheckedAt, firstProbe: probeIndex(len(t.probes))}
	for _, observation := range result.Observations {
		record.observations = append(record.observations, observationRecord{observation.ID(), observation.Prober, observation.EpochTime})
	}
	t.batches = append(t.batches, record)
	for peer := range t.rows {
		t.rows[peer] = extendSlice(t.rows[peer], batchIndex+1)
	}
	builder := batchBuilder{table: t, view: view, roles: readRoles(batch, view), readings: readings, probes: make([]probeIndex, batch.PeerCount)}
	for peer := range peerIndex(batch.PeerCount) {
		t.rows[peer][batchIndex] = builder.buildCell(peer)
	}
	for _, added := range t.probes[record.firstProbe:] {
		slices.SortStableFunc(added.hits, func(a, b hit) int { return cmp.Compare(a.at, b.at) })
	}
	for _, layer := range batch.Layers {
		for _, link := range layer.Targets {
			if marker := builder.probes[link.Source]; marker != 0 && readings[link.Sink].isHitBy(link.Source) {
				t.noise.references = append(t.noise.references, reference{link, readings[link.Sink].hitAt - t.probes[marker].relayedAt})
			}
		}
	}
	t.noise.updateWindow(view)
}

type role struct {
	measurement.Role
	slot
	// isUnstaged is true for a listed peer that may have copied a burst, as a hidden peer does.
	isUnstaged bool
	isOrigin   bool
}

func readRoles(batch *measurement.Batch, view View) []role {
	roles := make([]role, batch.PeerCount)
	for index, layer := range batch.Layers {
		levels := layer.GetLevels(batch.PeerCount)
		for _, source := range layer.Sources {
			roles[source] = role{Role: measurement.RoleSource, slot: slot{uint8(index), levels[source]}}
		}
		for _, sink := range layer.Sinks {
			roles[sink] = role{Role: measurement.RoleSink, slot: slot{uint8(index), levels[sink]}}
		}
	}
	for _, peer := range batch.Origins {
		roles[peer].isOrigin = true
	}
	for _, peer := range batch.Unconfirmed {
		roles[peer] = role{isUnstaged: view.IsListed(peer)}
	}
	return roles
}

// batchBuilder converts the latest batch. Its slices are indexed by peer.
type batchBuilder struct {
	table    *table
	view     View
	roles    []role
	readings []reading
	probes   []probeIndex
}

// buildCell also adds the hit of a sink to its probe.
func (b *batchBuilder) buildCell(peer peerIndex) cell {
	r, own := &b.readings[peer], &b.roles[peer]
	built := cell{hitAt: r.hitAt, slot: own.slot}
	if !own.isOrigin || r.relayedAt == never {
		built.burstTime = uint8(min(max(0, b.estimateBurstTime(peer)), math.MaxUint8))
	}
	if r.hitAt != never {
		built.probe = b.getProbe(r.hitSource)
	}
	echoed := &b.table.probes[built.probe]
	if built.probe != 0 && echoed.source == peer {
		built.kind = kindSource
	}
	if own.Role != measurement.RoleSink || r.hitAt == never && r.relayedAt == never {
		return built
	}
	built.kind = kindSink
	if built.probe != 0 && r.sightingCount > 0 && r.hitLayer == own.layer && echoed.canReplace(own.slot) && !b.hasKnownPath(peer) {
		built.kind = kindHit
		echoed.hits = append(echoed.hits, hit{peer, r.hitAt, [2]sighting{r.sightings[0], r.sightings[r.sightingCount-1]}})
		b.table.hitCount++
	}
	return built
}

// estimateBurstTime returns when peer, which is no origin, relayed the release. The known links from origins limit the effect of lag.
func (b *batchBuilder) estimateBurstTime(peer peerIndex) float32 {
	at := b.readings[peer].relayedAt
	for _, neighbor := range b.view.GetNeighbors(peer) {
		if at != never && int(neighbor) < len(b.roles) && b.roles[neighbor].isOrigin {
			at = min(at, cmp.Or(b.view.EstimateDelay(measurement.Probe{Source: neighbor, Sink: peer}), never))
		}
	}
	return at
}

// hasKnownPath reports whether a known neighbor of sink can have held the marker that sink echoed, in its layer.
func (b *batchBuilder) hasKnownPath(sink peerIndex) bool {
	own := &b.readings[sink]
	return slices.ContainsFunc(b.view.GetNeighbors(sink), func(neighbor peerIndex) bool {
		if int(neighbor) >= len(b.roles) || neighbor == own.hitSource || b.roles[neighbor].isUnstaged {
			return true
		}
		return b.readings[neighbor].isHitBy(own.hitSource)
	})
}

// getProbe returns the probe of source, which it adds at the first call, or 0 if no prober timed its marker.
func (b *batchBuilder) getProbe(source peerIndex) probeIndex {
	t, r := b.table, &b.readings[source]
	if b.probes[source] == 0 && b.roles[source].Role == measurement.RoleSource && r.isHitBy(source) {
		added := probe{batch: int32(len(t.batches) - 1), source: source, relayedAt: r.hitAt, slot: b.roles[source].slot}
		b.probes[source], t.probes = probeIndex(len(t.probes)), append(t.probes, added)
	}
	return b.probes[source]
}
