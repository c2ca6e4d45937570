package pair

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// A seed waits up to maxSeedDelay for seedGroupSize seeds to be due. Its delay lengthens
	// the wait of its channel by as much again, and each frame takes a flood window from the proofs.
	seedGroupSize = 3
	maxSeedDelay  = 3 * time.Second
)

// OwnsKind implements source.Source.
func (*Set) OwnsKind(kind source.Kind) bool { return kind.IsAtomic() }

// IsFillingFirst reports whether the first fills keep the engine from getting batches.
func (s *Set) IsFillingFirst() bool { return s.Sweep.ReusesChannels() && !s.record.HasFilled }

// TakeTurn queues, in order of priority, the seeds of pairs, a fill, filler, or the seed of an ordinary channel.
func (s *Set) TakeTurn(turn source.Turn, now time.Time) bool {
	if !s.Sweep.ReusesChannels() {
		return false
	}
	queue := s.ListQueued()
	if index := slices.IndexFunc(queue, func(entry *source.Entry) bool { return entry.Kind != source.KindProbe }); index >= 0 {
		return !s.record.HasFilled || queue[index].Kind == source.KindFill
	}
	frame := s.buildSeeds(turn.ReleaseAt)
	if frame == nil && s.ignore.needsChannel(now) { // the first must be older than the fills
		s.QueueSeed(now)
		return true
	}
	if frame == nil {
		frame = cmp.Or(s.buildUnpairedSeeds(turn, now), s.buildUnpairedFill(turn.Demand))
	}
	if frame == nil {
		frame = s.buildFill(turn.Demand.PairCount, now)
	}
	if frame == nil && turn.IsEngineIdle && len(queue) == 0 {
		frame = s.buildFiller(turn, now)
	}
	if frame != nil {
		s.queued = frame
		s.QueueFrame(frame.kind, frame.keys, now)
		return true
	}
	needsSeed := s.needsSpareChannel(now)
	if needsSeed {
		s.QueueSeed(now)
	}
	return needsSeed
}

// buildFill returns the next frame that pairCount pairs without a control batch need, or nil.
func (s *Set) buildFill(pairCount int, now time.Time) *layout {
	var previous *Head
	unusedCount := 0
	for _, r := range s.record.Pairs {
		if r.State == pairStarted {
			previous = &r.Head
		}
		if !r.HasControlBatch && r.State != pairUsed {
			unusedCount++
		}
	}
	// Later fills wait for the backlog of the batches before them. While the demand grows, they therefore anticipate it.
	switch {
	case !s.record.HasFilled:
		s.record.FirstDemand = pairCount
	case unusedCount < pairCount && s.extraCount == 0:
		s.extraCount = max(0, min(pairCount/4, pairCount-s.record.FirstDemand))
	}
	needsHead := unusedCount < pairCount+s.extraCount && s.hasRoom() && s.countGossipLeft() > 3*s.GetLimit()
	if !needsHead {
		s.extraCount = 0
	}
	if needsHead || previous != nil {
		return newFillLayout(previous, needsHead, s.GetLimit(), s.AllocateChannel)
	}
	if !s.record.HasFilled {
		s.record.HasFilled = true
		s.saveRecord(now)
	}
	return nil
}

// getSeedTime returns when the reachable peers accept the filled channel of r again. It is an estimate until the ignore test is complete.
func (s *Set) getSeedTime(r *pair) channel.Time {
	return r.FilledUntil + s.ignore.estimateAcceptedAge()
}

// listDuePairs returns the unseeded pairs whose seeds may be released at the given time. They wait for
// control batches to free the renewals of their channels, unless the cap on gossip would stop those batches.
func (s *Set) listDuePairs(at channel.Time) []*pair {
	due := slices.DeleteFunc(s.listPairs(pairFilled), func(r *pair) bool { return s.ignore.record.Result == nil || s.getSeedTime(r) > at })
	if len(due) == 0 || s.countGossipLeft() <= s.GetLimit() {
		return due
	}
	return due[:min(len(due), s.countAffordableSeeds())]
}

// getMaxLength limits the frames other than fills, whose origins get renewals meanwhile.
func (s *Set) getMaxLength() int { return s.GetLimit() / 2 }

