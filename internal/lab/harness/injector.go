package harness

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

const (
	triggerPollInterval = 10 * time.Millisecond
	// oldDiskShare is the share of a fault's time or progress at which
	// restore_old_disk takes its copy.
	oldDiskShare = 0.5
)

// injector applies and reverts each fault of a scenario when it is due.
type injector struct {
	console    *console
	findLeader cluster.LeaderFinder
	startedAt  time.Time
	// schedule is cancelled when the sweeps have ended.
	schedule    context.Context
	endSchedule context.CancelFunc
	group       errgroup.Group
	reports     []FaultReport

	mutex sync.Mutex
	// trigger has the Fraction 1 once a sweep has published.
	trigger scenario.FaultTrigger
}

func (e *experiment) startInjector(ctx context.Context, local *cluster.Cluster) *injector {
	i := &injector{
		console: e.console, findLeader: e.session.FindLeader, startedAt: time.Now(),
		reports: make([]FaultReport, len(e.scenario.Faults)),
	}
	i.schedule, i.endSchedule = context.WithCancel(ctx)
	for index, definition := range e.scenario.Faults {
		i.reports[index] = FaultReport{Action: definition.Action, Target: definition.Target}
		i.group.Go(func() error {
			fault := local.NewFault(index)
			if err := errors.Join(i.runFault(ctx, definition, fault, &i.reports[index]), fault.Close()); err != nil {
				return fmt.Errorf("faults[%d] (%s %s): %w", index, definition.Action, definition.Target, err)
			}
			return nil
		})
	}
	return i
}

func (i *injector) handleProgress(sweep status.Sweep) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if sweep.Outcome == measurement.OutcomePublished {
		i.trigger.Fraction = 1
	} else if sweep.Progress != nil {
		i.trigger.RecordProgress(sweep.Progress, time.Since(i.startedAt))
	}
}

// revertFaults reverts all active faults, also permanent ones, and skips those
// that are not yet due.
func (i *injector) revertFaults() ([]FaultReport, error) {
	i.endSchedule()
	return i.reports, i.group.Wait()
}

func (i *injector) runFault(ctx context.Context, definition scenario.Fault, fault *cluster.Fault, report *FaultReport) error {
	if !i.waitUntil(func() bool { return i.isDue(definition, oldDiskShare) }) {
		return nil
	}
	if err := fault.Prepare(); err != nil || !i.waitUntil(func() bool { return i.isDue(definition, 1) }) {
		return err
	}
	names, err := fault.Apply(ctx, i.findLeader)
	if err != nil {
		return err
	}
	appliedAt := time.Now()
	report.Applied, report.Nodes, report.StartSeconds = true, names, appliedAt.Sub(i.startedAt).Seconds()
	i.console.printLine("%6.1f s: start of %s", report.StartSeconds, report.describeFault())
	i.waitUntil(func() bool { return definition.Duration > 0 && time.Since(appliedAt) >= definition.Duration })
	if ctx.Err() != nil {
		return nil
	}
	report.EndSeconds = time.Since(i.startedAt).Seconds()
	i.console.printLine("%6.1f s: end of %s", report.EndSeconds, report.describeFault())
	return fault.Revert(ctx)
}

// isDue reports whether the run has reached share of the fault's time or progress.
func (i *injector) isDue(definition scenario.Fault, share float64) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.trigger.IsDue(&definition, time.Since(i.startedAt), share)
}

// waitUntil returns false if the schedule ends while condition is false.
func (i *injector) waitUntil(condition func() bool) bool {
	for !condition() {
		select {
		case <-time.After(triggerPollInterval):
		case <-i.schedule.Done():
			return condition()
		}
	}
	return true
}

func (f *FaultReport) describeFault() string {
	return fmt.Sprintf("%s on %s (%s)", f.Action, f.Target, strings.Join(f.Nodes, " "))
}
