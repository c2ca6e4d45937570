package carrier

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// maxConnectionCount limits the connections that are remembered for one peer. It has two at a time, and others after a move.
	maxConnectionCount = 4
	// minProberLossCount is the fewest lost connections that can show a fault of their prober.
	minProberLossCount = 4
	// A peer whose probers have failed misses the batches of at most maxRedialTime, unless it is offline.
	maxRedialTime = 4 * time.Second
)

type connectionID struct {
	incarnation uint64
	number      uint32
}

// interruption is a period in which a peer has lost its connections to probers that kept their others. Its links have probably closed too.
// So is one in which it has missed batches for over maxRedialTime after its probers have failed, because no prober can then show its outage.
type interruption struct {
	// from and until are the releases of the batches around it, but from is that of the first missed one after such a failure. until is zero while it lasts.
	from, until time.Time
}

// connectionHistory follows the connections of one peer.
type connectionHistory struct {
	// known holds the latest connections, and seenAt the release of the latest batch with one.
	known  []connectionID
	seenAt time.Time
	// missedAt is the release of the first batch since then, or zero.
	missedAt      time.Time
	interruptions []interruption
	// replacedCount elements at the start of known precede the latest batch with two connections. Their loss shows nothing.
	replacedCount int
}

// ApplyConnections adds the connections of a valid result.
func (t *Tracker) ApplyConnections(result *measurement.Result) {
	current := make([][]connectionID, result.Batch.PeerCount)
	// steadyProbers holds the incarnations that have kept half of their connections, or have lost too few to tell.
	steadyProbers, earlierCounts := map[uint64]bool{}, t.connectionCounts
	t.connectionCounts = map[uint64]int{}
	knownSum, recordSum := 0, 0
	for _, observation := range result.Observations {
		knownCount := 0
		for _, record := range observation.Peers {
			id := connectionID{observation.Incarnation, record.Connection}
			current[record.Peer] = append(current[record.Peer], id)
			if slices.Contains(t.peers[record.Peer].connections.known, id) {
				knownCount++
			}
		}
		steadyProbers[observation.Incarnation] = earlierCounts[observation.Incarnation]-knownCount <= max(minProberLossCount-1, knownCount)
		t.connectionCounts[observation.Incarnation] = len(observation.Peers)
		knownSum, recordSum = knownSum+knownCount, recordSum+len(observation.Peers)
	}
	if 2*knownSum < recordSum { // the probers have redialed, as after an outage of the coordinators
		clear(steadyProbers)
	}
	for peer, ids := range current {
		witnesses := steadyProbers
		if slices.ContainsFunc(ids, func(id connectionID) bool { return earlierCounts[id.incarnation] == 0 }) {
			witnesses = nil // the leader has moved the peer to a prober that has joined, and so has closed its connections
		}
		if len(ids) > 0 || result.Batch.Members.Contains(measurement.PeerIndex(peer)) {
			t.peers[peer].connections.addBatch(ids, witnesses, result.Batch.ReleasedAt)
		}
	}
}

func (h *connectionHistory) addBatch(current []connectionID, steadyProbers map[uint64]bool, releasedAt time.Time) {
	hasPersisted := slices.ContainsFunc(current, func(id connectionID) bool { return slices.Contains(h.known, id) })
	isOpen := len(h.interruptions) > 0 && h.interruptions[len(h.interruptions)-1].until.IsZero()
	isWitnessed := !hasPersisted && slices.ContainsFunc(h.known[h.replacedCount:], func(id connectionID) bool { return steadyProbers[id.incarnation] })
	if len(current) > 0 || len(h.known) == 0 {
		h.missedAt = time.Time{}
	} else if h.missedAt.IsZero() {
		h.missedAt = releasedAt
	}
	if !isOpen && (isWitnessed || !h.missedAt.IsZero() && releasedAt.Sub(h.missedAt) > maxRedialTime) {
		h.interruptions, isOpen = append(h.interruptions, interruption{from: h.missedAt}), true
	}
	if isWitnessed {
		h.interruptions[len(h.interruptions)-1].from = h.seenAt
	}
	switch last := len(h.interruptions) - 1; {
	case len(current) == 0:
		return
	case isOpen && hasPersisted: // the peer has only missed batches
		h.interruptions = h.interruptions[:last]
	case isOpen:
		h.interruptions[last].until = releasedAt
	}
	isCurrent, liveCount := func(id connectionID) bool { return slices.Contains(current, id) }, len(current)
	if len(current) == 1 {
		liveCount += len(slices.DeleteFunc(slices.Clone(h.known[h.replacedCount:]), isCurrent))
	}
	h.known = append(slices.DeleteFunc(h.known, isCurrent), current...)
	h.known, h.seenAt = h.known[max(0, len(h.known)-maxConnectionCount):], releasedAt
	h.replacedCount = max(0, len(h.known)-liveCount)
}

// WasInterrupted reports whether peer may have been offline at some time from start to end.
func (p *Peers) WasInterrupted(peer measurement.PeerIndex, start, end time.Time) bool {
	return slices.ContainsFunc(p.peers[peer].connections.interruptions, func(period interruption) bool {
		return period.from.Before(end) && (period.until.IsZero() || period.until.After(start))
	})
}
