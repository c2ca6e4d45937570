package channel

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// A seed waits up to maxSeedDelay for seedGroupSize seeds to be due. Its delay lengthens
	// the wait of its channel by as much again, and each frame takes a flood window from the proofs.
	seedGroupSize = 3
	maxSeedDelay  = 3 * time.Second
	// spareInterval is the least time between two ordinary channels that joiners or vanished peers ask for.
	spareInterval = 10 * time.Second
)

// HasFilled reports whether the first fills are complete.
func (s *Pairs) HasFilled() bool { return s.record.HasFilled }

// BuildFillFrame returns the next frame that pairCount pairs without a control batch need, or nil.
// No earlier frame may be unreleased.
func (s *Pairs) BuildFillFrame(pairCount, gossipLeft int, allocateChannel func() uint64, now time.Time) *Frame {
	var previous *Head
	for _, r := range s.record.Pairs {
		if r.State == pairStarted {
			previous = &r.Head
		}
		if !r.HasControlBatch && r.State != pairUsed {
			pairCount--
		}
	}
	budget := s.Pool.Issuer.Ledger.Limit
	needsHead := pairCount > 0 && len(s.record.Pairs) < s.getPairLimit() && gossipLeft > 3*budget
	if needsHead || previous != nil {
		return newFillFrame(previous, needsHead, budget, allocateChannel)
	}
	if !s.record.HasFilled {
		s.record.HasFilled = true
		s.saveRecord(now)
	}
	return nil
}

// getSeedTime returns when the reachable peers accept the filled channel of r again. It is an estimate until the ignore test is complete.
func (s *Pairs) getSeedTime(r *pair) poolTime {
	return r.FilledUntil + s.Ignore.estimateAcceptedAge()
}

// listDuePairs returns the unseeded pairs whose seeds may be released at the given time.
func (s *Pairs) listDuePairs(at poolTime) []*pair {
	return slices.DeleteFunc(s.listPairs(pairFilled), func(r *pair) bool { return !s.Ignore.IsComplete() || s.getSeedTime(r) > at })
}

// BuildSeedFrame returns the seeds that should be released at releaseAt, or nil. No earlier frame may be unreleased.
func (s *Pairs) BuildSeedFrame(releaseAt time.Time) *Frame {
	at, maxLength := s.Pool.readClock(releaseAt), max(min(seedGroupSize, s.Pool.Issuer.Ledger.Limit), s.Pool.Issuer.Ledger.Limit/2)
	due := s.listDuePairs(at)
	if len(due) == 0 || len(due) < min(seedGroupSize, len(s.listDuePairs(s.getSeedTime(due[0])+maxSeedDelay))) {
		return nil
	}
	frame := &Frame{}
	for _, r := range slices.Backward(due[:min(len(due), maxLength)]) { // the most peers accept the oldest, which confirms the frame
		frame.Keys, frame.Seeds = append(frame.Keys, measurement.Key{Channel: r.FilledChannel}), append(frame.Seeds, r.getID())
	}
	return frame
}

// IsFrameDue reports whether the peers accept all seeds of frame at startAt.
func (s *Pairs) IsFrameDue(frame *Frame, startAt time.Time) bool {
	return !slices.ContainsFunc(frame.Seeds, func(id measurement.PairID) bool {
		r := s.findPair(uint64(id))
		return r != nil && s.getSeedTime(r) > s.Pool.readClock(startAt)
	})
}

// NeedsSpareChannel reports whether a lone seed should give the pool or the ignore test a channel. From
// the first due seed until the last filled channel is used, only a pool without an ordinary channel gets one.
func (s *Pairs) NeedsSpareChannel(now time.Time) bool {
	isProving := len(s.listDuePairs(s.Pool.readClock(now)+maxSeedDelay)) > 0 || slices.ContainsFunc(s.record.Pairs, func(r *pair) bool {
		return r.State == pairSeeding || r.State == pairSeeded && (r.HasControlBatch || s.Pool.readClock(now)-r.SeededUntil < s.Pool.getLifetime())
	})
	return s.Ignore.NeedsChannel() || s.needsOrdinaryChannel(now) && (!isProving || len(s.Pool.listOrdinaryChannels()) == 0)
}

