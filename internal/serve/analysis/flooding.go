package analysis

import (
	"cmp"
	"math"
	"slices"
)

// bucketCount buckets span more than the longest delay of a graph.
const bucketCount = 1024

// tailPercent is the share of the peers that a search reaches before it sets a horizon, and after that horizon.
const tailPercent = 5

// floodSearch is Dijkstra's algorithm on a circular queue of time buckets. A bucket is unsorted,
// so a peer whose time improves within it is expanded again, and the times are exact.
type floodSearch struct {
	graph *graph
	// times holds each peer's earliest known arrival, and expandedTimes the one that it has relayed.
	times, expandedTimes  []float64
	buckets               [bucketCount][]int32
	queuedCount           int
	kind                  delayKind
	bucketsPerMillisecond float64
	// order lists the reached peers by bucket. bucketEnds holds its length after each bucket.
	order      []int32
	bucketEnds []int
	// horizon is infinite, or the time after which arcs are omitted. It affects only the speed.
	// bulkDuration is the time in which the previous search reached all but the first and last tailPercent of the peers.
	horizon, bulkDuration float64
}

func newFloodSearch(g *graph) *floodSearch {
	return &floodSearch{graph: g, times: make([]float64, len(g.peers)), expandedTimes: make([]float64, len(g.peers)), bulkDuration: math.Inf(1)}
}

// computeArrivals follows no arc beyond a horizon by which most peers are reached, because few
// of those arcs are on a shortest path. The other peers then look for their own earliest arc.
func (s *floodSearch) computeArrivals(source int32, kind delayKind) {
	for peer := range s.times {
		s.times[peer], s.expandedTimes[peer] = math.Inf(1), math.Inf(1)
	}
	s.order, s.bucketEnds, s.horizon = s.order[:0], s.bucketEnds[:0], math.Inf(1)
	s.kind, s.bucketsPerMillisecond = kind, (bucketCount-2)/max(1, s.graph.maxDelays[kind])
	s.queuePeer(source, 0)
	mayHaveHorizon := kind == delayEstimate // arcs are sorted by that delay
	for bucketIndex := 0; s.queuedCount > 0 || !math.IsInf(s.horizon, 1); bucketIndex++ {
		if float64(bucketIndex+1) >= s.horizon*s.bucketsPerMillisecond {
			s.removeHorizon()
		}
		s.drainBucket(&s.buckets[bucketIndex%bucketCount])
		if mayHaveHorizon && 100*len(s.order) >= tailPercent*len(s.times) {
			s.horizon, mayHaveHorizon = float64(bucketIndex)/s.bucketsPerMillisecond+s.bulkDuration, false
		}
	}
	s.bulkDuration = s.selectTime(100-tailPercent) - s.selectTime(tailPercent)
}

func (s *floodSearch) queuePeer(peer int32, time float64) {
	bucket := &s.buckets[uint(time*s.bucketsPerMillisecond)%bucketCount]
	s.times[peer], *bucket = time, append(*bucket, peer)
	s.queuedCount++
}

func (s *floodSearch) drainBucket(bucket *[]int32) {
	for index := 0; index < len(*bucket); index++ { //nolint:intrange // the bucket can grow
		s.expandPeer((*bucket)[index])
	}
	s.queuedCount -= len(*bucket)
	*bucket, s.bucketEnds = (*bucket)[:0], append(s.bucketEnds, len(s.order))
}

// removeHorizon follows the omitted arcs to the peers that are not yet expanded.
func (s *floodSearch) removeHorizon() {
	s.horizon = math.Inf(1)
	for peer := range s.graph.getPeerCount() {
		if !math.IsInf(s.expandedTimes[peer], 1) {
			continue
		}
		time, delays := s.times[peer], s.graph.getDelays(peer, s.kind)
		for index, neighbor := range s.graph.getNeighbors(peer) {
			time = min(time, s.expandedTimes[neighbor]+delays[index])
		}
		if time < s.times[peer] {
			s.queuePeer(peer, time)
		}
	}
}

func (s *floodSearch) expandPeer(peer int32) {
	times, arrival := s.times, s.times[peer]
	if s.expandedTimes[peer] == arrival {
		return
	}
	if math.IsInf(s.expandedTimes[peer], 1) {
		s.order = append(s.order, peer)
	}
	s.expandedTimes[peer] = arrival
	delays := s.graph.getDelays(peer, s.kind)
	for index, neighbor := range s.graph.getNeighbors(peer) {
		time := arrival + delays[index]
		if time > s.horizon {
			break
		}
		if time < times[neighbor] {
			s.queuePeer(neighbor, time)
		}
	}
}

// countPercent returns the fewest peers that are at least percent of peerCount.
func countPercent(peerCount, percent int) int { return (peerCount*percent + 99) / 100 }

// selectTime returns when percent of the reached peers have the message.
func (s *floodSearch) selectTime(percent int) float64 {
	return s.selectArrival(countPercent(len(s.order), percent))
}

// selectArrival returns when reachedCount peers have the message. It sorts only one bucket.
func (s *floodSearch) selectArrival(reachedCount int) float64 {
	start := 0
	bucket, _ := slices.BinarySearch(s.bucketEnds, reachedCount)
	if bucket > 0 {
		start = s.bucketEnds[bucket-1]
	}
	slices.SortFunc(s.order[start:s.bucketEnds[bucket]], func(a, b int32) int { return cmp.Compare(s.times[a], s.times[b]) })
	return s.times[s.order[reachedCount-1]]
}
