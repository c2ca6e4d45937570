package floodtest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/leader/source"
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

// gapRecord is the saved state of the gap frames.
type gapRecord struct {
	Sweep measurement.SweepID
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

// needsGapChannel reports whether gap frames will follow the next truncation frame.
func (t *Test) needsGapChannel() bool {
	isFirst := t.Calibrator.CountMissingFrames() > 1
	if !t.Calibrator.IsTestExtended() {
		return isFirst && t.hasTimeForGapFrames()
	}
	// The second frame repeats the gap frames that a fault or a lower budget has ended, and those with a short echo.
	// The rest of a frame that a usable limit has truncated cannot fill a gap at budget.MinLimit.
	test := &t.gaps
	return (t.needsAllOrigins() || test.TruncatedOrigin != nil) && (isFirst || test.Budget != budget.MinLimit)
}

// needsAllOrigins reports whether the gap frames so far have not tested the budget. The rest of a truncated frame can have filled their gap.
func (t *Test) needsAllOrigins() bool {
	return t.gaps.Budget != t.GetLimit() || t.Calibrator.HasTruncatedFrame()
}

// hasTimeForGapFrames reports whether the first batch will wait for the path reserve of the truncation frames.
func (t *Test) hasTimeForGapFrames() bool {
	return pacing.ShouldShareWindows(t.Guard) && t.GetLimit() >= 2*budget.MinLimit
}

// needsGapFrame reports whether a further gap frame must be released. Those within the path reserve fit
// into one flood window, because a peer that gets the first late relays the others with it.
func (t *Test) needsGapFrame() bool {
	test := &t.gaps
	frameCount := min(maxGapFrameCount, test.Budget/gapFrameLength)
	switch {
	case t.Sweep.Settings.ReusedChannels:
		frameCount = min(maxExtendedFrameCount, test.PeerCount) + len(t.listRepeatedOrigins())
	case t.Calibrator.NeedsMinLimitTest():
		frameCount = max(maxGapFrameCount, len(t.listRepeatedOrigins()))
	case test.IsSingle:
		frameCount = 1
	}
	return test.Budget == t.GetLimit() && int(test.Previous.ReleaseSequence) < frameCount
}

// listRepeatedOrigins returns the origins of the first gap frames that follow the latest truncation frame.
func (t *Test) listRepeatedOrigins() (origins []measurement.PeerIndex) {
	if t.Calibrator.CountMissingFrames() == 0 {
		origins = t.gaps.RepeatedOrigins
	}
	if t.Calibrator.NeedsMinLimitTest() {
		return t.listMinLimitOrigins(origins)
	}
	return origins
}

// queueGapFrame requires an empty queue. It waits until the release is due, so that a leader change rarely abandons the frame.
func (t *Test) queueGapFrame(now time.Time) {
	test := &t.gaps
	if test.IsQueued {
		t.endGapFrames()
		return
	}
	if earliest, isKnown := t.Guard.GetBurstTime(); !isKnown || earliest.Sub(now) > t.GetReleaseLead() {
		return
	}
	if t.Calibrator.IsTestExtended() && t.Guard.SumOverlap(now.Add(t.GetReleaseLead()))+gapFrameLength > t.GetLimit() {
		return
	}
	t.AllocateChannel() // each frame takes a channel number, which varies the origins of later ones
	sequence := test.Previous.ReleaseSequence + 1
	keys := []measurement.Key{{Channel: test.Previous.Channel, Sequence: sequence}, {Channel: test.GapChannel, Sequence: sequence}}
	t.QueueFrame(source.KindGap, keys, now).IsContinued, test.IsQueued = true, true
	t.saveGaps()
}

// RecordRelease notes the channels that the next gap frame continues.
func (t *Test) RecordRelease(frame *source.Entry, _ time.Time) {
	t.echoed.ClearAll()
	test := &t.gaps
	if getGapChannel(frame) == 0 {
		if test.TruncatedOrigin != nil { // the short echo arrived while frame was queued
			t.endGapFrames()
		}
		return
	}
	if frame.Kind != source.KindGap {
		if test.PeerCount = int(t.Pool.Tested.Count()); !t.needsAllOrigins() {
			test.PeerCount = 0
		}
		test.GapChannel, test.Budget = getGapChannel(frame), len(frame.Keys)
	}
	test.Previous, test.IsQueued = frame.Slot, false
	t.saveGaps()
}

// endGapFrames runs if a gap frame was abandoned, or if few peers have echoed it. Its channels may have expired.
// It also runs after a short echo of the first gap frame.
func (t *Test) endGapFrames() {
	t.gaps.Budget, t.gaps.IsQueued = 0, false
	t.saveGaps()
}

// moveGapChannel runs when an echo of frame has lowered the budget.
// A peer with a still lower limit has dropped the last message within that budget.
func (t *Test) moveGapChannel(frame *source.Entry, now time.Time) {
	if frame.HasSpread || t.GetLimit() < budget.MinLimit { // the channels of a frame that has spread can be canaries
		return
	}
	test := &t.gaps
	if getGapChannel(frame) == 0 {
		if slices.ContainsFunc(t.ListEntries(), func(other *source.Entry) bool { return other != frame && other.Slot.Channel == frame.Slot.Channel }) {
			return
		}
		t.EndChain(frame)
		frame.IsContinued, test.IsSingle, test.Previous, test.PeerCount = true, true, frame.Slot, int(t.Pool.Tested.Count())
		t.SaveEntry(frame)
	}
	test.GapChannel, test.Budget = frame.Slot.Channel+uint64(t.GetLimit()-1), t.GetLimit()
	t.saveGaps()
	for _, next := range t.ListQueued() {
		if next.Kind.IsFloodTest() {
			t.AbandonEntry(next, now)
		}
	}
}

// recordShortGapEcho takes a short echo of frame, which does not show by how much the limit is lower.
func (t *Test) recordShortGapEcho(frame *source.Entry) {
	test, isBeforeSecondFrame := &t.gaps, t.Calibrator.CountMissingFrames() > 0
	isRecorded := len(frame.Batch.Origins) > 0 && slices.Contains(test.RepeatedOrigins, frame.Batch.Origins[0])
	switch gapIndex := int(getGapChannel(frame) - frame.Slot.Channel); {
	case gapIndex < budget.MinLimit:
		t.LowerLimit(gapIndex)
	case isRecorded && (isBeforeSecondFrame || getGapChannel(frame) != test.GapChannel):
	case isBeforeSecondFrame && len(frame.Batch.Origins) > 0:
		test.RepeatedOrigins = append(test.RepeatedOrigins, frame.Batch.Origins[0])
		test.TruncatedOrigin = cmp.Or(test.TruncatedOrigin, new(frame.Batch.Origins[0]))
		t.saveGaps()
		if frame.Slot.ReleaseSequence == 1 { // at a limit of 1, the next gap frame would cause the third second with drops
			t.endGapFrames()
		}
	default:
		t.LowerLimit(budget.MinLimit)
	}
}

// checkTruncatedOrigin runs when frame has spread. If the second truncation
// frame has not measured the limit that a gap frame has shown, only the lowest budget is safe.
func (t *Test) checkTruncatedOrigin(frame *source.Entry, isObserved bool) {
	switch test := &t.gaps; {
	case test.TruncatedOrigin == nil || t.Calibrator.CountMissingFrames() > 0:
	case frame.Kind != source.KindGap && len(frame.Keys) <= t.GetLimit():
		t.startMinLimitTest(frame)
	case isObserved && getGapChannel(frame) == test.GapChannel && test.Budget == t.GetLimit() && int(frame.Slot.ReleaseSequence) >= len(test.RepeatedOrigins):
		test.TruncatedOrigin = nil
		t.saveGaps()
	}
}

// finishExtendedTest runs while no frame of the extended test remains to be queued.
func (t *Test) finishExtendedTest() {
	if slices.ContainsFunc(t.ListEntries(), func(entry *source.Entry) bool { return entry.Kind.IsFloodTest() && entry.State < source.Finished }) {
		return
	}
	if t.gaps.TruncatedOrigin != nil { // a fault or a lower budget has ended the repetition
		t.LowerLimit(budget.MinLimit)
	}
	if t.Calibrator.NeedsMinLimitTest() {
		t.finishMinLimitTest()
	} else if t.GetLimit() <= max(t.gaps.Budget, budget.MinLimit) {
		t.Calibrator.RecordExtendedTest()
	}
}

// findRequiredOrigin returns the peer at which frame must start, or nil.
func (t *Test) findRequiredOrigin(frame *source.Entry) *measurement.PeerIndex {
	switch repeated := t.listRepeatedOrigins(); {
	case len(frame.Batch.Origins) > 0:
	case frame.Kind != source.KindGap:
		return t.gaps.TruncatedOrigin
	case int(frame.Slot.ReleaseSequence) <= len(repeated):
		return &repeated[frame.Slot.ReleaseSequence-1]
	}
	return nil
}

// chooseGapOrigin returns one of candidates. The gap frames of a channel take them in one pseudorandom order.
func chooseGapOrigin(frame *source.Entry, candidates []measurement.PeerIndex) []measurement.PeerIndex {
	if len(candidates) == 0 {
		return nil
	}
	hashPeer := func(peer measurement.PeerIndex) uint64 { return rand.NewPCG(frame.Slot.Channel, uint64(peer)).Uint64() }
	slices.SortFunc(candidates, func(first, second measurement.PeerIndex) int { return cmp.Compare(hashPeer(first), hashPeer(second)) })
	return candidates[int(frame.Slot.ReleaseSequence)%len(candidates):][:1]
}

// getGapChannel returns the channel of the last message of frame if gap frames continue it, and otherwise 0.
func getGapChannel(frame *source.Entry) uint64 {
	if frame.Kind == source.KindTruncation || !frame.Kind.IsFloodTest() {
		return 0
	}
	return frame.Keys[len(frame.Keys)-1].Channel
}
