package analysis

import (
	"context"
	"math"
)

// broadcastJob computes flooding times by Dijkstra's algorithm.
type broadcastJob struct {
	graph    *graph
	sources  []int32
	percents []int
	// times holds, for each source, the time to reach each of percents.
	times [][]float64
}

// newBroadcastJob selects the first sourceCount peers of order that are in the largest component.
func newBroadcastJob(g *graph, order []int32, inLargestComponent []bool, sourceCount int) *broadcastJob {
	job := &broadcastJob{graph: g, percents: []int{50, 90, 99, 100}}
	for _, peer := range order {
		if inLargestComponent[peer] && len(job.sources) < sourceCount {
			job.sources = append(job.sources, peer)
		}
	}
	job.times = make([][]float64, len(job.sources))
	return job
}

func (j *broadcastJob) runShard(ctx context.Context, shard int) {
	search := floodSearch{graph: j.graph, earliest: make([]float64, len(j.graph.peers))}
	for index := shard; index < len(j.sources) && ctx.Err() == nil; index += shardCount {
		arrivalTimes := search.computeArrivalTimes(j.sources[index])
		for _, percent := range j.percents {
			reachedCount := (len(arrivalTimes)*percent + 99) / 100
			j.times[index] = append(j.times[index], arrivalTimes[reachedCount-1])
		}
	}
}

func (j *broadcastJob) buildSummary() []Broadcast {
	summary := make([]Broadcast, len(j.percents))
	for index, percent := range j.percents {
		entry := Broadcast{ReachedPercent: percent}
		for _, times := range j.times {
			entry.MeanMilliseconds += times[index] / float64(len(j.times))
			entry.MaxMilliseconds = max(entry.MaxMilliseconds, times[index])
		}
		summary[index] = entry
	}
	return summary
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
func (s *floodSearch) computeArrivalTimes(source int32) []float64 {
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
		delays := s.graph.getDelays(current.peer)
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