// buildSeeds returns the seeds that should be released at releaseAt, or nil.
func (s *Set) buildSeeds(releaseAt time.Time) *layout {
	due := s.listDuePairs(s.Pool.ReadClock(releaseAt))
	groupSize, maxDelay := min(seedGroupSize, s.getMaxLength()), maxSeedDelay
	if spares := slices.DeleteFunc(s.listPairs(pairSeeded), func(r *pair) bool { return r.HasControlBatch }); len(spares) >= 2*s.getMaxLength() {
		groupSize, maxDelay = s.getMaxLength(), 3*maxSeedDelay // the batches lag behind the seeds, so windows matter more
	}
	if len(due) == 0 || len(due) < min(groupSize, len(s.listDuePairs(s.getSeedTime(due[0])+maxDelay))) {
		return nil
	}
	frame := &layout{kind: source.KindPairSeed}
	for _, r := range slices.Backward(due[:min(len(due), s.getMaxLength())]) { // the most peers accept the oldest, which confirms the frame
		frame.keys, frame.seeds = append(frame.keys, measurement.Key{Channel: r.FilledChannel}), append(frame.seeds, r.getID())
	}
	return frame
}

// buildFiller returns the messages that a demanded control channel waits for, as far as they fit, or nil.
func (s *Set) buildFiller(turn source.Turn, now time.Time) *layout {
	length := 0
	for _, r := range s.listPairs(pairSeeded) {
		if s.Pool.ReadClock(now) > r.SeededUntil && slices.Contains(turn.Demand.Uses, measurement.PairUse{Pair: r.getID(), IsControl: true}) {
			length = max(length, s.countMissingGossip(r, now))
		}
	}
	if length > 0 {
		length = min(length, s.getMaxLength(), s.CountFreeMessages(turn.ReleaseAt))
	}
	if length <= 0 {
		return nil
	}
	frame := &layout{kind: source.KindFiller}
	for range length {
		frame.addSpare(s.AllocateChannel())
	}
	return frame
}

// needsSpareChannel reports whether a seed should give the pool a channel. An open batch does that
// itself. While unpaired channels last, and from the first due seed until the last filled channel is used, only a pool without an ordinary channel gets one.
func (s *Set) needsSpareChannel(now time.Time) bool {
	at := s.Pool.ReadClock(now)
	hasOpenBatch := slices.ContainsFunc(s.ListEntries(), func(entry *source.Entry) bool {
		return entry.Kind == source.KindProbe && entry.Batch.Members == nil && entry.State <= source.Saving
	})
	isProving := s.outlastLifetime(len(s.record.Unpaired)) || len(s.listDuePairs(at+maxSeedDelay)) > 0 || slices.ContainsFunc(s.record.Pairs, func(r *pair) bool {
		return r.State == pairSeeding || r.State == pairSeeded && (r.HasControlBatch || at-r.SeededUntil < s.Pool.GetLifetime())
	})
	return s.countGossipLeft() > 0 && !hasOpenBatch && s.Pool.NeedsSeed(now) && (!isProving || !s.Pool.HasOrdinaryChannel())
}

// NeedsCredits reports whether a fill or a truncation frame is about to be released or is spreading, or whether a further fill must follow.
func (s *Set) NeedsCredits(now time.Time) bool {
	return s.Sweep.ReusesChannels() && slices.ContainsFunc(s.ListEntries(), func(entry *source.Entry) bool {
		switch {
		case entry.Kind != source.KindFill && len(entry.Keys) <= s.getMaxLength():
			return false
		case entry.State <= source.Staging:
			return s.Guard.CountOverlap(now.Add(timing.StagingTime))+len(entry.Keys) <= s.GetLimit() || s.Guard.PathReserve <= s.Guard.Spacing
		}
		return entry.State < source.Finished || now.Sub(entry.EnteredAt) < timing.StagingTime && (len(s.listPairs(pairStarted)) > 0 || s.queued != nil && s.queued.unpaired != 0)
	})
}

