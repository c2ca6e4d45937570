package leader

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"gossipmap/internal/leader/execute"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// sweepCheckInterval is the time between calls of protocol.SweepGuard.CheckSweep.
const sweepCheckInterval = 2 * time.Second

// preparationRecord is the value of state.PreparationKey.
type preparationRecord struct {
	Sweep measurement.SweepID
	protocol.Preparation
	// Round is the number of the latest round of cut layers, in any sweep.
	Round uint32 `cbor:",omitempty"`
}

// sweepPreparer is the use of a protocol.Preparer by one sweep.
type sweepPreparer struct {
	preparer protocol.Preparer
	logger   *slog.Logger
	// sweepCtx is cancelled when the sweep ends.
	sweepCtx context.Context
	cancel   context.CancelFunc
	// preparation and lastRound are set by the job that loads the sweep, and by each round of cut layers.
	preparation protocol.Preparation
	lastRound   uint32
	checkJobs   jobQueue
	nextCheckAt time.Time
	// steppedAt is the time of the latest step. pausedAt is the start of a pause whose check has not started, or zero.
	steppedAt, pausedAt time.Time
	// isSuspended is true from a pause of the leader until its check has passed.
	isSuspended bool
}

// newSweepPreparer returns nil if preparer is nil.
func newSweepPreparer(preparer protocol.Preparer, logger *slog.Logger) *sweepPreparer {
	if preparer == nil {
		return nil
	}
	p := &sweepPreparer{preparer: preparer, logger: logger}
	p.sweepCtx, p.cancel = context.WithCancel(context.Background())
	return p
}

// joinContext returns a context that ends with ctx or with the sweep.
func (p *sweepPreparer) joinContext(ctx context.Context) (context.Context, context.CancelFunc) {
	joined, cancel := context.WithCancel(p.sweepCtx)
	stop := context.AfterFunc(ctx, cancel)
	return joined, func() {
		stop()
		cancel()
	}
}

// prepareSweep fails once the sweep has ended, so that its result cannot replace that of the next sweep.
func (p *sweepPreparer) prepareSweep(ctx context.Context) (protocol.Preparation, error) {
	preparationCtx, cancel := p.joinContext(ctx)
	defer cancel()
	preparation, err := p.preparer.PrepareSweep(preparationCtx)
	if err == nil {
		err = p.sweepCtx.Err()
	}
	return preparation, err
}

func (p *sweepPreparer) recordUsage(preparation protocol.Preparation, keyCounts map[uint64]int) {
	if recorder, ok := p.preparer.(protocol.UsageRecorder); ok {
		if err := recorder.RecordUsage(preparation, keyCounts); err != nil {
			p.logger.Warn("the peer protocol could not read the usage of the latest sweep", "error", err)
		}
	}
}

// recordSavedUsage passes on what latest has left in the peers. A finished sweep has left nothing, even if
// the network has since returned to its earlier state.
func (p *sweepPreparer) recordSavedUsage(latest preparationRecord, saved map[string][]byte) error {
	var finishedSweep measurement.SweepID
	keyCounts, err := execute.LoadKeyCounts(saved, latest.Sweep)
	if err = errors.Join(err, state.DecodeValue(saved, state.FinishedSweepKey, &finishedSweep)); err != nil || latest.Sweep == 0 {
		return err
	}
	if finishedSweep == latest.Sweep {
		latest.State, keyCounts = nil, nil
	}
	p.recordUsage(latest.Preparation, keyCounts)
	return nil
}

func (p *sweepPreparer) resumeSweep(saved protocol.Preparation) (protocol.Preparation, error) {
	if guard, ok := p.preparer.(protocol.SweepGuard); ok {
		return guard.ResumeSweep(saved)
	}
	return saved, nil
}

func (p *sweepPreparer) checkOutage(ctx context.Context, lastEventAt time.Time) error {
	guard, ok := p.preparer.(protocol.OutageGuard)
	if !ok {
		return nil
	}
	checkCtx, cancel := p.joinContext(ctx)
	defer cancel()
	return guard.CheckOutage(checkCtx, lastEventAt)
}

