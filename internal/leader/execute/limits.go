package execute

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/timing"
)

// burstJitterFactor times the mean jitter separates bursts, so that under one sweep in 1,000 has a drop.
const burstJitterFactor = 20

// applyLimits gives the guard, the ledger and the pool the current measurements.
func (e *Executor) applyLimits(now time.Time) {
	tail, slack := &e.record.Tail, max(timing.MinBurstSlack, burstJitterFactor*e.rules.jitter)
	reserve := tail.GetHitReserve(&e.sweep.Settings, int(e.rules.tested.Count()), now)
	e.guard.Limit, e.guard.Spacing = e.rules.budget, gossip.FloodWindow+slack+e.releaser.getClockMargin()
	e.guard.HitReserve, e.guard.Lateness, e.guard.Rates = reserve, tail.GetLateness(now), &tail.Rates
	if !e.isStopped { // the first full window of the next sweep waits for the rest of the horizon
		e.guard.HitReserve = max(reserve, e.sweep.Settings.AbsenceHorizon)
	}
	e.issuer.Ledger.Limit, e.pool.Expiry, e.pool.HitReserve = e.rules.budget, e.rules.expiry, reserve
}

// predictBacklog returns the backlog of a batch that follows queue at startAt.
func (s *releaseSchedule) predictBacklog(queue []*batch, peerCount int, startAt time.Time) budget.Backlog {
	loads := make([]budget.Load, len(queue))
	for index, b := range queue {
		loads[index] = b.expectedLoad
	}
	return s.guard.CountBacklog(peerCount, startAt, loads...)
}
