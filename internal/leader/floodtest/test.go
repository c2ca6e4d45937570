// Package floodtest finds the flood limits of hidden peers, before any other frame or batch can close their links.
//
// A truncation frame has the whole budget, and a peer with a lower limit relays only a prefix of it.
// calibrate.TruncationState holds what outlasts a sweep. docs/calibration.md has the method.
package floodtest

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
)

// maxClockSeedCount seeds complete two clock tests.
const maxClockSeedCount = 4

// Test is the source of the truncation frames and the gap frames.
type Test struct {
	*source.Base
	gaps gapRecord
	// echoed holds the peers that have echoed the latest frame.
	echoed         bitset.BitSet
	clockSeedCount int
}

// Start takes over the gap frames that an earlier leader has saved for the sweep.
func (t *Test) Start(saved map[string][]byte) error {
	err := state.DecodeValue(saved, state.FloodTestKey, &t.gaps)
	if t.gaps.Sweep != t.Sweep.ID {
		t.gaps = gapRecord{Sweep: t.Sweep.ID}
	}
	return err
}

func (t *Test) saveGaps() { t.Pool.Issuer.Changes[state.FloodTestKey] = &t.gaps }

// OwnsKind implements source.Source.
func (*Test) OwnsKind(kind source.Kind) bool { return kind.IsFloodTest() }

// IsRunning reports whether the test must continue before any other source gets a turn.
func (t *Test) IsRunning() bool { return t.Calibrator.NeedsMinLimitTest() || t.needsFrame() }

// needsFrame reports whether a frame of the test must be queued or released.
func (t *Test) needsFrame() bool {
	queued := slices.DeleteFunc(t.ListQueued(), func(entry *source.Entry) bool { return !entry.Kind.IsFloodTest() })
	return t.Calibrator.CountMissingFrames() > len(queued) || t.Calibrator.HasInheritedFrames() || t.needsGapFrame()
}

// Step queues the next frame if one is due. No frame precedes the beacon.
func (t *Test) Step(hasBeacon bool, now time.Time) {
	isExtended := t.Calibrator.IsTestExtended()
	if isExtended && !t.needsFrame() {
		t.finishExtendedTest()
	}
	if !t.Calibrator.CanReleaseFrame() || !hasBeacon || !t.needsFrame() || len(t.ListQueued()) > 0 {
		return
	}
	_, haveReleasesSpread := t.Guard.GetBurstTime()
	switch isExtended, startAt := t.Calibrator.IsTestExtended(), t.PredictRelease(now); {
	case t.needsClockSeed():
		if haveReleasesSpread {
			t.clockSeedCount++
			t.QueueSeed(now)
		}
	case t.Calibrator.CountMissingFrames() == 0, (isExtended || t.Calibrator.HasTruncatedFrame()) && t.needsGapFrame():
		t.queueGapFrame(now)
	case isExtended && !haveReleasesSpread: // the echoes of the previous frame determine the next
	case isExtended && t.Calibrator.HasRecentFrame():
	case t.needsGapChannel():
		t.QueueFrame(source.KindGapStart, t.AllocateKeys(t.GetLimit()), now).IsContinued = true
	case t.needsGapFrame(): // gap frames need not wait for the path reserve of this one
		t.QueueFrame(source.KindTruncation, t.AllocateKeys(t.GetLimit()-gapFrameLength), now)
	default:
		frame := t.QueueFrame(source.KindTruncation, t.AllocateKeys(t.GetLimit()), now)
		frame.IsContinued = true
		t.StartChain(frame, startAt)
	}
}

// needsClockSeed reports whether a seed should test the clocks before the next gap frame. The gap frames
// and the fills then follow each other a quarter sooner, unless they wait for the path reserve.
func (t *Test) needsClockSeed() bool {
	return !t.AreClocksTested() && t.clockSeedCount < maxClockSeedCount && t.Sweep.ReusesChannels() && t.needsGapFrame() &&
		!t.Calibrator.NeedsMinLimitTest() && t.Guard.PathReserve == 0
}

