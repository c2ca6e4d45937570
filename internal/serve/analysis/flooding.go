package analysis

import (
	"math"
	"slices"
)

// bucketCount is the size of the circular queue of a floodSearch, and of the histogram of a percentileSelector.
const bucketCount = 1024

// floodSearch computes the earliest arrival of a flood at each peer.
type floodSearch struct {
	graph *graph
	// times holds each peer's earliest known arrival, and expandedTimes the one that it has relayed.
	// Both are infinite for an unreached peer.
	times, expandedTimes []float64
	buckets              [bucketCount][]int32
	// order lists the peers in the order of their first expansion by computeArrivals. treeArcs
	// holds, in that order, the arc from an earlier peer that had reached each.
	order, queue       []int32
	treeArcs, lastArcs []treeArc
}

// treeArc is an arc from parent, by its index in graph.neighbors.
type treeArc struct{ parent, index int32 }

func newFloodSearch(g *graph) *floodSearch {
	peerCount := len(g.peers)
	return &floodSearch{graph: g, times: make([]float64, peerCount), expandedTimes: make([]float64, peerCount), lastArcs: make([]treeArc, peerCount)}
}

// computeArrivals uses the estimated delays. It is Dijkstra's algorithm on a circular queue of time
// buckets. A bucket is unsorted, so a peer whose time improves within it is expanded again.
func (s *floodSearch) computeArrivals(source int32) {
	for peer := range s.times {
		s.times[peer], s.expandedTimes[peer] = math.Inf(1), math.Inf(1)
	}
	s.order, s.treeArcs = s.order[:0], s.treeArcs[:0]
	s.times[source], s.buckets[0] = 0, append(s.buckets[0], source)
	for queuedCount, bucketIndex := 1, 0; queuedCount > 0; bucketIndex++ {
		bucket := &s.buckets[bucketIndex%bucketCount]
		for index := 0; index < len(*bucket); index++ { //nolint:intrange // the bucket can grow
			if peer := (*bucket)[index]; s.expandedTimes[peer] != s.times[peer] {
				queuedCount += s.expandPeer(peer)
			}
		}
		queuedCount, *bucket = queuedCount-len(*bucket), (*bucket)[:0]
	}
}

func (s *floodSearch) expandPeer(peer int32) (queuedCount int) {
	times, arrival := s.times, s.times[peer]
	if math.IsInf(s.expandedTimes[peer], 1) {
		s.order, s.treeArcs = append(s.order, peer), append(s.treeArcs, s.lastArcs[peer])
	}
	s.expandedTimes[peer] = arrival
	delays, bucketsPerMillisecond := s.graph.getDelays(peer, delayEstimate), (bucketCount-2)/max(1, s.graph.maxEstimatedDelay)
	for index, neighbor := range s.graph.getNeighbors(peer) {
		if time := arrival + delays[index]; time < times[neighbor] {
			bucket := &s.buckets[int(time*bucketsPerMillisecond)&(bucketCount-1)]
			times[neighbor], *bucket = time, append(*bucket, neighbor)
			s.lastArcs[neighbor] = treeArc{peer, s.graph.offsets[peer] + int32(index)}
			queuedCount++
		}
	}
	return queuedCount
}

// adjustArrivals replaces the times by the exact ones for another kind of delay. It starts from the
// paths of computeArrivals, most of which stay the shortest, so few peers are expanded twice.
func (s *floodSearch) adjustArrivals(kind delayKind) {
	times := s.times
	for index, arc := range s.treeArcs[1:] {
		times[s.order[index+1]] = times[arc.parent] + s.graph.delays[kind][arc.index]
	}
	for _, peer := range s.order {
		s.expandedTimes[peer] = math.Inf(1)
	}
	for _, next := range s.order {
		s.queue = append(s.queue[:0], next)
		for head := 0; head < len(s.queue); head++ { //nolint:intrange // the queue can grow
			peer := s.queue[head]
			arrival, delays := times[peer], s.graph.getDelays(peer, kind)
			s.expandedTimes[peer] = arrival
			for index, neighbor := range s.graph.getNeighbors(peer) {
				if time := arrival + delays[index]; time < times[neighbor] {
					if s.expandedTimes[neighbor] == times[neighbor] {
						s.queue = append(s.queue, neighbor)
					}
					times[neighbor] = time
				}
			}
		}
	}
}

// percentileSelector finds order statistics by a counting sort, and then sorts only one bucket for each.
type percentileSelector struct {
	// values is in ascending order of buckets. Bucket b is at starts[b]:starts[b+1].
	values []float64
	starts [bucketCount + 1]int
}

// setValues ignores infinite values. None may be negative.
func (p *percentileSelector) setValues(values []float64) {
	maxValue := 1.0
	for _, value := range values {
		if value > maxValue && !math.IsInf(value, 1) {
			maxValue = value
		}
	}
	scale := (bucketCount - 1) / maxValue
	clear(p.starts[:])
	for _, value := range values {
		if value <= maxValue {
			p.starts[int(value*scale)]++
		}
	}
	for bucket := range bucketCount {
		p.starts[bucket+1] += p.starts[bucket]
	}
	p.values = slices.Grow(p.values[:0], len(values))[:p.starts[bucketCount]]
	for _, value := range values {
		if value <= maxValue {
			start := &p.starts[int(value*scale)]
			*start--
			p.values[*start] = value
		}
	}
}

// selectPercentile returns the lowest value that at least percent of the values do not exceed.
func (p *percentileSelector) selectPercentile(percent int) float64 {
	count := (len(p.values)*percent + 99) / 100
	end, _ := slices.BinarySearch(p.starts[:], count)
	slices.Sort(p.values[p.starts[end-1]:p.starts[end]])
	return p.values[count-1]
}
