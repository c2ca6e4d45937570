package analysis

import (
	"cmp"
	"math"
	"slices"
)

// bucketCount buckets span more than the longest delay of a graph.
const bucketCount = 1024

// floodSearch is Dijkstra's algorithm on a circular queue of time buckets. A bucket is unsorted,
// so a peer whose time improves within it is expanded again, and the times are exact.
type floodSearch struct {
	graph *graph
	// times holds each peer's earliest known arrival, and expandedTimes the one that it has relayed.
	times, expandedTimes []float64
	buckets              [bucketCount][]int32
	// order lists the reached peers by bucket. bucketEnds holds its length after each nonempty bucket.
	order      []int32
	bucketEnds []int
}

func newFloodSearch(g *graph) *floodSearch {
	return &floodSearch{graph: g, times: make([]float64, len(g.peers)), expandedTimes: make([]float64, len(g.peers))}
}

func (s *floodSearch) computeArrivals(source int32, kind delayKind) {
	for peer := range s.times {
		s.times[peer], s.expandedTimes[peer] = math.Inf(1), math.Inf(1)
	}
	s.order, s.bucketEnds = s.order[:0], s.bucketEnds[:0]
	s.times[source], s.buckets[0] = 0, append(s.buckets[0], source)
	for queuedCount, bucketIndex := 1, 0; queuedCount > 0; bucketIndex++ {
		bucket := &s.buckets[bucketIndex%bucketCount]
		if len(*bucket) == 0 {
			continue
		}
		for index := 0; index < len(*bucket); index++ { //nolint:intrange // the bucket can grow
			queuedCount += s.expandPeer((*bucket)[index], kind) - 1
		}
		*bucket, s.bucketEnds = (*bucket)[:0], append(s.bucketEnds, len(s.order))
	}
}

func (s *floodSearch) expandPeer(peer int32, kind delayKind) (queuedCount int) {
	times, arrival := s.times, s.times[peer]
	if s.expandedTimes[peer] == arrival {
		return 0
	}
	if math.IsInf(s.expandedTimes[peer], 1) {
		s.order = append(s.order, peer)
	}
	s.expandedTimes[peer] = arrival
	delays, bucketsPerMillisecond := s.graph.getDelays(peer, kind), (bucketCount-2)/max(1, s.graph.maxDelays[kind])
	for index, neighbor := range s.graph.getNeighbors(peer) {
		if time := arrival + delays[index]; time < times[neighbor] {
			bucket := &s.buckets[uint(time*bucketsPerMillisecond)%bucketCount]
			times[neighbor], *bucket = time, append(*bucket, neighbor)
			queuedCount++
		}
	}
	return queuedCount
}

// selectTime returns when percent of the reached peers have the message. It sorts only one bucket.
func (s *floodSearch) selectTime(percent int) float64 {
	reachedCount, start := (len(s.order)*percent+99)/100, 0
	bucket, _ := slices.BinarySearch(s.bucketEnds, reachedCount)
	if bucket > 0 {
		start = s.bucketEnds[bucket-1]
	}
	slices.SortFunc(s.order[start:s.bucketEnds[bucket]], func(a, b int32) int { return cmp.Compare(s.times[a], s.times[b]) })
	return s.times[s.order[reachedCount-1]]
}
