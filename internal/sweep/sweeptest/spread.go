package sweeptest

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"gossipmap/internal/measurement"
)

const meanJitter = 2 * time.Millisecond

// version is a layer's version that was staged at the peer in position owner.
type version struct {
	owner int
	role  measurement.Role
	level uint8
	// storedAt is when its current holder stored or released it.
	storedAt time.Duration
}

func (v version) canReplace(held version) bool {
	return v.role == measurement.RoleSource && held.role == measurement.RoleSink && v.level >= held.level
}

// isOwnAt reports whether the peer at position, whose final version is v, held its own
// version at the given time after the release.
func (v version) isOwnAt(position int, at time.Duration) bool {
	return v.owner == position || v.storedAt > at
}

// frame carries the sender's versions of all layers, or none if a prober sent it.
type frame struct {
	arrival  time.Duration
	receiver int
	versions []version
}

type frameQueue []frame

func (q *frameQueue) Len() int           { return len(*q) }
func (q *frameQueue) Less(i, j int) bool { return (*q)[i].arrival < (*q)[j].arrival }
func (q *frameQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *frameQueue) Push(element any)   { *q = append(*q, element.(frame)) }

func (q *frameQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// pool is one peer's state during a batch.
type pool struct {
	// versions is nil until an unstaged peer receives its first frame.
	versions   []version
	releasedAt time.Duration
	isSilent   bool
	// links holds the peer's open links, with the other end in B.
	links []Link
}

// spreadRelease injects the release at origins and delivers frames until none is left.
func spreadRelease(pools []pool, origins []int, start time.Duration, random *rand.Rand) {
	queue := &frameQueue{}
	for _, origin := range origins {
		heap.Push(queue, frame{arrival: start, receiver: origin})
	}
	for queue.Len() > 0 {
		received := heap.Pop(queue).(frame)
		if receiver := &pools[received.receiver]; receiver.storeFrame(received) && !receiver.isSilent {
			for _, link := range receiver.links {
				jitter := time.Duration(random.ExpFloat64() * float64(meanJitter))
				heap.Push(queue, frame{arrival: received.arrival + link.Delay + jitter, receiver: link.B, versions: receiver.versions})
			}
		}
	}
}

// storeFrame reports whether the frame made the peer relay anything.
func (p *pool) storeFrame(received frame) bool {
	isFirst, isChanged := p.releasedAt == 0, false
	if isFirst {
		p.releasedAt = received.arrival
	}
	stored := p.versions
	for layer, offered := range received.versions {
		if p.versions != nil && !offered.canReplace(p.versions[layer]) {
			continue
		}
		if !isChanged { // frames in flight share the old slice
			stored, isChanged = make([]version, len(received.versions)), true
			copy(stored, p.versions)
		}
		stored[layer] = offered
		stored[layer].storedAt = received.arrival
	}
	p.versions = stored
	return isFirst || isChanged
}
