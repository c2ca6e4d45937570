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
// its two messages. It repeats the truncation test from other origins, and causes no drop at a limit above 1.
//
// In the extended test, the gap frames precede the second truncation frame. That frame starts at
// the origin of a gap frame with a short echo, and so measures the limit. All origins with a short echo
// are then repeated at that limit, because they can have shown another peer with a lower one.
// In the other test, gap frames replace the second truncation frame if the first was truncated.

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
	// Budget is the length of the truncation frame up to its message on GapChannel, or 0 if no gap frame may follow.
	Budget int
	// PeerCount is the number of tested peers at that frame, or 0 if only RepeatedOrigins remain to be tested.
	PeerCount int `cbor:",omitempty"`
	// IsSingle is true if the frame has no idle time after it. Unless the test is extended, only one gap frame then follows.
	IsSingle bool `cbor:",omitempty"`
	// IsQueued is true until the latest gap frame is released. If it is abandoned instead, none can follow it.
	IsQueued bool
	// TruncatedOrigin, unless nil, is the first of RepeatedOrigins. It is reset once all of them have been repeated.
	TruncatedOrigin *measurement.PeerIndex `cbor:",omitempty"`
	// RepeatedOrigins holds the origins of the gap frames whose short echoes preceded the second truncation frame.
	RepeatedOrigins []measurement.PeerIndex `cbor:",omitempty"`
	// RepeatCount is the number of times that the minimum limit test has repeated the second truncation frame.
	RepeatCount int `cbor:",omitempty"`
}

func (r *releaser) isTestExtended() bool { return r.calibrator.IsTestExtended() }

// needsGapChannel reports whether gap frames will follow the next truncation frame.
func (e *Executor) needsGapChannel() bool {
	isFirst := e.calibrator.CountMissingFrames() > 1
	if !e.releaser.isTestExtended() {
		return isFirst && e.hasTimeForGapFrames()
	}
	// The second frame repeats the gap frames that a fault or a lower budget has ended, and those with a short echo.
	// The rest of a frame that a usable limit has truncated cannot fill a gap at budget.MinLimit.
	test := &e.record.GapTest
	return (e.releaser.needsAllOrigins() || test.TruncatedOrigin != nil) && (isFirst || test.Budget != budget.MinLimit)
}

// needsAllOrigins reports whether the gap frames so far have not tested the budget. The rest of a truncated frame can have filled their gap.
func (r *releaser) needsAllOrigins() bool {
	return r.record.GapTest.Budget != r.rules.budget || r.calibrator.HasTruncatedFrame()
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
	switch {
	case e.sweep.Settings.ReusedChannels:
		frameCount = min(maxExtendedFrameCount, test.PeerCount) + len(e.releaser.listRepeatedOrigins())
	case e.calibrator.NeedsMinLimitTest():
		frameCount = max(maxGapFrameCount, len(e.releaser.listRepeatedOrigins()))
	case test.IsSingle:
		frameCount = 1
	}
	return test.Budget == e.rules.budget && int(test.Previous.ReleaseSequence) < frameCount
}

