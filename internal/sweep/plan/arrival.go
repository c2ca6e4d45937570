package plan

import (
	"cmp"
	"math"
	"slices"

	"gossipmap/internal/measurement"
)

// arrivalSorter holds the buffers of sortByArrival.
type arrivalSorter struct {
	// keys holds each neighbor's earliest arrival, in an order-preserving form, above its index.
	keys      []uint64
	neighbors []peerIndex
	delays    []milliseconds
}

// sortByArrival sorts the neighbors of sink by their earliest arrival, completes its
// options, and sorts those by rivalCount.
func (s *arrivalSorter) sortByArrival(b *batch, sink peerIndex, options []option) {
	neighbors, delays := b.getNeighbors(sink), b.getDelays(sink)
	s.keys, s.neighbors, s.delays = s.keys[:0], append(s.neighbors[:0], neighbors...), append(s.delays[:0], delays...)
	getEarliest := func(index int) milliseconds { return b.relays[neighbors[index]].earliest + delays[index] }
	for index := range neighbors {
		key := math.Float32bits(getEarliest(index))
		key ^= uint32(int32(key)>>31) | 1<<31
		s.keys = append(s.keys, uint64(key)<<32|uint64(index))
	}
	slices.Sort(s.keys)
	for index, key := range s.keys {
		neighbors[index], delays[index] = s.neighbors[uint32(key)], s.delays[uint32(key)]
	}
	for index := range options {
		o := &options[index]
		o.arrival = interval{b.relays[sink].earliest, never}
		if link, found := b.Timing.findLink(measurement.Probe{Source: o.source, Sink: sink}); found && !link.hasFailed && !o.hasFailed {
			o.arrival = interval{max(o.arrival.earliest, b.relays[o.source].earliest+link.delay), b.relays[o.source].latest + link.delay}
		}
	}
	slices.SortFunc(options, func(a, b option) int { return cmp.Compare(a.arrival.latest, b.arrival.latest) })
	rivalCount := 0
	for index := range options {
		o := &options[index]
		for rivalCount < len(neighbors) && getEarliest(rivalCount) <= o.arrival.latest {
			rivalCount++
		}
		o.rivalCount = int32(rivalCount)
		// Without this factor, the slowest links would all be left to the end of a pass.
		o.value *= float32(math.Sqrt(float64(rivalCount+2) / float64(len(neighbors)+2)))
	}
}
