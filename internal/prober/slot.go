package prober

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// slotIndex numbers the peers that this prober has served in the sweep, from 0. State that
// each frame needs is in slices with this index, because a map lookup costs three cache misses.
type slotIndex int32

// peerSlot outlasts the connections, and even the shard membership, of its peer.
type peerSlot struct {
	// peer is nil unless the entry is live and in Prober.peersByIndex.
	peer *peerConnection
	// frames holds those whose credits are in use.
	frames []sentFrame
}

type sentFrame struct {
	// request is nil once the frame is answered or lost.
	request      request
	messageCount int
	freeAt       time.Duration
	isStanding   bool
}

// getSlotIndex adds a slot if peer has none.
func (p *Prober) getSlotIndex(peer measurement.PeerIndex) slotIndex {
	index, isKnown := p.slotIndexes[peer]
	if !isKnown {
		index = slotIndex(len(p.slots))
		p.slots, p.slotIndexes[peer] = append(p.slots, peerSlot{}), index
	}
	return index
}

func (s *peerSlot) countCreditsInUse(now time.Duration) (count int) {
	s.frames = slices.DeleteFunc(s.frames, func(frame sentFrame) bool { return now > frame.freeAt })
	for _, frame := range s.frames {
		count += frame.messageCount
	}
	return count
}

// hasStandingFrame reports whether a frame of a standing grant held credits at the latest countCreditsInUse.
func (s *peerSlot) hasStandingFrame() bool {
	return slices.ContainsFunc(s.frames, func(frame sentFrame) bool { return frame.isStanding })
}

// hasOpenFrame reports whether a frame was neither answered nor expired at the latest countCreditsInUse.
func (s *peerSlot) hasOpenFrame() bool {
	return slices.ContainsFunc(s.frames, func(frame sentFrame) bool { return frame.request != nil })
}

// returnCredits frees the credits of the unanswered frame of sent at freeAt.
func (s *peerSlot) returnCredits(sent request, freeAt time.Duration) {
	for index := range s.frames {
		if frame := &s.frames[index]; frame.request == sent {
			frame.request, frame.freeAt = nil, freeAt
		}
	}
}
