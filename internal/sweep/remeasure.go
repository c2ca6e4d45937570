package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/sweep/infer"
)

// remeasurementTimeout is the longest time that noisy timing adds to a sweep.
const remeasurementTimeout = 30 * time.Second

// remeasurement repeats the proofs of links whose delay bounds are wide.
type remeasurement struct {
	repetition
	deadline time.Time
}

// continueRemeasurement starts a pass if none is running and the delays need one. It
// reports whether a pass is then running.
func (e *Engine) continueRemeasurement() bool {
	r, now := &e.remeasurement, e.state.GetTime()
	if r.deadline.IsZero() {
		r.deadline = now.Add(remeasurementTimeout)
	}
	if !now.Before(r.deadline) {
		return false
	}
	usable := e.selectUsableMembers()
	isRunning := func() bool {
		r.links = slices.DeleteFunc(r.links, func(link *infer.History) bool { return !usable.Contains(link.A) || !usable.Contains(link.B) })
		return float64(len(r.listRequests(false))) > leftoverShare*float64(e.work.linkCount)
	}
	if !isRunning() {
		r.repetition = repetition{e.listImpreciseLinks(), now}
	}
	return isRunning()
}

// listImpreciseLinks returns the proved links without a timed proof, and those with wide
// bounds if the timing was noisy.
func (e *Engine) listImpreciseLinks() []*infer.History {
	proved, err := e.collectProvedMap()
	if err != nil {
		return nil // BuildSnapshot reports it
	}
	if len(proved.delayReasons) > 0 {
		return slices.Clone(proved.imprecise)
	}
	return slices.DeleteFunc(slices.Clone(proved.imprecise), func(link *infer.History) bool { return e.sumTimingWeights(link) > 0 })
}
