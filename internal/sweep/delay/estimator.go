// Package delay estimates one-way link delays, with error bounds, from the
// times at which probers received echoes.
//
// A reading is the arrival time of an echo on one connection:
//
//	reading = relay time + leg (peer to prober) + clock offset + noise
//
// A sample is the sink's reading minus the source's reading in one proof. The
// estimator fits all legs and clock offsets at once (fit.go), subtracts them
// from the samples, and derives bounds from the disagreement between samples of
// the same link (bounds.go). docs/delay.md describes the method.
//
// All float64 times are milliseconds. Equal input gives equal output.
package delay

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// Transit is a proof: in one layer, Source's marker crossed exactly the link to Sink.
type Transit struct {
	Batch        measurement.BatchID
	Layer        int
	Source, Sink measurement.PeerIndex
}

// Estimator accumulates the timing data of one sweep. It is not safe for concurrent use.
type Estimator struct {
	settings  measurement.Settings
	registry  registry
	addresses []string
	batches   map[measurement.BatchID]*batchReadings
	// roundTripChanges has one element for each batch that repeated a round trip.
	roundTripChanges []changeSummary
}

// batchReadings holds the readings of one batch that a Transit can refer to.
type batchReadings struct {
	// ordinal is the number of batches that were added earlier.
	ordinal int32
	// epochs holds Observation.Epoch, relative to clock.origin, by clock index.
	epochs []float64
	// readings is sorted by key.
	readings    []storedReading
	unconfirmed []measurement.PeerIndex
}

type storedReading struct {
	key        readingKey
	connection int32
	at         measurement.Microseconds
}

// readingKey packs the echoing peer (28 bits), the source (28 bits) and the layer (8 bits).
type readingKey uint64

func newHitKey(sink, source measurement.PeerIndex, layer int) readingKey {
	return readingKey(sink)<<36 | readingKey(source)<<8 | readingKey(layer)
}

// newEchoKey returns the key of a source's own echo, which is one frame for all layers.
func newEchoKey(source measurement.PeerIndex) readingKey {
	return newHitKey(source, source, measurement.MaxLayerCount)
}

// NewEstimator returns an estimator without data.
func NewEstimator(settings measurement.Settings) *Estimator {
	return &Estimator{
		settings: settings,
		registry: registry{clockIndexes: map[clockKey]int32{}},
		batches:  map[measurement.BatchID]*batchReadings{},
	}
}

// AddResult records the round trips, the hits and the sources' echoes of a
// batch. Results must be added in release order.
func (e *Estimator) AddResult(result *measurement.Result) {
	batch := &batchReadings{ordinal: int32(len(e.batches)), unconfirmed: slices.Clone(result.Batch.Unconfirmed)}
	if _, exists := e.batches[result.Batch.ID]; exists {
		return
	}
	isSource := findHitSources(result)
	recordCount, hitCount := 0, 0
	for _, observation := range result.Observations {
		recordCount, hitCount = recordCount+len(observation.Peers), hitCount+len(observation.Hits)
	}
	changes := make([]float64, 0, recordCount)
	batch.readings = make([]storedReading, 0, recordCount+hitCount)
	for _, observation := range result.Observations {
		changes = e.addObservation(batch, observation, isSource, changes)
	}
	if len(changes) > 0 {
		e.roundTripChanges = append(e.roundTripChanges, changeSummary{computeQuantile(changes, 0.5), len(changes)})
	}
	slices.SortFunc(batch.readings, func(a, b storedReading) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.connection, b.connection))
	})
	batch.readings = slices.Clone(batch.readings) // releases the spare capacity
	e.batches[result.Batch.ID] = batch
}

// findHitSources reports, for each staged peer, whether another peer echoed its marker.
func findHitSources(result *measurement.Result) []bool {
	isSource := make([]bool, result.Batch.PeerCount)
	for _, observation := range result.Observations {
		for _, hit := range observation.Hits {
			if isInRange(hit.Source, len(isSource)) {
				isSource[hit.Source] = true
			}
		}
	}
	return isSource
}

func isInRange(peer measurement.PeerIndex, peerCount int) bool {
	return peer >= 0 && int(peer) < peerCount
}

// addObservation adds the readings of staged peers to batch, and appends the
// absolute change of each connection's round trip to changes.
func (e *Estimator) addObservation(batch *batchReadings, observation *measurement.Observation, isSource []bool, changes []float64) []float64 {
	clockIndex, epoch := e.registry.registerEpoch(observation)
	batch.epochs = extendSlice(batch.epochs, int(clockIndex)+1)
	batch.epochs[clockIndex] = epoch
	for _, record := range observation.Peers {
		if !isInRange(record.Peer, len(isSource)) {
			continue
		}
		index := e.registry.registerConnection(clockIndex, record)
		if record.RoundTrip > 0 {
			if change, ok := e.registry.connections[index].addRoundTrip(toMilliseconds(record.RoundTrip.Duration())); ok {
				changes = append(changes, change)
			}
		}
		if record.EchoAt != 0 && isSource[record.Peer] {
			batch.readings = append(batch.readings, storedReading{newEchoKey(record.Peer), index, record.EchoAt})
		}
	}
	for _, hit := range observation.Hits {
		if index, ok := e.registry.findLatestConnection(clockIndex, hit.Peer); ok && isInRange(hit.Source, len(isSource)) {
			batch.readings = append(batch.readings, storedReading{newHitKey(hit.Peer, hit.Source, int(hit.Layer)), index, hit.At})
		}
	}
	return changes
}

// Estimate returns the delay of each link, given all of its proofs. A link whose
// proofs have no usable readings gets the bounds 0 and Settings.MaxLinkDelay.
func (e *Estimator) Estimate(links [][]Transit) []snapshot.Delay {
	samples := e.collectSamples(links)
	fit := fitOffsets(&e.registry, samples, getRelayModel(e.settings.RelayModel), e.estimateJitter())
	return computeDelays(fit, toMilliseconds(e.settings.MaxLinkDelay))
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// extendSlice appends zero values until values has at least the given length.
func extendSlice[T any](values []T, length int) []T {
	return append(values, make([]T, max(0, length-len(values)))...)
}

// AddPeers records the addresses of the peers that take the next indexes.
func (e *Estimator) AddPeers(entries []gossip.DirectoryEntry) {
	for _, entry := range entries {
		e.addresses = append(e.addresses, entry.Address)
	}
}
