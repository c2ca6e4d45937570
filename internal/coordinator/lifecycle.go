package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/serve/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/snapshot"
)

var errCancelled = errors.New("cancelled by a client")

// createSweep saves record as a running sweep and launches it.
func (l *leader) createSweep(record measurement.Sweep, warmStart bool) (measurement.Sweep, error) {
	l.controlMutex.Lock()
	defer l.controlMutex.Unlock()
	if l.isSweepRunning() {
		return measurement.Sweep{}, l.confirmSweepIsRunning()
	}
	if warmStart {
		manifest, err := l.archive.GetLatestManifest(l.ctx)
		if err != nil && !errors.Is(err, archive.ErrNotFound) {
			return measurement.Sweep{}, err
		}
		record.WarmStart = manifest.Number
	}
	refusal := l.waitForProbers(l.ctx, 0, startTimeout) // their clocks decide the start time
	if l.ctx.Err() != nil {
		return measurement.Sweep{}, &status.NotLeaderError{}
	}
	record.StartedAt, record.Outcome = l.readClusterTime(), measurement.OutcomeRunning
	if refusal != nil {
		record.EndedAt, record.Outcome, record.Reason = record.StartedAt, measurement.OutcomeRefused, refusal.Error()
	}
	record, err := l.writer.CreateSweep(l.ctx, record)
	if err != nil {
		return measurement.Sweep{}, l.abortLeadership(err)
	}
	if refusal == nil {
		l.launchSweep(record, false)
	} else {
		l.reportOutcome(record)
	}
	return record, nil
}

// estimateWallTime returns the median wall-clock time of this process and the
// probers. Each has one vote as its clock was at its start and one as it is now,
// which outvotes both a few wrong clocks and a step of many.
func (l *leader) estimateWallTime(now time.Time) time.Time {
	times, _ := l.fleet.ListTimes(0, now)
	return clock.GetMedian(append(times, l.processStart.Convert(now), clock.ConvertToWall(now)), now)
}

// readClusterTime follows the wall clocks between sweeps. It keeps its anchor
// during a sweep, and while too few probers vote.
func (l *leader) readClusterTime() (clusterTime time.Time) {
	l.runLocked(func(now time.Time) {
		if (l.run == nil && l.fleet.CountWorking(now) >= l.config.MinProbers) || l.anchor.Local.IsZero() {
			l.anchor = clock.Anchor{Local: now, Cluster: l.estimateWallTime(now)}
		}
		clusterTime = l.anchor.Convert(now)
	})
	return clusterTime
}

func (l *leader) isSweepRunning() (isRunning bool) {
	l.runLocked(func(time.Time) { isRunning = l.run != nil })
	return isRunning
}

// confirmSweepIsRunning returns status.ErrSweepRunning if a quorum agrees. A deposed
// leader keeps its run although the sweep may have ended.
func (l *leader) confirmSweepIsRunning() error {
	if latest, err := l.archive.GetLatestSweep(l.ctx); err != nil || latest.Outcome != measurement.OutcomeRunning {
		return &status.NotLeaderError{}
	}
	return status.ErrSweepRunning
}

func (l *leader) launchSweep(record measurement.Sweep, resumed bool) {
	ctx, cancel := context.WithCancelCause(l.ctx)
	run := &sweepRun{leader: l, record: record, resumed: resumed, cancel: cancel, done: make(chan struct{}), status: status.Sweep{Sweep: record}}
	l.runLocked(func(time.Time) { l.run = run })
	l.logger.Info("sweep started", "sweep", record.ID, "resumed", resumed)
	l.background.Go(func() {
		defer close(run.done)
		result, err := run.measureNetwork(ctx)
		cancel(nil)
		if err := l.endSweep(run.record, result, err); err != nil {
			l.cancel(fmt.Errorf("sweep %d: %w", record.ID, err))
		}
	})
}

// endSweep saves the outcome of a run. It returns a cause that is no outcome,
// and leaves that sweep for the next leader to resume.
func (l *leader) endSweep(record measurement.Sweep, result *snapshot.Snapshot, cause error) error {
	l.controlMutex.Lock()
	defer l.controlMutex.Unlock()
	record.EndedAt = l.readClusterTime()
	var err error
	switch {
	case cause == nil:
		record.Outcome = measurement.OutcomePublished
		_, err = l.writer.Publish(l.ctx, record, result)
	case errors.Is(cause, errCancelled):
		record.Outcome, record.Reason = measurement.OutcomeCancelled, cause.Error()
		err = l.writer.UpdateSweep(l.ctx, record)
	case errors.As(cause, new(refusalError)):
		record.Outcome, record.Reason = measurement.OutcomeRefused, cause.Error()
		err = l.writer.UpdateSweep(l.ctx, record)
	default:
		err = cause
	}
	if err != nil {
		return err
	}
	l.reportOutcome(record)
	return l.stopExecutor(record)
}

func (l *leader) reportOutcome(record measurement.Sweep) {
	l.metrics.sweeps.WithLabelValues(string(record.Outcome)).Inc()
	l.logger.Info("sweep ended", "sweep", record.ID, "outcome", record.Outcome, "reason", record.Reason)
}

// stopExecutor lets the last releases of an ended sweep spread and settle. The
// next sweep must wait far longer for any that have not.
func (l *leader) stopExecutor(record measurement.Sweep) error {
	for deadline := time.Now().Add(SettleTimeout); time.Now().Before(deadline); {
		var isSettled bool
		l.runLocked(func(now time.Time) {
			l.run.status.Sweep, isSettled = record, l.run.executor == nil || l.run.executor.Stop(now)
		})
		if isSettled {
			break
		}
		if err := sleep(l.ctx, StepInterval); err != nil {
			return err
		}
	}
	if err := l.stepExecutor(); err != nil { // deletes the saved state of the settled batches
		return err
	}
	l.stepMutex.Lock() // the next executor must load everything that this one saves
	defer l.stepMutex.Unlock()
	l.runLocked(func(now time.Time) { l.run, l.executorStoppedAt = nil, now })
	return nil
}
