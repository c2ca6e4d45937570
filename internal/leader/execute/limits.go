package execute

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/pacing"
)

// applyLimits gives the guard, the ledger and the pool the current measurements.
func (e *Executor) applyLimits(now time.Time) {
	tail, slack := &e.record.Tail, budget.GetSlack(e.rules.jitter)
	peerCount := int(e.rules.tested.Count())
	reserve := tail.GetHitReserve(&e.sweep.Settings, peerCount, now)
	window := gossip.FloodWindow + slack
	e.guard.Limit, e.guard.Spacing = e.rules.budget, window+e.releaser.getClockMargin()
	e.guard.Slack, e.guard.ReportSpacing = slack, window+e.getReleaseLead()
	e.guard.HitReserve, e.guard.Lateness, e.guard.Rates = reserve, tail.GetLateness(now), &tail.Rates
	e.guard.PathReserve = tail.GetPathReserve(&e.sweep.Settings, peerCount, now)
	e.guard.SumsOpenBatches = e.sweep.Settings.ReusedChannels && tail.HasSlowPaths(now)
	if !e.isStopped { // the first full window of the next sweep waits for the rest of the horizon
		e.guard.HitReserve = max(reserve, e.sweep.Settings.AbsenceHorizon)
	}
	e.issuer.Ledger.Limit, e.pool.Expiry, e.pool.HitReserve = e.rules.budget, e.rules.expiry, reserve
}

func listExpectedLoads(queue []*batch) (loads []budget.Load) {
	for _, b := range queue {
		loads = append(loads, b.expectedLoad)
	}
	return loads
}

// predictBacklog returns the backlog of a batch that follows queue at startAt.
func (s *releaseSchedule) predictBacklog(queue []*batch, peerCount int, startAt time.Time) budget.Backlog {
	return s.guard.CountBacklog(peerCount, startAt, listExpectedLoads(queue)...)
}

// predictDemand returns what earlier batches and stalled writes leave for a batch that follows queue at startAt.
func (s *releaseSchedule) predictDemand(queue []*batch, peerCount, capacity int, startAt time.Time) pacing.Demand {
	loads, followsTimingBatch := listExpectedLoads(queue), len(queue) > 0 && queue[len(queue)-1].Batch.IsTiming()
	if count := len(s.guard.Releases); len(queue) == 0 && count > 0 {
		followsTimingBatch = s.guard.Releases[count-1].IsTiming
	}
	return pacing.Demand{
		FollowsTimingBatch: followsTimingBatch,
		Backlog:            s.predictBacklog(queue, peerCount, startAt), Overlap: s.guard.CountOverlap(startAt, loads...), SharesWindows: pacing.ShouldShareWindows(&s.guard),
		MaxLayerCount: min(capacity, max(3, s.guard.Limit-2)), // a renewal and a release need credits too
	}
}
