package delay

import (
	"cmp"
	"slices"

	"gossipmap/internal/platform/parallel"
)

// linksPerTask is the number of links that one core processes at a time.
const linksPerTask = 2048

// sampleEnd is the echo of a sample's source or sink.
type sampleEnd struct {
	// echo is an index of batchReadings.echoes.
	echo int32
	// connection and clockTime belong to the reading with the least noise under the current fit.
	connection              int32
	clockTime               float32
	isExact, hasTwoReadings bool
}

// sample is the timing of one Transit.
type sample struct {
	// transit is the time from the source's relay to the sink's under the current fit.
	transit float64
	// relayedAt is the time of the source's relay. episodeLevel is 1 outside episodes of lag.
	relayedAt, episodeLevel float32
	source, sink            sampleEnd
	// batch is an index of Estimator.batches.
	batch int32
	class sampleClass
	// isUpperBound is set if the source may have been staged after its echo of the
	// release, in which case it relayed the marker later than that echo.
	isUpperBound bool
}

// sharesFrame reports whether two samples of a link timed the same frame. A source relays
// all layers of a batch in one frame, so their proofs have the same error.
func (s *sample) sharesFrame(other sample) bool {
	return s.batch == other.batch && s.source.echo == other.source.echo
}

func (s *sample) isExact() bool { return s.source.isExact && s.sink.isExact }

// linkSamples holds the samples of one link, ordered by class and then by release.
type linkSamples struct {
	peers   [2]int32
	samples []sample
}

// collectSamples looks up the readings of each transit. It omits a transit that
// lacks a reading of either end, or that shares its frame with an earlier one.
func (e *Estimator) collectSamples(links [][]Transit) []linkSamples {
	collected := make([]linkSamples, len(links))
	parallel.ProcessRanges(len(links), linksPerTask, func(start, end int) {
		for index := start; index < end; index++ {
			collected[index] = e.findLinkSamples(e.addPlannedHits(links[index]))
		}
	})
	mergeRareClass(collected)
	return collected
}

func (e *Estimator) findLinkSamples(transits []Transit) linkSamples {
	link := linkSamples{samples: make([]sample, 0, len(transits))}
	for _, transit := range transits {
		if found, ok := e.findSample(transit); ok && !slices.ContainsFunc(link.samples, found.sharesFrame) {
			link.samples = append(link.samples, found)
			link.peers = [2]int32{int32(transit.Source), int32(transit.Sink)}
		}
	}
	slices.SortStableFunc(link.samples, func(a, b sample) int { return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.batch, b.batch)) })
	return link
}

func (e *Estimator) findSample(transit Transit) (sample, bool) {
	batchIndex, exists := e.batchIndexes[transit.Batch]
	if !exists {
		return sample{}, false
	}
	batch := e.batches[batchIndex]
	sinkEcho, hasHit := batch.findHit(transit.Sink, transit.Source, transit.Layer)
	if !hasHit {
		return sample{}, false
	}
	sourceEcho, hasSource := int32(transit.Source), batch.echoes[transit.Source][0].exists()
	class := batch.getClass(transit.Layer)
	if class == deferredClass {
		sourceEcho, hasSource = batch.findHit(transit.Source, transit.Source, transit.Layer)
	}
	if !hasSource {
		return sample{}, false
	}
	newEnd := func(index int32) sampleEnd {
		return sampleEnd{echo: index, isExact: batch.echoes[index][0].isExact(), hasTwoReadings: batch.echoes[index][1].exists()}
	}
	_, isUnconfirmed := slices.BinarySearch(batch.unconfirmed, transit.Source)
	return sample{
		source: newEnd(sourceEcho), sink: newEnd(sinkEcho), batch: batchIndex, class: class,
		episodeLevel: 1, isUpperBound: isUnconfirmed && class == waveClass,
	}, true
}

func groupSamplesByBatch(links []linkSamples, batchCount int) [][]*sample {
	groups := make([][]*sample, batchCount)
	for _, link := range links {
		for index := range link.samples {
			timing := &link.samples[index]
			groups[timing.batch] = append(groups[timing.batch], timing)
		}
	}
	return groups
}

// countPairs returns an upper bound of the number of samplePairs of links.
func countPairs(links []linkSamples) (count int) {
	for _, link := range links {
		count += max(0, len(link.samples)-1)
	}
	return count
}

// samplePair is two direct samples of one link.
type samplePair struct {
	link          *linkSamples
	first, second *sample
}

func (p samplePair) computeResidual() float64 { return p.first.transit - p.second.transit }
