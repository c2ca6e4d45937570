// Package eventqueue orders the events of the emulator and of the simulator by time.
package eventqueue

import "time"

// A bucket spans 0.26 ms, and the wheel 4.3 s.
const (
	bucketBits    = 18
	bucketCount   = 1 << 14
	chunkCapacity = 16
)

type item[T any] struct {
	at    time.Duration
	value T
}

// bucket is a list of chunks in the order of insertion. Fixed sizes keep memory proportional to the events.
type bucket[T any] struct {
	first, last *chunk[T]
	// lastLength is here so that an insertion does not read the chunk. All other chunks are full.
	lastLength int
}

type chunk[T any] struct {
	next  *chunk[T]
	items [chunkCapacity]item[T]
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
	// Prefetch is optional, and reads the memory that an event will need soon. Calls
	// for several events follow each other, so that their cache misses overlap.
	// The result only keeps the compiler from removing the reads.
	Prefetch func(value *T) int

	// current holds the events of all buckets up to the number cursor. heap has a
	// key for each of them that is still queued.
	current []item[T]
	heap    []key
	cursor  int64
	length  int
	// spare is a stack of empty chunks.
	spare *chunk[T]
	// buckets holds the later events, by bucket number modulo bucketCount.
	buckets [bucketCount]bucket[T]
}

// Len returns the number of events.
func (q *Queue[T]) Len() int { return q.length }

// Push adds an event. Its time may precede that of events that have left.
func (q *Queue[T]) Push(at time.Duration, value T) {
	q.length++
	q.insertItem(&item[T]{at, value})
}

func (q *Queue[T]) insertItem(added *item[T]) {
	number := int64(added.at >> bucketBits)
	if number <= q.cursor {
		q.addToCurrent(added)
		return
	}
	b := &q.buckets[number%bucketCount]
	if b.last == nil {
		b.first = q.takeChunk()
		b.last = b.first
	} else if b.lastLength == chunkCapacity {
		b.last.next = q.takeChunk()
		b.last, b.lastLength = b.last.next, 0
	}
	b.last.items[b.lastLength] = *added
	b.lastLength++
}

func (q *Queue[T]) takeChunk() *chunk[T] {
	taken := q.spare
	if taken == nil {
		return &chunk[T]{}
	}
	q.spare, taken.next = taken.next, nil
	return taken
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
	b := &q.buckets[q.cursor%bucketCount]
	next, lastLength := b.first, b.lastLength
	for *b = (bucket[T]{}); next != nil; {
		loaded, items := next, next.items[:]
		if loaded.next == nil {
			items = items[:lastLength]
		}
		if q.Prefetch != nil {
			for index := range items {
				q.Prefetch(&items[index].value)
			}
		}
		for index := range items {
			q.insertItem(&items[index])
		}
		clear(items)
		next, loaded.next, q.spare = loaded.next, q.spare, loaded
	}
}

func (q *Queue[T]) addToCurrent(added *item[T]) {
	addedKey, position := key{added.at, len(q.current)}, len(q.heap)
	q.current, q.heap = append(q.current, *added), append(q.heap, addedKey)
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
