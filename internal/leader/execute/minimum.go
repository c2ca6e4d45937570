package execute

import (
	"slices"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/state"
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
func (r *releaser) listMinLimitOrigins(repeated []measurement.PeerIndex) []measurement.PeerIndex {
	saved := slices.DeleteFunc(r.calibrator.ListShortEchoOrigins(), func(origin measurement.PeerIndex) bool {
		return slices.Contains(repeated, origin) || !r.rules.tested.Test(uint(origin))
	})
	origins, frameCount := slices.Concat(repeated, saved), minLimitFrameCount
	if r.calibrator.HasFoundUnusableLimit() {
		frameCount = retryFrameCount
	}
	for index := 0; len(origins) > 0 && len(origins) < frameCount; index++ {
		origins = append(origins, origins[index])
	}
	return origins
}

// startMinLimitTest sets the lowest budget, and moves the gap channel to test that budget with the truncation frame of b.
func (r *releaser) startMinLimitTest(b *batch) {
	if r.lowerBudget(budget.MinLimit); b.HasSpread || b.GapChannel == 0 {
		return
	}
	test := &r.record.GapTest
	test.GapChannel, test.Budget, r.changes[state.SweepKey] = b.Slot.Channel+budget.MinLimit-1, budget.MinLimit, &r.record
}

// finishMinLimitTest runs when all frames have spread. If their gap frames have not tested the budget, the channels of
// the second truncation frame can have expired. That frame is then repeated at the lowest budget, after its penalty period.
func (r *releaser) finishMinLimitTest() {
	switch test := &r.record.GapTest; {
	case !r.rules.isReady, r.rules.budget != r.calibrator.GetBudget(), r.rules.budget < budget.MinLimit: // the calibrator's next step decides
	case test.Budget == r.rules.budget, test.RepeatCount == maxFrameRepeatCount:
		r.calibrator.EndMinLimitTest()
	default:
		r.assumeMinLimit()
		r.calibrator.RepeatLastFrame()
		test.RepeatCount, r.changes[state.SweepKey] = test.RepeatCount+1, &r.record
	}
}

// assumeMinLimit sets the lowest budget although no short echo requires it.
func (r *releaser) assumeMinLimit() {
	if r.rules.budget > budget.MinLimit {
		r.logger.Warn("the minimum limit test was interrupted; lowering the budget of this sweep", "sweep", r.sweep.ID, "budget", budget.MinLimit)
		r.calibrator.AssumeMinLimit()
		r.applyBudget()
	}
}
