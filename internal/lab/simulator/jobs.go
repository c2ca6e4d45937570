package simulator

import (
	"context"
	"sync"
	"time"

	"gossipmap/internal/leader"
)

// saveTime is an fsync on a majority of coordinators. It is the duration of a job without a jobCost.
const saveTime = 5 * time.Millisecond

// jobCost gives the virtual duration of a computation from the size of the sweep.
type jobCost struct{ base, perPeer, perLink time.Duration }

// jobCosts is fitted to a leader on 4 to 8 cores (journal/simulator-machines.md).
var jobCosts = map[leader.JobKind]jobCost{
	leader.JobPlan:  {50 * time.Millisecond, 3 * time.Microsecond, 1500 * time.Nanosecond},
	leader.JobInfer: {20 * time.Millisecond, 3 * time.Microsecond, 500 * time.Nanosecond},
	leader.JobBuild: {50 * time.Millisecond, 10 * time.Microsecond, 20 * time.Microsecond},
}

// startJob runs a computation in parallel with its virtual duration. It shares no mutable
// state with the events of that time, so the result stays deterministic.
func (l *leaderProcess) startJob(job *leader.Job) {
	duration, getResult := saveTime, func() error { return job.Run(context.Background()) }
	if cost, isComputation := jobCosts[job.Kind]; isComputation {
		duration = cost.base + cost.perPeer*time.Duration(l.progress.PeerCount) + cost.perLink*time.Duration(l.progress.CandidateLinks)
		getResult = sync.OnceValue(getResult)
		go func() { _ = getResult() }()
	}
	l.scheduleEvent(duration, func() { l.core.FinishJob(job, getResult(), l.network.GetWallTime()) })
}

func (l *leaderProcess) readProgress() {
	if running := l.core.GetCluster(l.network.GetWallTime()).Sweep; running != nil && running.Progress != nil {
		l.progress = *running.Progress
	}
}
