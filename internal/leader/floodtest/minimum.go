package floodtest

import (
	"slices"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
)

// The minimum limit test looks for a hidden peer whose limit is below budget.MinLimit. It is an extended test whose gap frames
// first repeat the origins of earlier short echoes. It runs once the budget has fallen to budget.MinLimit, and after a refusal.

const (
	// minLimitFrameCount gap frames look for a peer that jitter has made the first to deliver only some frames.
	minLimitFrameCount = 16
	// retryFrameCount replaces minLimitFrameCount if that peer has caused a refusal, and so is probably present.
	retryFrameCount = 64
	// maxFrameRepeatCount limits the repetitions of the second truncation frame, so that frequent faults cannot block a sweep.
	maxFrameRepeatCount = 3
)

// listMinLimitOrigins returns repeated and the saved origins of short echoes, cycled up to the frame count of the test.
func (t *Test) listMinLimitOrigins(repeated []measurement.PeerIndex) []measurement.PeerIndex {
	saved := slices.DeleteFunc(t.Calibrator.ListShortEchoOrigins(), func(origin measurement.PeerIndex) bool {
		return slices.Contains(repeated, origin) || !t.Pool.Tested.Test(uint(origin))
	})
	origins, frameCount := slices.Concat(repeated, saved), minLimitFrameCount
	if t.Calibrator.HasFoundUnusableLimit() {
		frameCount = retryFrameCount
	}
	for index := 0; len(origins) > 0 && len(origins) < frameCount; index++ {
		origins = append(origins, origins[index])
	}
	return origins
}

// startMinLimitTest sets the lowest budget, and moves the gap channel to test that budget with the truncation frame of frame.
func (t *Test) startMinLimitTest(frame *source.Entry) {
	if t.LowerLimit(budget.MinLimit); frame.HasSpread || getGapChannel(frame) == 0 {
		return
	}
	test := &t.gaps
	test.GapChannel, test.Budget = frame.Slot.Channel+budget.MinLimit-1, budget.MinLimit
	t.saveGaps()
}

// finishMinLimitTest runs when all frames have spread. If their gap frames have not tested the budget, the channels of
// the second truncation frame can have expired. That frame is then repeated at the lowest budget, after its penalty period.
func (t *Test) finishMinLimitTest() {
	switch test := &t.gaps; {
	case !t.IsCalibrated(), t.GetLimit() != t.Calibrator.GetBudget(), t.GetLimit() < budget.MinLimit: // the calibrator's next step decides
	case test.Budget == t.GetLimit(), test.RepeatCount == maxFrameRepeatCount:
		t.Calibrator.EndMinLimitTest()
	default:
		t.assumeMinLimit()
		t.Calibrator.RepeatLastFrame()
		test.RepeatCount++
		t.saveGaps()
	}
}

// assumeMinLimit sets the lowest budget although no short echo requires it.
func (t *Test) assumeMinLimit() {
	if t.GetLimit() > budget.MinLimit {
		t.Logger.Warn("the minimum limit test was interrupted; lowering the budget of this sweep", "sweep", t.Sweep.ID, "budget", budget.MinLimit)
		t.Calibrator.AssumeMinLimit()
		t.ApplyLimit()
	}
}