// detectPause suspends the executor if the previous step is over timing.Lease old, until pollSweepGuard has checked the outage.
func (r *sweepRun) detectPause(now time.Time) {
	p := r.preparer
	if steppedAt := clock.GetLater(p.steppedAt, r.enteredAt); now.Sub(steppedAt) > timing.Lease && p.pausedAt.IsZero() {
		p.pausedAt, p.isSuspended = steppedAt, true
	}
	p.steppedAt = now
}

// pollSweepGuard refuses the sweep once the peer protocol's check fails.
func (r *sweepRun) pollSweepGuard(now time.Time) {
	guard, ok := r.config.Preparer.(protocol.SweepGuard)
	if !ok {
		return
	}
	p := r.preparer
	if r.detectPause(now); !p.checkJobs.isIdle() || now.Before(p.nextCheckAt) {
		return
	}
	var failure error
	pausedAt := p.pausedAt
	p.pausedAt = time.Time{}
	r.startJob(&p.checkJobs, JobNetwork, func(ctx context.Context) error {
		if !pausedAt.IsZero() {
			failure = p.checkOutage(ctx, pausedAt)
		}
		if failure == nil {
			failure = guard.CheckSweep(ctx)
		}
		return nil
	}, func(now time.Time) {
		if p.nextCheckAt = now.Add(sweepCheckInterval); failure != nil {
			r.refuseSweep(measurement.NewRefusal(measurement.RefusalPreparation, "%v", failure), now)
		} else if p.pausedAt.IsZero() {
			p.isSuspended = false
		}
	})
}

func (r *sweepRun) isSuspended() bool { return r.preparer != nil && r.preparer.isSuspended }

// saveCost raises the cost in the sweep's record, which the API serves while no leader answers.
func (r *sweepRun) saveCost(cost uint64, unit string) {
	if !r.isRunning() || cost <= r.record.Cost {
		return
	}
	r.record.Cost, r.record.CostUnit = cost, unit
	record := r.record
	r.startJob(&r.recordJobs, JobStore, func(ctx context.Context) error { return r.runtime.Store.UpdateSweep(ctx, record) }, nil)
}

// resumeCleanup starts the clean-up of the latest prepared sweep in saved, unless it has succeeded. That sweep must have ended.
func (l *Leader) resumeCleanup(saved map[string][]byte) {
	if l.config.Preparer == nil || l.schedule.isPaused { // the cluster of a backup may still be running its sweep
		return
	}
	var latest preparationRecord
	var finishedSweep measurement.SweepID
	err := errors.Join(state.DecodeValue(saved, state.PreparationKey, &latest), state.DecodeValue(saved, state.FinishedSweepKey, &finishedSweep))
	if err == nil && latest.Sweep > finishedSweep {
		preparer := sweepPreparer{preparer: l.config.Preparer, logger: l.runtime.Logger}
		if err = preparer.recordSavedUsage(latest, saved); err == nil {
			l.startCleanup(latest.Sweep)
		}
	}
	if err != nil {
		l.runtime.Logger.Warn("the saved usage of the latest sweep is not readable", "error", err)
	}
}

// startCleanup calls protocol.Preparer.FinishSweep, and saves its success. The usage of sweep id must be recorded.
func (l *Leader) startCleanup(id measurement.SweepID) {
	preparer := l.config.Preparer
	l.startJob(nil, JobNetwork, func(ctx context.Context) error {
		if err := preparer.FinishSweep(ctx); err != nil {
			l.runtime.Logger.Warn("the peer protocol could not finish the sweep", "sweep", id, "error", err)
			return nil
		}
		changes, err := state.Changes{state.FinishedSweepKey: id}.TakeEncoded()
		if err != nil {
			return err
		}
		return l.runtime.Store.SaveState(ctx, changes)
	}, nil)
}

// loadCost raises the cost in record to that of the saved batches. The saved record can lag behind those.
func loadCost(saved map[string][]byte, record *measurement.Sweep) error {
	var prepared preparationRecord
	cost, err := execute.LoadCost(saved, record.ID)
	err = errors.Join(err, state.DecodeValue(saved, state.PreparationKey, &prepared))
	if prepared.Sweep == record.ID {
		cost = max(cost, prepared.InitialCost)
	}
	if cost > record.Cost {
		record.Cost, record.CostUnit = cost, prepared.CostUnit
	}
	return err
}
