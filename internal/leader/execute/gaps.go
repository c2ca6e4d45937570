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

func (e *Executor) queueGapFrame(now time.Time) *batch {
	b, test := e.queueFrame(1, now), &e.record.GapTest
	b.Slot, b.GapChannel = measurement.Slot{Channel: test.Previous.Channel, ReleaseSequence: test.Previous.ReleaseSequence + 1}, test.GapChannel
	return b
}

// recordGapRelease runs when the frame of b, which has a GapChannel, is released.
func (r *releaser) recordGapRelease(b *batch) {
	if b.Slot.ReleaseSequence == 0 {
		r.record.GapTest = gapTest{GapChannel: b.GapChannel, Budget: b.SeedCount + 1}
	}
	r.record.GapTest.Previous, r.changes[state.SweepKey] = b.Slot, &r.record
}

// endGapFrames runs if few peers have echoed a gap frame. Its channels may have expired.
func (r *releaser) endGapFrames() { r.record.GapTest, r.changes[state.SweepKey] = gapTest{}, &r.record }

func (b *batch) isGapFrame() bool { return b.GapChannel != 0 && b.Slot.ReleaseSequence > 0 }
