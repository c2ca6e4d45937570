package infer

import "slices"

// passFilter selects the passes that count as evidence of a hidden relay.
type passFilter struct {
	// strictOnly requires that the sink was the sole holder, which also rules out a new
	// link between two holders.
	strictOnly bool
	// batchCount is the number of batches, from the first, whose passes and verdicts count.
	batchCount int
}

// IsIntermittent reports whether the pair passed and failed in an order that neither
// the opening or closing of its link nor an unaccounted peer explains. With strictOnly
// a pass counts only if the sink was the sole holder.
func (s *State) IsIntermittent(history *History, strictOnly bool) bool {
	return s.isIntermittent(history, passFilter{strictOnly: strictOnly, batchCount: len(s.batches)})
}

func (s *State) isIntermittent(history *History, filter passFilter) bool {
	runCount := 0
	for index := range history.failedRuns {
		if failed := &history.failedRuns[index]; failed.refutedBy.number < filter.batchCount && s.hasUnexplainedPass(&failed.run, filter) {
			if runCount++; runCount == 2 || failed.isBrief() {
				return true
			}
		}
	}
	return runCount == 1 && history.failedRuns[0].isResumed && s.hasUnexplainedPass(&history.current, filter)
}

func (r *run) hasExclusivePass() bool {
	return r.hasExclusiveTrial && slices.ContainsFunc(r.trials, func(tested trial) bool { return tested.isDirect && tested.layer.batch.isExclusive() })
}

// hasUnexplainedPass reports whether a hidden relay may have carried a pass that no
// unaccounted peer could. An exclusive pass shows that the run is that of a link.
func (s *State) hasUnexplainedPass(passes *run, filter passFilter) bool {
	if passes.hasExclusivePass() {
		return false
	}
	for index := range passes.trials {
		pass := &passes.trials[index]
		isSelected := (!filter.strictOnly || pass.isSoleHolder) && pass.layer.batch.number < filter.batchCount
		if isSelected && pass.isDirect && pass.sightings.count > 0 && !s.hasCarrierPath(pass, absenceRule{}) {
			return true
		}
	}
	return false
}

// WasOpenAtInstant reports whether the pair passed before the instant and was first
// shown absent after it. Its state at the instant is then unknown.
func (s *State) WasOpenAtInstant(history *History) bool {
	return slices.ContainsFunc(history.failedRuns, func(failed failedRun) bool {
		return failed.getFirstBatch().releasedAt.Before(s.instant) && failed.refutedBy.checkedAt.After(s.instant)
	})
}
