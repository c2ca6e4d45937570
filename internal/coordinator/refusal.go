package coordinator

import (
	"fmt"
	"time"
)

const (
	// capacityTimeout is how long a running sweep waits for probers or peers to return.
	capacityTimeout = time.Minute
	// A sweep's duration is projected from its progress once it is minProjectionTime
	// old and has used 1 part in projectionInverse of its window. Progress is an
	// estimate, so only projectionSlack times the window is refused.
	minProjectionTime = 2 * time.Minute
	projectionInverse = 20
	projectionSlack   = 2
)

// refusalError ends a sweep without a map. Its text is the published reason.
type refusalError string

func (e refusalError) Error() string { return string(e) }

func newRefusal(format string, arguments ...any) error {
	return refusalError(fmt.Sprintf(format, arguments...))
}

// countRequiredProbers returns the number of working probers that a sweep of peerCount
// peers needs. Each peer has two connections.
func (l *leader) countRequiredProbers(peerCount int) int {
	return max(l.config.MinProbers, (2*peerCount-1)/l.config.MaxProberConnections+1)
}

// checkProberCount returns a refusal unless the working probers suffice for peerCount peers.
func (l *leader) checkProberCount(peerCount int) error {
	var workingCount int
	l.runLocked(func(now time.Time) { workingCount = l.fleet.CountWorking(now) })
	if workingCount < l.config.MinProbers {
		return newRefusal("too few probers: %d are working, and min-probers is %d", workingCount, l.config.MinProbers)
	}
	if workingCount < l.countRequiredProbers(peerCount) {
		return newRefusal("too few probers: %d are working, %d peers need %d connections, and max-prober-connections is %d",
			workingCount, peerCount, 2*peerCount, l.config.MaxProberConnections)
	}
	return nil
}

// checkLimits returns a refusal if the sweep lacks capacity or cannot end within its window.
func (r *sweepRun) checkLimits() error {
	err := r.leader.checkProberCount(r.roster.CountListed())
	r.leader.runLocked(func(time.Time) {
		if err == nil && r.executor.CountAvailablePeers() == 0 {
			err = newRefusal("no prober has reached any of the %d listed peers for %s", r.roster.CountListed(), capacityTimeout)
		}
	})
	if err == nil {
		r.sufficientAt = time.Now()
	} else if time.Since(r.sufficientAt) > capacityTimeout {
		return err
	}
	return checkWindow(r.leader.readClusterTime().Sub(r.record.StartedAt), r.status.Progress.Fraction, r.record.Settings.MaxWindow)
}

func checkWindow(elapsed time.Duration, fraction float64, maxWindow time.Duration) error {
	if elapsed > maxWindow {
		return newRefusal("the sweep exceeded max_window (%s) at %.0f%% progress", maxWindow, 100*fraction)
	}
	if elapsed > max(minProjectionTime, maxWindow/projectionInverse) && elapsed.Seconds() > fraction*projectionSlack*maxWindow.Seconds() {
		return newRefusal("the sweep would exceed max_window (%s): progress is %.2f%% after %s", maxWindow, 100*fraction, elapsed.Round(time.Second))
	}
	return nil
}
