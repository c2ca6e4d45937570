package hidden

import (
	"math/bits"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// MaxBatchCount is the number of results that a Mapper accepts: over an hour of batches.
	MaxBatchCount = 2500
	// maxLayerCount is the most layers that a batch has.
	maxLayerCount = 8
)

// probeIndex is an index into table.probes. 0 is no probe.
type probeIndex int32

// layerMask is a set of layers.
type layerMask = uint8

// slot holds the layers and the level of a role. A sink has one layer, and so has the source of a deferred marker.
type slot struct {
	layers layerMask
	level  uint8
}

// canReplace reports whether a marker in s replaces a decoy in other.
func (s slot) canReplace(other slot) bool {
	return s.layers&other.layers != 0 && s.level >= other.level
}

func (s slot) getFirstLayer() int { return bits.TrailingZeros8(s.layers) }

// cellKind is the part of a peer in a batch, as far as the result confirms it.
type cellKind uint8

const (
	kindBlocker cellKind = iota
	// kindOrigin is a blocker that got the release from a prober.
	kindOrigin
	kindSource
	// kindSink is a sink that no known neighbor could reach, and whose outcome is known.
	kindSink
)

// cell is what one peer showed in one batch.
type cell struct {
	// hitAt is never if the peer echoed no marker.
	hitAt float32
	// probe is the marker that it echoed. For a source that is its own.
	probe probeIndex
	slot
	kind cellKind
	// explanationCount is the number of links of which the hit is a pass.
	explanationCount uint8
}

func (c *cell) isHit() bool { return c.kind == kindSink && c.probe != 0 }

// probe is the marker of one source in one batch.
type probe struct {
	batch     int32
	source    peerIndex
	relayedAt float32
	slot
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
	// sourceProbes holds the probes of each peer.
	sourceProbes [][]probeIndex
	noise        noiseModel
	// sinkCount and hitCount count cells.
	sinkCount, hitCount int
}

func (t *table) getBatchCount() int { return len(t.batches) }

// addBatch appends one cell to each row.
func (t *table) addBatch(result *measurement.Result, readings []reading, view View) {
	batch, batchIndex := result.Batch, len(t.batches)
	t.probes, t.rows, t.sourceProbes = extendSlice(t.probes, 1), extendSlice(t.rows, batch.PeerCount), extendSlice(t.sourceProbes, batch.PeerCount)
	record := batchRecord{id: batch.ID, releasedAt: batch.ReleasedAt, checkedAt: batch.CheckedAt, firstProbe: probeIndex(len(t.probes))}
	for _, observation := range result.Observations {
		record.observations = append(record.observations, observationRecord{observation.ID(), observation.Prober, observation.EpochTime})
	}
	t.batches = append(t.batches, record)
	for peer := range t.rows {
		t.rows[peer] = extendSlice(t.rows[peer], batchIndex+1)
	}
	builder := batchBuilder{table: t, view: view, isDeferred: batch.HasDeferredLayers(), roles: readRoles(batch, view), readings: readings, probes: make([]probeIndex, batch.PeerCount)}
	for peer := range peerIndex(batch.PeerCount) {
		t.rows[peer][batchIndex] = builder.buildCell(peer)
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
			roles[source] = role{Role: measurement.RoleSource, slot: slot{roles[source].layers | 1<<index, levels[source]}}
		}
		for _, sink := range layer.Sinks {
			roles[sink] = role{Role: measurement.RoleSink, slot: slot{1 << index, levels[sink]}}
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
	table      *table
	view       View
	roles      []role
	readings   []reading
	probes     []probeIndex
	isDeferred bool
}

// buildCell also adds the hit of a sink to its probe.
func (b *batchBuilder) buildCell(peer peerIndex) cell {
	r, own := &b.readings[peer], b.roles[peer]
	built, isSink := cell{hitAt: r.hitAt, slot: own.slot}, own.Role == measurement.RoleSink && !b.hasKnownPath(peer)
	if r.hitAt != never {
		built.probe = b.getProbe(r.hitSource)
	} else {
		built.probe = b.getProbe(peer)
	}
	switch marker := &b.table.probes[built.probe]; {
	case built.probe != 0 && marker.source == peer:
		built.kind = kindSource
	case isSink && r.hitAt == never && r.relayedAt != never:
		built.kind = kindSink
		b.table.sinkCount++
	case isSink && built.probe != 0 && r.sightingCount > 0 && 1<<r.hitLayer == own.layers && marker.canReplace(own.slot):
		built.kind = kindSink
		marker.hits = append(marker.hits, hit{peer, r.hitAt, [2]sighting{r.sightings[0], r.sightings[r.sightingCount-1]}})
		b.table.sinkCount, b.table.hitCount = b.table.sinkCount+1, b.table.hitCount+1
	case own.isOrigin:
		built.kind = kindOrigin
	}
	return built
}

// hasKnownPath reports whether a known neighbor can have sent a marker to sink.
func (b *batchBuilder) hasKnownPath(sink peerIndex) bool {
	own := b.roles[sink].slot
	for _, neighbor := range b.view.GetNeighbors(sink) {
		if int(neighbor) >= len(b.roles) {
			return true
		}
		other := &b.roles[neighbor]
		if other.isUnstaged || other.Role == measurement.RoleSink && other.layers == own.layers || other.Role == measurement.RoleSource && other.canReplace(own) {
			return true
		}
	}
	return false
}

// getProbe returns the probe of source, which it adds at the first call, or 0 if no prober timed its marker.
func (b *batchBuilder) getProbe(source peerIndex) probeIndex {
	t, r := b.table, &b.readings[source]
	if b.probes[source] != 0 || b.roles[source].Role != measurement.RoleSource {
		return b.probes[source]
	}
	marker := probe{batch: int32(len(t.batches) - 1), source: source, relayedAt: r.relayedAt, slot: b.roles[source].slot}
	if b.isDeferred {
		marker.relayedAt = r.hitAt
	}
	if marker.relayedAt != never && (!b.isDeferred || r.hitSource == source) {
		b.probes[source], t.probes = probeIndex(len(t.probes)), append(t.probes, marker)
		t.sourceProbes[source] = append(t.sourceProbes[source], b.probes[source])
	}
	return b.probes[source]
}
