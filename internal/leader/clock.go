package leader

import (
	"slices"
	"time"

	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/infer"
)

const (
	// Votes within voteTolerance of their median agree with it.
	voteTolerance = 5 * time.Second
	// voteTimeout ends a leader's wait for the votes of further probers.
	voteTimeout    = 10 * time.Second
	votesPerProber = 2
)

// listClockVotes returns the wall-clock times of this process and the probers. Each has one vote as its
// clock is, and one without any recent step, which outvotes both a few wrong clocks and a brief step of many.
func (l *Leader) listClockVotes(now time.Time) (votes []time.Time, missingCount int) {
	votes, _ = l.fleet.ListTimes(0, now)
	return append(votes, l.runtime.ListWallTimes(now)...), votesPerProber*len(l.savedProbers) - len(votes)
}

func (l *Leader) estimateWallTime(now time.Time) time.Time {
	votes, _ := l.listClockVotes(now)
	return clock.GetMedian(votes, now)
}

// awaitsClockVotes reports whether the anchor needs further heartbeats. Enough probers for a sweep must be working.
func (l *Leader) awaitsClockVotes(now time.Time) bool {
	l.voteWaitTime, l.votesCheckedAt = l.voteWaitTime+min(now.Sub(l.votesCheckedAt), schedulePollInterval), now // a pause of the leader is no wait
	if l.fleet.HasPreciseClock(now) && (l.hasPredecessorTime(now) || l.hasVoteMajority(now)) {
		l.voteWaitTime = 0
		return false
	}
	return l.voteWaitTime < voteTimeout
}

// hasVoteMajority reports whether the known probers that have not voted are too few to outvote the median.
func (l *Leader) hasVoteMajority(now time.Time) bool {
	votes, missingCount := l.listClockVotes(now)
	totalCount, median := len(votes)+missingCount, clock.GetMedian(votes, now)
	agreeing := slices.DeleteFunc(votes, func(vote time.Time) bool { return vote.Sub(median).Abs() > voteTolerance })
	return missingCount <= 0 || 2*len(agreeing) > totalCount
}

// hasPredecessorTime reports whether a prober has the cluster time of the running sweep.
func (l *Leader) hasPredecessorTime(now time.Time) bool {
	if l.run == nil {
		return false
	}
	_, clusterTimes := l.fleet.ListTimes(l.run.record.ID, now)
	return len(clusterTimes) > 0
}

// readClusterTime follows the wall clocks between sweeps, and the probers until a resumed sweep has its executor.
// It keeps its anchor during a sweep, and keeps one that probers have voted on while too few do.
func (l *Leader) readClusterTime(now time.Time) time.Time {
	r, hasVotes := l.run, l.fleet.CountWorking(now) >= l.config.MinProbers
	switch {
	case r != nil && r.isResumed && r.executor == nil:
		_, clusterTimes := l.fleet.ListTimes(r.record.ID, now)
		earliest := clock.GetLater(r.record.StartedAt, r.executorConfig.Anchor.Cluster).Add(infer.InstantGuard)
		l.anchor = clock.Anchor{Local: now, Cluster: clock.GetLater(clock.GetMedian(clusterTimes, l.estimateWallTime(now)), earliest)}
		l.isAnchorVoted = hasVotes
	case r == nil && (hasVotes || !l.isAnchorVoted):
		l.anchor, l.isAnchorVoted = clock.Anchor{Local: now, Cluster: l.estimateWallTime(now)}, hasVotes
	}
	return l.anchor.Convert(now)
}
