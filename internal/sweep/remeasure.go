package sweep

import (
	"slices"

	"gossipmap/internal/sweep/infer"
)

// remeasurementBatchCount is the most batches that links without a usable delay add to a sweep. An outage would use up a timeout.
const remeasurementBatchCount = 9

// continueRemeasurement starts the one pass over the links with imprecise delays, and reports
// whether it is still running.
func (e *Engine) continueRemeasurement() bool {
	r, now := &e.remeasurement, e.state.GetTime()
	if r.startedAt.IsZero() {
		*r = repetition{links: e.listImpreciseLinks(), startedAt: now, earlierBatchCount: e.state.GetBatchCount()}
	}
	usable := e.selectUsableMembers()
	r.links = slices.DeleteFunc(r.links, func(link *infer.History) bool { return !usable.Contains(link.A) || !usable.Contains(link.B) })
	return e.state.GetBatchCount()-r.earlierBatchCount < remeasurementBatchCount && float64(len(r.listRequests(false))) > leftoverShare*float64(e.work.linkCount)
}

// listImpreciseLinks returns the proved links without a timed proof or with a changed delay.
func (e *Engine) listImpreciseLinks() []*infer.History {
	proved, err := e.collectProvedMap()
	if err != nil {
		return nil // BuildSnapshot reports it
	}
	return slices.Concat(proved.imprecise, proved.changed)
}
