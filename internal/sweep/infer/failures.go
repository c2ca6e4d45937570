package infer

import "slices"

// IsIntermittent reports whether the pair passed and failed in an order that neither
// the opening or closing of its link nor an unaccounted peer explains. With strictOnly
// a pass counts only if the sink was the sole holder, which also rules out a new link
// between two holders.
func (s *State) IsIntermittent(history *History, strictOnly bool) bool {
	runCount := 0
	for index := range history.failedRuns {
		if failed := &history.failedRuns[index]; s.hasUnexplainedPass(failed, strictOnly) {
			if runCount++; runCount == 2 || failed.isBrief() {
				return true
			}
		}
	}
	return runCount == 1 && history.failedRuns[0].isResumed && s.hasUnexplainedPass(&history.current, strictOnly)
}

// HasFailedOpenRun reports whether the pair passed in open batches only and was then shown
// absent. Its link has closed, or its markers crossed a peer that was not staged.
func (h *History) HasFailedOpenRun() bool {
	return slices.ContainsFunc(h.failedRuns, func(failed run) bool { return !failed.hasExclusivePass() })
}

// HasUnexplainedOpenRun is HasFailedOpenRun for runs that no unaccounted peer explains.
func (s *State) HasUnexplainedOpenRun(history *History) bool {
	return slices.ContainsFunc(history.failedRuns, func(failed run) bool { return !failed.hasExclusivePass() && s.hasUnexplainedPass(&failed, false) })
}

func (r *run) hasExclusivePass() bool {
	return slices.ContainsFunc(r.trials, func(tested trial) bool { return tested.isDirect && tested.layer.batch.isExclusive() })
}

func (s *State) hasUnexplainedPass(passes *run, strictOnly bool) bool {
	for index := range passes.trials {
		pass := &passes.trials[index]
		if (!strictOnly || pass.isSoleHolder) && pass.isDirect && pass.sightingCount > 0 && s.isCleared(pass) {
			return true
		}
	}
	return false
}

// WasOpenAtInstant reports whether the pair passed before the instant and was first
// shown absent after it. Its state at the instant is then unknown.
func (s *State) WasOpenAtInstant(history *History) bool {
	return slices.ContainsFunc(history.failedRuns, func(failed run) bool {
		return failed.getFirstBatch().releasedAt.Before(s.instant) && failed.refutedBy.checkedAt.After(s.instant)
	})
}
