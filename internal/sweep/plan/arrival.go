package plan

import (
	"cmp"
	"math"
	"slices"

	"gossipmap/internal/measurement"
)

// arrivalSorter holds the buffers of sortByArrival.
type arrivalSorter struct {
	rivals []rival
}

type rival struct {
	peer            peerIndex
	delay, earliest milliseconds
}

// sortByArrival sorts the neighbors of sink by their earliest arrival, completes its
// options, and sorts those by rivalCount.
func (s *arrivalSorter) sortByArrival(b *batch, sink peerIndex, options []option) {
	neighbors, delays := b.getNeighbors(sink), b.getDelays(sink)
	s.rivals = s.rivals[:0]
	for index, neighbor := range neighbors {
		s.rivals = append(s.rivals, rival{neighbor, delays[index], b.relays[neighbor].earliest + delays[index]})
	}
	slices.SortFunc(s.rivals, func(a, b rival) int { return cmp.Compare(a.earliest, b.earliest) })
	for index, sorted := range s.rivals {
		neighbors[index], delays[index] = sorted.peer, sorted.delay
	}
	for index := range options {
		o := &options[index]
		o.arrival = interval{b.relays[sink].earliest, never}
		if link, found := b.Timing.findLink(measurement.Probe{Source: o.source, Sink: sink}); found && !link.hasFailed {
			o.arrival = interval{max(o.arrival.earliest, b.relays[o.source].earliest+link.delay), b.relays[o.source].latest + link.delay}
		}
	}
	slices.SortFunc(options, func(a, b option) int { return cmp.Compare(a.arrival.latest, b.arrival.latest) })
	rivalCount := 0
	for index := range options {
		o := &options[index]
		for rivalCount < len(s.rivals) && s.rivals[rivalCount].earliest <= o.arrival.latest {
			rivalCount++
		}
		o.rivalCount = int32(rivalCount)
		o.value *= float32(math.Pow(float64(rivalCount+2)/float64(len(neighbors)+2), rivalExponent))
	}
}
