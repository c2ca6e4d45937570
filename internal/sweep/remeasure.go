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

// laterRiskFactor allows for the proofs of a later instant being further from it, because fewer channels are left.
const laterRiskFactor = 4

// canRecoverChangedLinks reports whether a later instant is due for the links that are withheld for a changed delay.
// No probe tells a stalled echo before the instant from a reopened link, but both agree with themselves across a later one.
func canRecoverChangedLinks(s *sequencer) bool {
	proved, err := s.collectProvedMap() // BuildSnapshot reports an error
	return err == nil && float64(len(proved.changed)) > maxLostShare*float64(proved.candidateCount) &&
		laterRiskFactor*proved.likelyRisk < s.record.Settings.MaxFalseLinks && hasSpareTime(s)
}
