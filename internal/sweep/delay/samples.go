package delay

import (
	"slices"
	"sort"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/platform/parallel"
)

// noConnection marks an unused element of echo.connections.
const noConnection = -1

// linksPerTask is the number of links that one core processes at a time.
const linksPerTask = 2048

// echo is one relay by a peer, as read on one or two connections. After
// offsetFit.alignEcho, element 0 is the reading with the least noise.
type echo struct {
	connections [2]int32
	// times are on the clock of the corresponding connection.
	times [2]float64
	// spread is the relay time of reading 1 minus that of reading 0 under the current fit.
	spread float64
}

func (e *echo) hasTwoReadings() bool { return e.connections[1] != noConnection }

// sample is the timing of one Transit.
type sample struct {
	source, sink echo
	// sourceTime is the time of the source's relay under the current fit, and transit
	// the time from that relay to the sink's.
	sourceTime, transit float64
	batchOrdinal        int32
	sourcePeer          int32
	// isUpperBound is set if the source may have been staged after its echo of the
	// release, in which case it relayed the marker later than that echo.
	isUpperBound bool
	// sharesSourceEcho is set if an earlier sample has the same source and batch.
	sharesSourceEcho bool
}

// sharesFrame reports whether two samples of a link timed the same frame. A source relays
// all layers of a batch in one frame, so their proofs have the same error.
func (s *sample) sharesFrame(other sample) bool {
	return s.batchOrdinal == other.batchOrdinal && s.sourcePeer == other.sourcePeer
}

// linkSamples holds the samples of one link.
type linkSamples struct {
	peers   [2]int32
	samples []sample
}

// sampleSet is the input of the fit.
type sampleSet struct {
	links                 []linkSamples
	peerCount, batchCount int
}

func (s sampleSet) countSamples() int {
	count := 0
	for _, link := range s.links {
		count += len(link.samples)
	}
	return count
}

// collectSamples looks up the readings of each transit. It omits a transit that
// lacks a reading of either end, or that shares its frame with an earlier one.
func (e *Estimator) collectSamples(links [][]Transit) sampleSet {
	set := sampleSet{make([]linkSamples, len(links)), len(e.registry.peerConnections), len(e.batches)}
	parallel.ProcessRanges(len(links), linksPerTask, func(start, end int) {
		for index := start; index < end; index++ {
			set.links[index] = e.findLinkSamples(links[index])
		}
	})
	var usedEchoes bitset.BitSet
	for _, link := range set.links {
		for index := range link.samples {
			timing := &link.samples[index]
			echoIndex := uint(timing.batchOrdinal)*uint(set.peerCount) + uint(timing.sourcePeer)
			timing.sharesSourceEcho = usedEchoes.Test(echoIndex)
			usedEchoes.Set(echoIndex)
		}
	}
	return set
}

func (e *Estimator) findLinkSamples(transits []Transit) linkSamples {
	link := linkSamples{samples: make([]sample, 0, len(transits))}
	for _, transit := range transits {
		if found, ok := e.findSample(transit); ok && !slices.ContainsFunc(link.samples, found.sharesFrame) {
			link.samples = append(link.samples, found)
			link.peers = [2]int32{int32(transit.Source), int32(transit.Sink)}
		}
	}
	return link
}

func (e *Estimator) findSample(transit Transit) (sample, bool) {
	batch, exists := e.batches[transit.Batch]
	if !exists {
		return sample{}, false
	}
	source, hasSource := e.findEcho(batch, newEchoKey(transit.Source))
	sink, hasSink := e.findEcho(batch, newHitKey(transit.Sink, transit.Source, transit.Layer))
	_, isUnconfirmed := slices.BinarySearch(batch.unconfirmed, transit.Source)
	return sample{
		source: source, sink: sink, batchOrdinal: batch.ordinal, sourcePeer: int32(transit.Source), isUpperBound: isUnconfirmed,
	}, hasSource && hasSink
}

// findEcho returns the first two readings with the given key.
func (e *Estimator) findEcho(batch *batchReadings, key readingKey) (echo, bool) {
	start := sort.Search(len(batch.readings), func(index int) bool { return batch.readings[index].key >= key })
	found := echo{connections: [2]int32{noConnection, noConnection}}
	for index, reading := range batch.readings[start:min(start+2, len(batch.readings))] {
		if reading.key == key {
			epoch := batch.epochs[e.registry.connections[reading.connection].clock]
			found.connections[index] = reading.connection
			found.times[index] = epoch + toMilliseconds(reading.at.Duration())
		}
	}
	return found, found.connections[0] != noConnection
}