// PrepareRelease shortens frame to the budget. The parts of a truncated frame can cause two seconds with drops on one link.
// A second frame that does not wait for the penalty period therefore gets a length that causes none.
func (t *Test) PrepareRelease(frame *source.Entry, _, _ time.Time) bool {
	length := t.GetLimit()
	if !t.Calibrator.IsTestExtended() && t.Calibrator.HasTruncatedFrame() {
		length = min(length, budget.MinLimit)
	}
	if len(frame.Keys) > length {
		if frame.Keys = frame.Keys[:length]; length < budget.MinLimit {
			frame.Kind = source.KindTruncation
		}
	}
	return true
}

// SelectOrigins repeats the origin of a short echo. In the extended test, each gap frame has one origin.
func (t *Test) SelectOrigins(frame *source.Entry, candidates []measurement.PeerIndex, isAwaited func(measurement.PeerIndex) bool) ([]measurement.PeerIndex, bool) {
	switch origin := t.findRequiredOrigin(frame); {
	case origin != nil && isAwaited(*origin):
		return slices.DeleteFunc(candidates, func(peer measurement.PeerIndex) bool { return peer != *origin }), true
	case frame.Kind == source.KindGap && t.Calibrator.IsTestExtended():
		return chooseGapOrigin(frame, candidates), true
	}
	return nil, false
}

// RecordInjection saves the intent to inject frame. The rounding spares most steps a save.
func (t *Test) RecordInjection(frame *source.Entry, now time.Time) {
	frameID := frame.Batch.ID
	if frame.Kind == source.KindGap && t.Calibrator.IsTestExtended() { // otherwise it can replace the second frame
		frameID = 0
	}
	t.Calibrator.RecordFrame(frameID, t.Pool.Anchor.Convert(now).Truncate(time.Second).Add(time.Second))
}

// RecordEchoes lowers the budget, or starts a search for the limit, if an echo is short.
func (t *Test) RecordEchoes(frame *source.Entry, peers []measurement.PeerIndex, length int, now time.Time) {
	for _, peer := range peers {
		t.echoed.Set(uint(peer))
	}
	if length == 0 || length >= t.getLength(frame) {
		return
	}
	originCount := source.CountFrameOrigins(t.Pool.Tested.Count())
	if frame.Kind == source.KindGap && t.Sweep.ReusesChannels() { // any others are isolated
		originCount = 1
	}
	for _, origin := range frame.Batch.Origins[:min(len(frame.Batch.Origins), originCount)] {
		t.Calibrator.RecordShortEchoOrigin(origin)
	}
	if frame.Kind == source.KindGap {
		t.recordShortGapEcho(frame)
	} else {
		t.LowerLimit(length)
		t.moveGapChannel(frame, now)
	}
}

// getLength is below the number of the frame's keys if the budget has fallen since its release.
func (t *Test) getLength(frame *source.Entry) int { return min(len(frame.Keys), t.GetLimit()) }

// RecordSpread gives the calibrator the outcome of frame.
func (t *Test) RecordSpread(frame *source.Entry, now time.Time) {
	isObserved, isGap := 2*t.echoed.Count() >= t.Pool.Placement.Available.Count(), frame.Kind == source.KindGap
	t.checkTruncatedOrigin(frame, isObserved)
	t.Calibrator.EndFrame(frame.Batch.ID, t.getLength(frame), isObserved)
	if !isObserved && isGap && getGapChannel(frame) == t.gaps.GapChannel {
		t.endGapFrames()
	} else if t.Calibrator.CountMissingFrames() > 0 && !isGap {
		t.PingWitnesses(now)
	}
}

// FindSpareChannels returns the consecutive channels of a frame that has spread, on which no later frame or batch is released.
func (t *Test) FindSpareChannels(frame *source.Entry) (first uint64, count int) {
	first, count = frame.Slot.Channel, len(frame.Keys)
	if getGapChannel(frame) != 0 {
		count--
	}
	if count = min(count, t.GetLimit()); t.gaps.Previous.Channel == first {
		count = min(count, int(t.gaps.GapChannel-first))
	}
	if frame.IsContinued {
		return first + 1, count - 1
	}
	return first, count
}
