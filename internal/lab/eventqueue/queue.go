// Package eventqueue orders the events of the emulator and of the simulator by time.
package eventqueue

import "time"

// A bucket spans 0.26 ms, and the wheel 4.3 s.
const (
	bucketBits  = 18
	bucketCount = 1 << 14
)

type item[T any] struct {
	at    time.Duration
	value T
}

// key refers to an element of Queue.current. index also orders events with equal times.
type key struct {
	at    time.Duration
	index int
}

func (k key) isBefore(other key) bool {
	return k.at < other.at || k.at == other.at && k.index < other.index
}

// Queue is a timing wheel with a binary heap for the current bucket, so the heap
// stays in the processor cache however many events wait. Events with equal times
// leave in the order of their Push calls. The zero value is empty.
type Queue[T any] struct {
	// current holds the events of all buckets up to the number cursor. heap has a
	// key for each of them that is still queued.
	current []item[T]
	heap    []key
	cursor  int64
	length  int
	// spares holds empty buffers, the most recently used one last.
	spares [][]item[T]
	// buckets holds the later events, by bucket number modulo bucketCount.
	buckets [bucketCount][]item[T]
}

// Len returns the number of events.
func (q *Queue[T]) Len() int { return q.length }

// Push adds an event. Its time may precede that of events that have left.
func (q *Queue[T]) Push(at time.Duration, value T) {
	q.length++
	number := int64(at >> bucketBits)
	if number <= q.cursor {
		q.addToCurrent(item[T]{at, value})
		return
	}
	bucket := &q.buckets[number%bucketCount]
	if last := len(q.spares) - 1; *bucket == nil && last >= 0 {
		*bucket, q.spares = q.spares[last], q.spares[:last]
	}
	*bucket = append(*bucket, item[T]{at, value})
}

// FindNextTime returns the time of the first event, or limit if that is earlier.
// A limit far ahead of the current time makes later calls slow.
func (q *Queue[T]) FindNextTime(limit time.Duration) time.Duration {
	for last := int64(limit >> bucketBits); len(q.heap) == 0; q.loadNextBucket() {
		if q.cursor >= last || q.length == 0 {
			q.cursor = max(q.cursor, last)
			return limit
		}
	}
	return min(q.heap[0].at, limit)
}

// PopDue removes the first event, unless it is later than now.
func (q *Queue[T]) PopDue(now time.Duration) (at time.Duration, value T, isDue bool) {
	if q.FindNextTime(now+1) > now {
		return 0, value, false
	}
	first := &q.current[q.heap[0].index]
	at, value, *first = first.at, first.value, item[T]{}
	q.length--
	if q.removeFirstKey(); len(q.heap) == 0 {
		q.current = q.current[:0]
	}
	return at, value, true
}

// loadNextBucket advances the cursor. Events of a later rotation stay in the bucket.
func (q *Queue[T]) loadNextBucket() {
	q.cursor++
	bucket := &q.buckets[q.cursor%bucketCount]
	items, remaining := *bucket, (*bucket)[:0]
	if items == nil {
		return
	}
	for _, next := range items {
		if int64(next.at>>bucketBits) == q.cursor {
			q.addToCurrent(next)
		} else {
			remaining = append(remaining, next)
		}
	}
	clear(items[len(remaining):])
	if *bucket = remaining; len(remaining) == 0 {
		*bucket, q.spares = nil, append(q.spares, remaining)
	}
}

func (q *Queue[T]) addToCurrent(added item[T]) {
	addedKey, position := key{added.at, len(q.current)}, len(q.heap)
	q.current, q.heap = append(q.current, added), append(q.heap, addedKey)
	for ; position > 0 && addedKey.isBefore(q.heap[(position-1)/2]); position = (position - 1) / 2 {
		q.heap[position] = q.heap[(position-1)/2]
	}
	q.heap[position] = addedKey
}

func (q *Queue[T]) removeFirstKey() {
	heap, count := q.heap, len(q.heap)-1
	last, position := heap[count], 0
	for child := 1; child < count; child = 2*position + 1 {
		if child+1 < count && heap[child+1].isBefore(heap[child]) {
			child++
		}
		if last.isBefore(heap[child]) {
			break
		}
		heap[position], position = heap[child], child
	}
	heap[position], q.heap = last, heap[:count]
}