// listRepeatedOrigins returns the origins of the first gap frames that follow the latest truncation frame.
func (r *releaser) listRepeatedOrigins() (origins []measurement.PeerIndex) {
	if r.calibrator.CountMissingFrames() == 0 {
		origins = r.record.GapTest.RepeatedOrigins
	}
	if r.calibrator.NeedsMinLimitTest() {
		return r.listMinLimitOrigins(origins)
	}
	return origins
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

// recordGapRelease runs when the truncation frame or gap frame of b is released.
func (r *releaser) recordGapRelease(b *batch) {
	test := &r.record.GapTest
	if b.GapChannel == 0 {
		if test.TruncatedOrigin != nil { // the short echo arrived while b was queued
			r.endGapFrames()
		}
		return
	}
	if !b.isGapFrame() {
		if test.PeerCount = int(r.rules.tested.Count()); !r.needsAllOrigins() {
			test.PeerCount = 0
		}
		test.GapChannel, test.Budget = b.GapChannel, b.countReleases()
	}
	test.Previous, test.IsQueued, r.changes[state.SweepKey] = b.Slot, false, &r.record
}

// endGapFrames runs if a gap frame was abandoned, or if few peers have echoed it. Its channels may have expired.
// It also runs after a short echo of the first gap frame.
func (r *releaser) endGapFrames() {
	r.record.GapTest.Budget, r.record.GapTest.IsQueued, r.changes[state.SweepKey] = 0, false, &r.record
}

// moveGapChannel runs when an echo of the truncation frame of b has lowered the budget.
// A peer with a still lower limit has dropped the last message within that budget.
func (r *releaser) moveGapChannel(b *batch, now time.Time) {
	if b.HasSpread || r.rules.budget < budget.MinLimit { // the channels of a frame that has spread can be canaries
		return
	}
	test := &r.record.GapTest
	if b.GapChannel == 0 {
		if slices.ContainsFunc(r.batches, func(other *batch) bool { return other != b && other.Slot.Channel == b.Slot.Channel }) {
			return
		}
		r.chains.tails = slices.DeleteFunc(r.chains.tails, func(tail *batch) bool { return tail == b })
		b.IsContinued, test.IsSingle, test.Previous, test.PeerCount = true, true, b.Slot, int(r.rules.tested.Count())
		r.saveBatch(b)
	}
	test.GapChannel, test.Budget, r.changes[state.SweepKey] = b.Slot.Channel+uint64(r.rules.budget-1), r.rules.budget, &r.record
	for _, next := range r.listUnreleased() {
		if next.IsTruncationTest {
			r.abandonBatch(next, now)
		}
	}
}

// recordShortGapEcho takes a short echo of the gap frame of b, which does not show by how much the limit is lower.
func (r *releaser) recordShortGapEcho(b *batch) {
	test, isBeforeSecondFrame := &r.record.GapTest, r.calibrator.CountMissingFrames() > 0
	isRecorded := len(b.Batch.Origins) > 0 && slices.Contains(test.RepeatedOrigins, b.Batch.Origins[0])
	switch gapIndex := int(b.GapChannel - b.Slot.Channel); {
	case gapIndex < budget.MinLimit:
		r.lowerBudget(gapIndex)
	case isRecorded && (isBeforeSecondFrame || b.GapChannel != test.GapChannel):
	case isBeforeSecondFrame && len(b.Batch.Origins) > 0:
		test.RepeatedOrigins = append(test.RepeatedOrigins, b.Batch.Origins[0])
		test.TruncatedOrigin, r.changes[state.SweepKey] = cmp.Or(test.TruncatedOrigin, new(b.Batch.Origins[0])), &r.record
		if b.Slot.ReleaseSequence == 1 { // at a limit of 1, the next gap frame would cause the third second with drops
			r.endGapFrames()
		}
	default:
		r.lowerBudget(budget.MinLimit)
	}
}

// checkTruncatedOrigin runs when the truncation frame or gap frame of b has spread. If the second truncation
// frame has not measured the limit that a gap frame has shown, only the lowest budget is safe.
func (r *releaser) checkTruncatedOrigin(b *batch, isObserved bool) {
	switch test := &r.record.GapTest; {
	case test.TruncatedOrigin == nil || r.calibrator.CountMissingFrames() > 0:
	case !b.isGapFrame() && b.countReleases() <= r.rules.budget:
		r.startMinLimitTest(b)
	case isObserved && b.GapChannel == test.GapChannel && test.Budget == r.rules.budget && int(b.Slot.ReleaseSequence) >= len(test.RepeatedOrigins):
		test.TruncatedOrigin, r.changes[state.SweepKey] = nil, &r.record
	}
}

// finishExtendedTest runs while no frame of the extended test remains to be queued.
func (e *Executor) finishExtendedTest() {
	if slices.ContainsFunc(e.batches, func(b *batch) bool { return b.IsTruncationTest && b.state < batchFinished }) {
		return
	}
	if e.record.GapTest.TruncatedOrigin != nil { // a fault or a lower budget has ended the repetition
		e.releaser.lowerBudget(budget.MinLimit)
	}
	if e.calibrator.NeedsMinLimitTest() {
		e.releaser.finishMinLimitTest()
	} else if e.rules.budget <= max(e.record.GapTest.Budget, budget.MinLimit) {
		e.calibrator.RecordExtendedTest()
	}
}

// findRequiredOrigin returns the peer at which the frame of b must start, or nil.
func (r *releaser) findRequiredOrigin(b *batch) *measurement.PeerIndex {
	switch repeated := r.listRepeatedOrigins(); {
	case !b.IsTruncationTest || len(b.Batch.Origins) > 0:
	case !b.isGapFrame():
		return r.record.GapTest.TruncatedOrigin
	case int(b.Slot.ReleaseSequence) <= len(repeated):
		return &repeated[b.Slot.ReleaseSequence-1]
	}
	return nil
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
