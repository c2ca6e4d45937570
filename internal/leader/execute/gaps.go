package execute

import (
	"time"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
)

// A peer that has dropped the last message of a truncation frame has a gap in that message's channel.
// A gap frame continues the first and the last channel of the frame, so that peer relays only one of
// its two messages. It repeats the truncation test from other origins, and causes no drop.

const (
	gapFrameLength = 2
	// maxGapFrameCount frames fit into the path reserve of the second truncation frame.
	maxGapFrameCount = 6
)

// gapTest is the saved state of the gap frames.
type gapTest struct {
	// Previous is the slot of the latest frame whose last message was on GapChannel.
	Previous   measurement.Slot
	GapChannel uint64
	// Budget is the length of the frame that started GapChannel, or 0 if no gap frame may follow.
	Budget int
	// IsQueued is true until the latest gap frame is released. If it is abandoned instead, none can follow it.
	IsQueued bool
}

// hasTimeForGapFrames reports whether the first batch will wait for the path reserve of the truncation frames.
func (e *Executor) hasTimeForGapFrames() bool {
	return pacing.ShouldShareWindows(&e.guard) && e.rules.budget >= 2*budget.MinLimit
}

// needsGapFrame reports whether a further gap frame must be released. All of them fit into one
// flood window, because a peer that gets the first late relays the others with it.
func (e *Executor) needsGapFrame() bool {
	test := &e.record.GapTest
	return test.Budget == e.rules.budget && int(test.Previous.ReleaseSequence) < min(maxGapFrameCount, test.Budget/gapFrameLength)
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
	b := e.queueFrame(1, now)
	b.IsTruncationTest, b.IsContinued, test.IsQueued, e.changes[state.SweepKey] = true, true, true, &e.record
	b.Slot, b.GapChannel = measurement.Slot{Channel: test.Previous.Channel, ReleaseSequence: test.Previous.ReleaseSequence + 1}, test.GapChannel
}

// recordGapRelease runs when the frame of b, which has a GapChannel, is released.
func (r *releaser) recordGapRelease(b *batch) {
	if b.Slot.ReleaseSequence == 0 {
		r.record.GapTest = gapTest{GapChannel: b.GapChannel, Budget: b.SeedCount + 1}
	}
	r.record.GapTest.Previous, r.record.GapTest.IsQueued, r.changes[state.SweepKey] = b.Slot, false, &r.record
}

// endGapFrames runs if a gap frame was abandoned, or if few peers have echoed it. Its channels may have expired.
func (r *releaser) endGapFrames() { r.record.GapTest, r.changes[state.SweepKey] = gapTest{}, &r.record }

func (b *batch) isGapFrame() bool { return b.GapChannel != 0 && b.Slot.ReleaseSequence > 0 }
