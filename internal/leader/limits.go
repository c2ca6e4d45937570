package leader

import (
	"fmt"
	"maps"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// A sweep's duration is projected from its progress once it is minProjectionTime
// old and has used 1 part in projectionInverse of its window. Progress is an
// estimate, so only projectionSlack times the window is refused.
const (
	minProjectionTime = 2 * time.Minute
	projectionInverse = 20
	projectionSlack   = 2
)

// countRequiredProbers returns the number of working probers that a sweep of peerCount
// peers needs. Each peer has two connections.
func (l *Leader) countRequiredProbers(peerCount int) int {
	return max(l.config.MinProbers, (2*peerCount-1)/l.config.MaxProberConnections+1)
}

// FindShortage returns 0 if enough probers are responsive. Otherwise it returns the number
// that a sweep needs, and the names of the probers that do not count.
func (l *Leader) FindShortage(now time.Time) (requiredCount int, drained map[string]bool) {
	if requiredCount = l.countRequiredProbers(l.peerCount); l.fleet.CountResponsive(now) >= requiredCount {
		return 0, nil
	}
	return requiredCount, maps.Clone(l.fleet.Drained)
}

// checkProberCount returns nil if the working probers suffice for peerCount peers.
func (l *Leader) checkProberCount(peerCount int, now time.Time) *measurement.RefusalError {
	workingCount, detail := l.fleet.CountWorking(now), ""
	if count := l.fleet.CountResponsive(now) - workingCount; count > 0 {
		detail = fmt.Sprintf("; %d more send heartbeats, but reach no peer or get commands too late", count)
	}
	switch {
	case workingCount < l.config.MinProbers:
		return measurement.NewRefusal(measurement.RefusalTooFewProbers,
			"too few probers: %d are working, and min-probers is %d%s", workingCount, l.config.MinProbers, detail)
	case workingCount < l.countRequiredProbers(peerCount):
		return measurement.NewRefusal(measurement.RefusalTooFewProbers,
			"too few probers: %d are working, %d peers need %d connections, and max-prober-connections is %d%s",
			workingCount, peerCount, 2*peerCount, l.config.MaxProberConnections, detail)
	}
	return nil
}

// checkLimits returns a refusal if the sweep lacks capacity or cannot end within its window.
func (r *sweepRun) checkLimits(now time.Time) *measurement.RefusalError {
	if refusal := r.executor.GetRefusal(); refusal != nil {
		return refusal
	}
	r.fleet.RequiredCount = r.countRequiredProbers(r.peerCount)
	refusal := r.checkProberCount(r.peerCount, now)
	if refusal == nil && r.executor.GetPlacement().Available.None() {
		refusal = measurement.NewRefusal(measurement.RefusalUnreachable,
			"no prober has reached any of the %d listed peers for %s; dial errors: %v", r.peerCount, timing.CapacityTimeout, r.listDialErrors(now))
	}
	r.countShortage(now)
	if refusal == nil {
		r.shortageTime, r.outageTime = 0, 0
	} else if r.isShortageFinal(now) {
		return refusal
	}
	// The remaining probers would otherwise exceed max-prober-connections for hours.
	isDisconnected := r.outageTime > timing.CapacityTimeout
	if r.executor.SetDisconnected(isDisconnected); isDisconnected || r.view.progress == nil {
		return nil
	}
	elapsed := r.readClusterTime(now).Sub(r.record.StartedAt)
	if refusal = checkWindow(elapsed, updateFraction(r.view.progress, elapsed), r.record.Settings.MaxWindow); refusal != nil {
		refusal.Reason += "; " + describeDelay(r.view.progress, elapsed)
	}
	return refusal
}

// countShortage adds the time since its last call to outageTime if too few probers send heartbeats, and otherwise to shortageTime.
func (r *sweepRun) countShortage(now time.Time) {
	elapsed := min(now.Sub(r.checkedAt), timing.Lease) // after a pause of the leader, no prober works until its next heartbeat
	if r.checkedAt = now; r.fleet.CountResponsive(now) < r.countRequiredProbers(r.peerCount) {
		r.shortageTime, r.outageTime = 0, r.outageTime+elapsed
	} else {
		r.shortageTime, r.outageTime = r.shortageTime+elapsed, 0
	}
}

// isShortageFinal reports whether a running sweep stops waiting for probers or peers. It waits out an outage of
// probers while its window has room. Probers that send heartbeats and do not work need the operator.
func (r *sweepRun) isShortageFinal(now time.Time) bool {
	elapsed := max(r.readClusterTime(now).Sub(r.record.StartedAt), r.outageTime)
	return r.shortageTime > timing.CapacityTimeout || r.outageTime > timing.CapacityTimeout && elapsed > r.record.Settings.MaxWindow
}

// updateFraction returns the fraction at elapsed. The engine's is as old as its latest event, so
// it would project an outage onto the work that is left.
func updateFraction(progress *measurement.Progress, elapsed time.Duration) float64 {
	if progress.RemainingSeconds == 0 { // no estimate, and so no projection
		return 1
	}
	return elapsed.Seconds() / (elapsed.Seconds() + progress.RemainingSeconds)
}

// describeDelay names what most of the elapsed time went to.
func describeDelay(progress *measurement.Progress, elapsed time.Duration) string {
	if idleTime := elapsed - time.Duration(progress.ProbingSeconds)*time.Second; idleTime > elapsed/2 {
		return fmt.Sprintf("no batch ran for %s of that time, as during an outage, a calibration or the wait for a channel", idleTime.Round(time.Second))
	}
	return fmt.Sprintf("the message budget allows too few probes: %d pairs are undecided, and %d of %d candidate links lack a proof",
		progress.UndecidedPairs, progress.CandidateLinks-progress.ProvedTwice, progress.CandidateLinks)
}

func checkWindow(elapsed time.Duration, fraction float64, maxWindow time.Duration) *measurement.RefusalError {
	if elapsed > maxWindow {
		return measurement.NewRefusal(measurement.RefusalWindow, "the sweep exceeded max_window (%s)", maxWindow)
	}
	if elapsed > max(minProjectionTime, maxWindow/projectionInverse) && elapsed.Seconds() > fraction*projectionSlack*maxWindow.Seconds() {
		return measurement.NewRefusal(measurement.RefusalWindow,
			"the sweep would exceed max_window (%s): after %s it needs about %.0f s more", maxWindow, elapsed.Round(time.Second), elapsed.Seconds()*(1/fraction-1))
	}
	return nil
}
