package execute

import (
	"time"

	"gossipmap/internal/leader/pacing"
)

// adjustExclusiveCopiers completes the demand of an exclusive batch that follows queue at startAt.
//
// Until the canaries have passed, a hidden peer may keep the channel and copy the batch. With a
// chain of bumps, the cap on sink roles already leaves room for it.
func (e *Executor) adjustExclusiveCopiers(demand *pacing.Demand, queue []*batch, startAt time.Time) {
	if e.canHiddenPeerRelay() && demand.ChainLength == 1 {
		if len(demand.Copiers) == 0 { // a non-expiring relay whose path changes too is not worth half of the budget
			demand.Overlap, demand.SharesWindows = 0, false
		}
		demand.Copiers = append(demand.Copiers, len(demand.Backlog)-1)
	}
	e.guard.RecountCopiers(demand.Backlog, demand.Copiers, startAt, listExpectedLoads(queue)...)
}
