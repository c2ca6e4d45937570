package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ProcessRanges divides [0, count) into ranges of at most rangeLength indexes, calls
// process for each on all cores, and returns when all calls have. rangeLength must
// be positive. A single range starts no goroutine.
func ProcessRanges(count, rangeLength int, process func(start, end int)) {
	rangeCount := (count + rangeLength - 1) / rangeLength
	var startedCount atomic.Int64
	processRemaining := func() {
		for {
			start := int(startedCount.Add(1)-1) * rangeLength
			if start >= count {
				return
			}
			process(start, min(start+rangeLength, count))
		}
	}
	var workers sync.WaitGroup
	for range min(rangeCount, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(processRemaining)
	}
	processRemaining()
	workers.Wait()
}

// ProcessIndexes calls process for each index below count on all cores.
func ProcessIndexes(count int, process func(index int)) {
	ProcessRanges(count, 1, func(index, _ int) { process(index) })
}