func (s *Pairs) needsOrdinaryChannel(now time.Time) bool {
	p := s.Pool
	_, hasJoiner := p.Tested.NextSet(p.record.LatestPeerCount)
	freshCount := p.countFreshChannels()
	return freshCount < minChannelCount ||
		p.readClock(now)-p.record.ReservedAt > spareInterval && (hasJoiner || p.hasVanishedPeers() && freshCount < maxChannelCount/2)
}

// RecordFrame takes the release of frame.
func (s *Pairs) RecordFrame(frame *Frame, now time.Time) {
	p := s.Pool
	if r := s.findPair(uint64(frame.Body)); r != nil && p.findChannel(r.ControlChannel) != nil {
		r.State, r.Frames[1], r.FilledAt, r.FilledUntil = pairFilled, frame.Keys, p.Anchor.Convert(now), p.readClock(now)
		p.startRelay(p.findChannel(r.ControlChannel), now)
	}
	if frame.Head != nil {
		r := &pair{Head: *frame.Head, Frames: [2][]measurement.Key{frame.Keys}, FilledUntil: p.readClock(now), GossipCount: p.record.GossipCount}
		s.record.Pairs = append(s.record.Pairs, r)
		p.addChannel(measurement.Slot{Channel: r.ControlChannel, ReleaseSequence: controlReleaseSequence}, r, now)
	}
	for _, id := range frame.Seeds {
		if r := s.findPair(uint64(id)); r != nil {
			r.State, r.IgnoreDuration = pairSeeding, s.Ignore.record.Duration
			p.addChannel(measurement.Slot{Channel: r.FilledChannel, ReleaseSequence: filledReleaseSequence}, r, now)
		}
	}
	for _, id := range frame.Spares {
		s.AddSpareChannel(id, now)
	}
	s.saveRecord(now)
}

// AddSpareChannel gives a channel whose first sequence is being released to the ignore test or to the pool, if either needs it.
func (s *Pairs) AddSpareChannel(id uint64, now time.Time) {
	switch p := s.Pool; {
	case s.Ignore.NeedsChannel():
		s.Ignore.SetChannel(id, now)
	case s.needsOrdinaryChannel(now):
		if ordinary := p.listOrdinaryChannels(); len(ordinary) >= maxChannelCount {
			p.RemoveChannel(ordinary[0].NextSlot.Channel, now)
		}
		p.ReserveChannel(now)
		p.AddChannel(measurement.Slot{Channel: id, ReleaseSequence: 1}, now)
	}
}

// RecordGossip counts the messages of a release.
func (s *Pairs) RecordGossip(messageCount int, now time.Time) {
	s.Pool.record.GossipCount += messageCount
	s.Pool.saveClock(now)
	for _, r := range s.record.Pairs {
		if r.State >= pairSeeded && r.PostSeedCount < minPostSeedCount && s.Pool.readClock(now) > r.SeededUntil {
			r.PostSeedCount += messageCount
			s.saveRecord(now)
		}
	}
}

// BuildFillerFrame returns up to maxLength messages that a control channel waits for, or nil. No batch may be unreleased.
func (s *Pairs) BuildFillerFrame(maxLength int, allocateChannel func() uint64, now time.Time) *Frame {
	frame := &Frame{}
	for _, r := range s.listPairs(pairSeeded) {
		for s.Pool.readClock(now) > r.SeededUntil && len(frame.Keys) < min(maxLength, s.countMissingGossip(r, 0, now)) {
			frame.addSpare(allocateChannel())
		}
	}
	if len(frame.Keys) == 0 {
		return nil
	}
	return frame
}
