package analysis

import (
	"context"
	"math"
	"slices"
)

// computeBroadcast computes flooding times from the first options.SourceCount peers of
// order that are in the largest component.
func computeBroadcast(ctx context.Context, g *graph, order []int32, options Options) ([]Broadcast, error) {
	_, inLargestComponent := findComponents(g)
	sources := slices.DeleteFunc(slices.Clone(order), func(peer int32) bool { return !inLargestComponent[peer] })
	sources = sources[:min(len(sources), options.SourceCount)]
	summary := [...]Broadcast{{ReachedPercent: 50}, {ReachedPercent: 90}, {ReachedPercent: 99}, {ReachedPercent: 100}}
	times := make([][len(summary)][delayKindCount]float64, len(sources))
	err := options.runTasks(ctx, len(sources), func(index int) {
		search := floodSearch{
			graph: g, earliest: make([]float64, len(g.peers)),
			arrivalTimes: make([]float64, 0, len(g.peers)), queue: make(arrivalHeap, 0, 2*len(g.peers)),
		}
		for kind := range delayKindCount {
			arrivalTimes := search.computeArrivalTimes(sources[index], kind)
			for row, entry := range summary {
				reachedCount := (len(arrivalTimes)*entry.ReachedPercent + 99) / 100
				times[index][row][kind] = arrivalTimes[reachedCount-1]
			}
		}
	})
	for _, sourceTimes := range times {
		for row := range summary {
			summary[row].addSource(sourceTimes[row], float64(len(sources)))
		}
	}
	return summary[:], err
}

func (b *Broadcast) addSource(times [delayKindCount]float64, sourceCount float64) {
	b.MeanMilliseconds += times[delayEstimate] / sourceCount
	b.MeanLowerMilliseconds += times[delayLower] / sourceCount
	b.MeanUpperMilliseconds += times[delayUpper] / sourceCount
	b.MaxMilliseconds = max(b.MaxMilliseconds, times[delayEstimate])
	b.MaxLowerMilliseconds = max(b.MaxLowerMilliseconds, times[delayLower])
	b.MaxUpperMilliseconds = max(b.MaxUpperMilliseconds, times[delayUpper])
}

// floodSearch holds the buffers of Dijkstra's algorithm.
type floodSearch struct {
	graph        *graph
	earliest     []float64
	arrivalTimes []float64
	queue        arrivalHeap
}

// computeArrivalTimes returns the arrival time at each reachable peer, in
// ascending order. The next call overwrites the result.
func (s *floodSearch) computeArrivalTimes(source int32, kind delayKind) []float64 {
	for peer := range s.earliest {
		s.earliest[peer] = math.Inf(1)
	}
	s.earliest[source], s.arrivalTimes = 0, s.arrivalTimes[:0]
	s.queue.push(arrival{0, source})
	for len(s.queue) > 0 {
		current := s.queue.pop()
		if current.time > s.earliest[current.peer] {
			continue
		}
		s.arrivalTimes = append(s.arrivalTimes, current.time)
		delays := s.graph.getDelays(current.peer, kind)
		for index, neighbor := range s.graph.getNeighbors(current.peer) {
			if time := current.time + delays[index]; time < s.earliest[neighbor] {
				s.earliest[neighbor] = time
				s.queue.push(arrival{time, neighbor})
			}
		}
	}
	return s.arrivalTimes
}

type arrival struct {
	time float64
	peer int32
}

// arrivalHeap is a binary min-heap by time. Unlike container/heap, it does not
// allocate for each element.
type arrivalHeap []arrival

func (h *arrivalHeap) push(entry arrival) {
	heap := append(*h, entry)
	index := len(heap) - 1
	for ; index > 0 && heap[(index-1)/2].time > entry.time; index = (index - 1) / 2 {
		heap[index] = heap[(index-1)/2]
	}
	heap[index], *h = entry, heap
}

func (h *arrivalHeap) pop() arrival {
	heap, size := *h, len(*h)-1
	first, last, index := heap[0], heap[size], 0
	for child := 1; child < size; child = 2*index + 1 {
		if heap[child+1].time < heap[child].time { // heap[size] is last, which ends the loop below
			child++
		}
		if last.time <= heap[child].time {
			break
		}
		heap[index], index = heap[child], child
	}
	heap[index], *h = last, heap[:size]
	return first
}
