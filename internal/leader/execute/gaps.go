package execute

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
)

// A peer that has dropped the last message of a truncation frame has a gap in that message's channel.
// A gap frame continues the first and the last channel of the frame, so that peer relays only one of
// its two messages. It repeats the truncation test from other origins, and causes no drop.
//
// In the extended test, the gap frames precede the second truncation frame. That frame starts at
// the origin of a gap frame with a short echo, and so measures the limit.

const (
	gapFrameLength = 2
	// maxGapFrameCount frames fit into the path reserve of the second truncation frame.
	maxGapFrameCount = 6
	// maxExtendedFrameCount limits the gap frames that follow one truncation frame in the extended test.
	maxExtendedFrameCount = 64
)

// gapTest is the saved state of the gap frames.
type gapTest struct {
	// Previous is the slot of the latest frame whose last message was on GapChannel.
	Previous   measurement.Slot
	GapChannel uint64
	// Budget is the length of the frame that started GapChannel, or 0 if no gap frame may follow.
	Budget int
	// PeerCount is the number of tested peers at that frame.
	PeerCount int `cbor:",omitempty"`
	// IsQueued is true until the latest gap frame is released. If it is abandoned instead, none can follow it.
	IsQueued bool
	// TruncatedOrigin, unless nil, is the origin of a gap frame whose short echo preceded the second truncation frame.
	TruncatedOrigin *measurement.PeerIndex `cbor:",omitempty"`
}

// isTestExtended reports whether the sweep runs the extended test. Reused channels take far longer than that test.
func (r *releaser) isTestExtended() bool { return r.sweep.Settings.ReusedChannels }

// needsGapChannel reports whether gap frames will follow the next truncation frame.
func (e *Executor) needsGapChannel() bool {
	isFirst := e.calibrator.CountMissingFrames() > 1
	if !e.releaser.isTestExtended() {
		return isFirst && e.hasTimeForGapFrames()
	}
	// The second frame repeats the gap frames that a fault or a lower budget has ended. Those can only lower the budget to budget.MinLimit.
	return e.record.GapTest.Budget != e.rules.budget && (isFirst || e.rules.budget > budget.MinLimit)
}

// hasTimeForGapFrames reports whether the first batch will wait for the path reserve of the truncation frames.
func (e *Executor) hasTimeForGapFrames() bool {
	return pacing.ShouldShareWindows(&e.guard) && e.rules.budget >= 2*budget.MinLimit
}

// needsGapFrame reports whether a further gap frame must be released. Those within the path reserve fit
// into one flood window, because a peer that gets the first late relays the others with it.
func (e *Executor) needsGapFrame() bool {
	test := &e.record.GapTest
	frameCount := min(maxGapFrameCount, test.Budget/gapFrameLength)
	if e.releaser.isTestExtended() {
		frameCount = min(maxExtendedFrameCount, test.PeerCount)
	}
	return test.Budget == e.rules.budget && test.TruncatedOrigin == nil && int(test.Previous.ReleaseSequence) < frameCount
}

// queueGapFrame requires an empty queue. It waits until the release is due, so that a leader change rarely abandons the frame.
func (e *Executor) queueGapFrame(now time.Time) {
	test := &e.record.GapTest
	if test.IsQueued {
		e.releaser.endGapFrames()
		return
	}
	if earliest, isKnown := e.guard.GetBurstTime(); !isKnown || earliest.Sub(now) > e.getReleaseLead() {
		return
	}
	if e.releaser.isTestExtended() && e.guard.SumOverlap(now.Add(e.getReleaseLead()))+gapFrameLength > e.rules.budget {
		return
	}
	b := e.queueFrame(1, now)
	b.IsTruncationTest, b.IsContinued, test.IsQueued, e.changes[state.SweepKey] = true, true, true, &e.record
	b.Slot, b.GapChannel = measurement.Slot{Channel: test.Previous.Channel, ReleaseSequence: test.Previous.ReleaseSequence + 1}, test.GapChannel
}

// recordGapRelease runs when the frame of b, which has a GapChannel, is released.
func (r *releaser) recordGapRelease(b *batch) {
	if b.Slot.ReleaseSequence == 0 {
		r.record.GapTest = gapTest{GapChannel: b.GapChannel, Budget: b.SeedCount + 1, PeerCount: int(r.rules.tested.Count())}
	}
	r.record.GapTest.Previous, r.record.GapTest.IsQueued, r.changes[state.SweepKey] = b.Slot, false, &r.record
}

// endGapFrames runs if a gap frame was abandoned, or if few peers have echoed it. Its channels may have expired.
func (r *releaser) endGapFrames() {
	if r.record.GapTest.TruncatedOrigin == nil {
		r.record.GapTest, r.changes[state.SweepKey] = gapTest{}, &r.record
	}
}

// recordShortGapEcho takes a short echo of the gap frame of b, which does not show by how much the limit is lower.
func (r *releaser) recordShortGapEcho(b *batch) {
	switch test := &r.record.GapTest; {
	case test.TruncatedOrigin != nil:
	case r.calibrator.CountMissingFrames() > 0 && test.Budget == r.rules.budget && len(b.Batch.Origins) > 0:
		test.TruncatedOrigin, r.changes[state.SweepKey] = new(b.Batch.Origins[0]), &r.record
	default:
		r.lowerBudget(budget.MinLimit)
	}
}

// checkTruncatedOrigin runs when a truncation frame has spread. If the second has not measured
// the limit that a gap frame has shown, only the lowest budget is safe.
func (r *releaser) checkTruncatedOrigin() {
	if test := &r.record.GapTest; test.TruncatedOrigin != nil && test.Budget == r.rules.budget && r.calibrator.CountMissingFrames() == 0 {
		r.lowerBudget(budget.MinLimit)
	}
}

// chooseGapOrigin returns one of candidates. The gap frames of a channel take them in one pseudorandom order.
func chooseGapOrigin(b *batch, candidates []measurement.PeerIndex) []measurement.PeerIndex {
	if len(candidates) == 0 {
		return nil
	}
	hashPeer := func(peer measurement.PeerIndex) uint64 { return rand.NewPCG(b.Slot.Channel, uint64(peer)).Uint64() }
	slices.SortFunc(candidates, func(first, second measurement.PeerIndex) int { return cmp.Compare(hashPeer(first), hashPeer(second)) })
	return candidates[int(b.Slot.ReleaseSequence)%len(candidates):][:1]
}

func (b *batch) isGapFrame() bool { return b.GapChannel != 0 && b.Slot.ReleaseSequence > 0 }
