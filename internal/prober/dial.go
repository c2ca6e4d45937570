package prober

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// dialClass is the reason for a dial, in order of priority.
type dialClass uint8

const (
	// dialLive is for an entry that has accepted a connection of any prober in this sweep.
	dialLive dialClass = iota
	// dialFirst is for an entry that no prober has dialed.
	dialFirst
	// dialDeferred is this prober's first dial of an entry that another prober has dialed.
	dialDeferred
	// dialRetry follows a failure at every address of an entry that is not live.
	dialRetry
	dialClassCount
)

const (
	// At most maxPendingDialCount dials are unfinished and younger than dialSlotTime. The rate thus
	// falls when the machine or the path is overloaded, and mute entries cannot stop it.
	maxPendingDialCount = 96
	dialSlotTime        = 400 * time.Millisecond
	// A class with a limited rate has a bucket of dialBurstSize tokens. A success adds
	// tokensPerSuccess, so the rate grows exponentially when an outage ends.
	dialBurstSize    = 32
	tokensPerSuccess = 4
)

// dialQueue holds the waiting entries of one class.
type dialQueue struct {
	peers []*peerConnection
	// The bucket gains a token every interval, and was empty at emptyAt.
	interval, emptyAt time.Duration
}

func (q *dialQueue) hasToken(now time.Duration) bool { return now-q.emptyAt >= q.interval }

// dialScheduler decides when each unconnected entry is dialed.
type dialScheduler struct {
	queues  [dialClassCount]dialQueue
	pending []*Stream
	// errorCounts holds the number of entries with each peerConnection.dialError.
	errorCounts map[string]int
	// unreportedFailures is the next control.Heartbeat.FailedDials.
	unreportedFailures []measurement.PeerIndex
}

func newDialScheduler() dialScheduler {
	return dialScheduler{
		queues:      [dialClassCount]dialQueue{dialDeferred: {interval: 50 * time.Millisecond}, dialRetry: {interval: 400 * time.Millisecond}},
		errorCounts: map[string]int{},
	}
}

// scheduleDial queues peer in class. Its element in any other queue becomes stale.
func (d *dialScheduler) scheduleDial(peer *peerConnection, class dialClass) {
	peer.dialClass, d.queues[class].peers = class, append(d.queues[class].peers, peer)
}

// startDials starts the dials that are due and within the limits.
func (d *dialScheduler) startDials(now time.Duration) {
	d.pending = slices.DeleteFunc(d.pending, func(s *Stream) bool {
		return !s.isCurrent() || s.connection != nil || now-s.lastSentAt >= dialSlotTime
	})
	for class := range dialClassCount {
		queue := &d.queues[class]
		canDial := func() bool { return len(d.pending) < maxPendingDialCount && queue.hasToken(now) }
		if !canDial() {
			continue
		}
		queue.peers = slices.DeleteFunc(queue.peers, func(peer *peerConnection) bool {
			switch {
			case !canDial():
				return false
			case peer.dialClass != class || peer.stream != nil || !peer.isAssigned:
				return true
			case now < peer.nextDialAt:
				return false
			}
			queue.emptyAt = max(queue.emptyAt, now-dialBurstSize*queue.interval) + queue.interval
			d.pending = append(d.pending, peer.startDial(now))
			return true
		})
	}
}

// hasFirstDials reports whether an entry that no prober has dialed is still queued.
func (d *dialScheduler) hasFirstDials() bool { return len(d.queues[dialFirst].peers) > 0 }

func (d *dialScheduler) recordSuccess(peer *peerConnection) {
	queue := &d.queues[peer.dialClass]
	queue.emptyAt -= tokensPerSuccess * queue.interval
	d.setError(peer, "")
}

func (d *dialScheduler) reportFailure(peer *peerConnection) {
	d.unreportedFailures = append(d.unreportedFailures, peer.index)
}

// setError replaces the cause of the latest failed dial of peer. An empty cause removes it.
func (d *dialScheduler) setError(peer *peerConnection, cause string) {
	d.errorCounts[peer.dialError]--
	d.errorCounts[cause]++
	if delete(d.errorCounts, ""); d.errorCounts[peer.dialError] == 0 {
		delete(d.errorCounts, peer.dialError)
	}
	peer.dialError = cause
}
