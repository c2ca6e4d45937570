// Package delay estimates one-way link delays, with error bounds, from the
// times at which probers received echoes.
//
// A reading is the arrival time of an echo on one connection:
//
//	reading = relay time + leg (peer to prober) + clock offset + noise
//
// A sample is the sink's reading minus the source's reading in one proof. The
// estimator fits all legs and clock offsets at once (fit.go), subtracts them from the
// samples, and derives bounds from the disagreement between samples of the same link
// (bounds.go). docs/delay.md describes the method.
//
// All floating-point times are milliseconds. Equal input gives equal output.
package delay

import (
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// Transit is a proof: in one layer, Source's marker crossed exactly the link to Sink.
type Transit struct {
	Batch        measurement.BatchID
	Layer        int
	Source, Sink measurement.PeerIndex
}

// Estimator accumulates the timing data of one sweep. The Add methods must not run
// concurrently with any other.
type Estimator struct {
	settings measurement.Settings
	registry registry
	// batches is in release order, and batchIndexes holds indexes into it.
	batches      []*batchReadings
	batchIndexes map[measurement.BatchID]int32
	// plannedHits holds deferred probes under the lower of their ends.
	plannedHits [][]plannedHit
	// roundTripChanges has one element for each batch that repeated a round trip.
	roundTripChanges []changeSummary
	// maxJitter is the most jitter that the quiet moments of the sweep allow.
	maxJitter float64
	// instants is in ascending order.
	instants []time.Time
}

// NewEstimator returns an estimator without data.
func NewEstimator(settings measurement.Settings) *Estimator {
	return &Estimator{
		settings:     settings,
		maxJitter:    math.Inf(1),
		registry:     registry{clockIndexes: map[clockKey]int32{}},
		batchIndexes: map[measurement.BatchID]int32{},
	}
}

// AddResult records the round trips, the echoes and the hits of a batch. Results must
// be added in release order.
func (e *Estimator) AddResult(result *measurement.Result) {
	if _, exists := e.batchIndexes[result.Batch.ID]; exists {
		return
	}
	builder := batchBuilder{registry: &e.registry, batch: &batchReadings{
		ordinaryLayerCount: result.Batch.CountOrdinaryLayers(), hasDeferredLayers: result.Batch.HasDeferredLayers(), isExclusive: result.Batch.Members != nil,
		releasedAt: result.Batch.ReleasedAt, unconfirmed: slices.Clone(result.Batch.Unconfirmed),
		releaseLag: computeReleaseLag(result.Observations),
		peerCount:  int32(result.Batch.PeerCount), echoes: make([]echo, result.Batch.PeerCount),
	}}
	builder.reserveCapacity(result.Observations)
	for _, observation := range result.Observations {
		builder.addObservation(observation)
	}
	if builder.appendHits(); result.Batch.HasDeferredLayers() {
		e.recordPlannedHits(result.Batch, builder.batch)
	}
	if changes := builder.roundTripChanges; len(changes) > 0 {
		e.roundTripChanges = append(e.roundTripChanges, summarizeChanges(changes))
	}
	e.batchIndexes[result.Batch.ID] = int32(len(e.batches))
	e.batches = append(e.batches, builder.batch)
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func isInRange(peer measurement.PeerIndex, peerCount int) bool {
	return peer >= 0 && int(peer) < peerCount
}

// extendSlice appends zero values until values has at least the given length.
func extendSlice[T any](values []T, length int) []T {
	return append(values, make([]T, max(0, length-len(values)))...)
}
