package leader

import (
	"time"

	"gossipmap/internal/platform/clock"
)

// estimateWallTime returns the median wall-clock time of this process and the
// probers. Each has one vote as its clock was at its start and one as it is now,
// which outvotes both a few wrong clocks and a step of many.
func (l *Leader) estimateWallTime(now time.Time) time.Time {
	times, _ := l.fleet.ListTimes(0, now)
	return clock.GetMedian(append(times, l.runtime.ListWallTimes(now)...), now)
}

// readClusterTime follows the wall clocks between sweeps. It keeps its anchor
// during a sweep, and while too few probers vote.
func (l *Leader) readClusterTime(now time.Time) time.Time {
	if (l.run == nil && l.fleet.CountWorking(now) >= l.config.MinProbers) || l.anchor.Local.IsZero() {
		l.anchor = clock.Anchor{Local: now, Cluster: l.estimateWallTime(now)}
	}
	return l.anchor.Convert(now)
}