// PrepareRelease holds seeds until they are due, and a fill until most peers have the credits for it.
func (s *Set) PrepareRelease(frame *source.Entry, startAt, now time.Time) bool {
	if frame.Kind != source.KindFill {
		return !slices.ContainsFunc(s.queued.seeds, func(id measurement.PairID) bool {
			r := s.findPair(uint64(id))
			return r != nil && s.getSeedTime(r) > s.Pool.ReadClock(startAt)
		})
	}
	available, freeCount := &s.Pool.Placement.Available, uint(0)
	for peer := range available.EachSet() {
		if s.Pool.Issuer.Ledger.GetAllowance(measurement.PeerIndex(peer), 0, now) >= len(frame.Keys) {
			freeCount++
		}
	}
	return 2*freeCount >= available.Count() || len(frame.Keys) > s.GetLimit() || now.Sub(frame.EnteredAt) > timing.StagingTimeout
}

// RecordRelease advances the pairs of the queued frame.
func (s *Set) RecordRelease(_ *source.Entry, now time.Time) {
	p, frame := s.Pool, s.queued
	if r := s.findPair(uint64(frame.body)); r != nil && p.FindChannel(r.ControlChannel) != nil {
		r.State, r.Frames[1], r.FilledAt, r.FilledUntil = pairFilled, frame.keys, p.Anchor.Convert(now), p.ReadClock(now)
		p.StartRelay(p.FindChannel(r.ControlChannel), now)
	}
	if frame.head != nil {
		r := &pair{Head: *frame.head, Frames: [2][]measurement.Key{frame.keys}, FilledUntil: p.ReadClock(now), GossipCount: s.gossipCount - len(frame.keys)}
		s.record.Pairs = append(s.record.Pairs, r)
		p.AddDedicatedChannel(measurement.Slot{Channel: r.ControlChannel, ReleaseSequence: controlReleaseSequence}, controlOwner{s, r}, now)
	}
	for _, id := range frame.seeds {
		if r := s.findPair(uint64(id)); r != nil {
			r.State, r.IgnoreDuration = pairSeeding, s.ignore.record.Result.Duration
			p.AddDedicatedChannel(measurement.Slot{Channel: r.FilledChannel, ReleaseSequence: filledReleaseSequence}, filledOwner{s, r}, now)
		}
	}
	s.recordUnpairedRelease(frame, now)
	for _, id := range frame.spares {
		s.addSpareChannel(id, now)
	}
	s.saveRecord(now)
}

// addSpareChannel gives a channel whose first sequence is being released to the pool, if that needs it.
func (s *Set) addSpareChannel(id uint64, now time.Time) {
	if s.Pool.NeedsSeed(now) {
		s.Pool.AddSeed(id, now)
	}
}

// RecordGossip takes every release in a sweep with pairs, before RecordRelease.
func (s *Set) RecordGossip(entry *source.Entry, now time.Time) {
	if entry.Kind == source.KindSeed && s.ignore.needsChannel(now) {
		s.ignore.addChannel(entry.Slot.Channel, now)
	} else if entry.Kind == source.KindSeed {
		s.addSpareChannel(entry.Slot.Channel, now)
	}
	s.gossipCount += entry.CountMessages()
	s.Pool.Issuer.Changes[state.GossipKey] = s.gossipCount
	for _, r := range s.record.Pairs {
		if r.State >= pairSeeded && r.PostSeedCount < minPostSeedCount && s.Pool.ReadClock(now) > r.SeededUntil {
			r.PostSeedCount += entry.CountMessages()
			s.saveRecord(now)
		}
	}
}

// RecordEchoes takes the echoes that have the first message of a frame and lack the last. Those of a fill show a lower flood limit.
func (s *Set) RecordEchoes(frame *source.Entry, _ []measurement.PeerIndex, length int, now time.Time) {
	if frame.Kind == source.KindFill && length > 0 && length < len(frame.Keys) {
		s.LowerLimit(length)
		s.discardFill(frame, now)
	}
}

// RecordSpread discards a fill that has not reached most peers, as after a leader change. The renewals find such a seed.
func (s *Set) RecordSpread(frame *source.Entry, now time.Time) {
	if frame.Kind == source.KindFill && !frame.HasSpread && 2*s.DescribeRelay(frame).ListConfirmed().Count() < s.Pool.Placement.Available.Count() {
		s.discardFill(frame, now)
	}
}
