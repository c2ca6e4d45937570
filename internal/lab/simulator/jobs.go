package simulator

import (
	"context"
	"sync"
	"time"

	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
)

// saveTime is an fsync on a majority of coordinators. It is the duration of a job without a jobCost.
const saveTime = 5 * time.Millisecond

// jobCost gives the virtual duration of a job from the size of the sweep.
type jobCost struct {
	base, perPeer, perLink time.Duration
	// perMillionPairs is for all pairs of peers, and perMillionUndecided for the undecided ones.
	perMillionPairs, perMillionUndecided time.Duration
}

// The costs are fitted to a leader that shares 12 cores with its lab (journal/leader-cpu.md).
var (
	jobCosts = map[leader.JobKind]jobCost{
		leader.JobLoad:   {base: saveTime, perPeer: 6 * time.Microsecond},
		leader.JobSurvey: {base: saveTime, perLink: 4 * time.Microsecond, perMillionPairs: 2 * time.Millisecond},
		leader.JobPlan:   {base: 50 * time.Millisecond, perPeer: 3 * time.Microsecond, perLink: 1500 * time.Nanosecond},
		leader.JobInfer: {base: 20 * time.Millisecond, perPeer: 3 * time.Microsecond, perLink: 700 * time.Nanosecond,
			perMillionPairs: 350 * time.Microsecond, perMillionUndecided: 100 * time.Microsecond},
		// It includes the fit of the delays, which really ends the last inference.
		leader.JobBuild: {base: 50 * time.Millisecond, perPeer: 10 * time.Microsecond, perLink: 40 * time.Microsecond, perMillionPairs: 5 * time.Millisecond},
	}
	// screeningCost replaces that of a plan while each link has a request, and a deferred layer is planned too.
	screeningCost = jobCost{base: 50 * time.Millisecond, perPeer: 3 * time.Microsecond, perLink: 4500 * time.Nanosecond}
	// replayCost is added to a load for each result that the new leader has not applied as a follower.
	replayCost = jobCost{perPeer: 3 * time.Microsecond}
)

func (c jobCost) getDuration(progress *measurement.Progress) time.Duration {
	pairCount := int64(progress.PeerCount) * int64(progress.PeerCount) / 2
	return c.base + c.perPeer*time.Duration(progress.PeerCount) + c.perLink*time.Duration(progress.CandidateLinks) +
		(c.perMillionPairs*time.Duration(pairCount)+c.perMillionUndecided*time.Duration(progress.UndecidedPairs))/1e6
}

// sweepSize is that of the running sweep after its latest event, and zero without one.
type sweepSize struct {
	progress    measurement.Progress
	resultCount int
}

func (l *leaderProcess) getJobDuration(kind leader.JobKind) time.Duration {
	cost, hasCost := jobCosts[kind]
	switch {
	case !hasCost:
		return saveTime
	case kind == leader.JobPlan && l.progress.Stage == measurement.StageScreen:
		return screeningCost.getDuration(&l.progress)
	case kind == leader.JobLoad && l.isRestarted:
		return cost.getDuration(&l.progress) + time.Duration(l.resultCount)*replayCost.getDuration(&l.progress)
	default:
		return cost.getDuration(&l.progress)
	}
}

// startJob runs a computation in parallel with its virtual duration. It shares no mutable
// state with the events of that time, so the result stays deterministic.
func (l *leaderProcess) startJob(job *leader.Job) {
	getResult := func() error { return job.Run(context.Background()) }
	if _, hasCost := jobCosts[job.Kind]; hasCost && job.Kind != leader.JobLoad { // a load uses the store
		getResult = sync.OnceValue(getResult)
		go func() { _ = getResult() }()
	}
	l.scheduleEvent(l.getJobDuration(job.Kind), func() { l.core.FinishJob(job, getResult(), l.network.GetWallTime()) })
}

func (l *leaderProcess) readProgress() {
	if running := l.core.GetCluster(l.network.GetWallTime()).Sweep; running != nil && running.Progress != nil {
		l.sweepSize = sweepSize{*running.Progress, running.BatchCount}
	}
}
