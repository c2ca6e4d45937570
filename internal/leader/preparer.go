package leader

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"gossipmap/internal/leader/execute"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

// sweepCheckInterval is the time between calls of protocol.SweepGuard.CheckSweep.
const sweepCheckInterval = 2 * time.Second

// preparationRecord is the value of state.PreparationKey.
type preparationRecord struct {
	Sweep measurement.SweepID
	protocol.Preparation
}

// sweepPreparer is the use of a protocol.Preparer by one sweep.
type sweepPreparer struct {
	preparer protocol.Preparer
	logger   *slog.Logger
	// sweepCtx is cancelled when the sweep ends.
	sweepCtx context.Context
	cancel   context.CancelFunc
	// preparation is set by the job that loads the sweep.
	preparation protocol.Preparation
	checkJobs   jobQueue
	nextCheckAt time.Time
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

// prepareSweep fails once the sweep has ended, so that its result cannot replace that of the next sweep.
func (p *sweepPreparer) prepareSweep(ctx context.Context) (protocol.Preparation, error) {
	preparationCtx, cancel := context.WithCancel(p.sweepCtx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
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
	checkCtx, cancel := context.WithCancel(p.sweepCtx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	return guard.CheckOutage(checkCtx, lastEventAt)
}

// pollSweepGuard refuses the sweep once the peer protocol's check fails.
func (r *sweepRun) pollSweepGuard(now time.Time) {
	guard, ok := r.config.Preparer.(protocol.SweepGuard)
	if !ok || !r.preparer.checkJobs.isIdle() || now.Before(r.preparer.nextCheckAt) {
		return
	}
	var failure error
	r.startJob(&r.preparer.checkJobs, JobNetwork, func(ctx context.Context) error {
		failure = guard.CheckSweep(ctx)
		return nil
	}, func(now time.Time) {
		if r.preparer.nextCheckAt = now.Add(sweepCheckInterval); failure != nil {
			r.refuseSweep(measurement.NewRefusal(measurement.RefusalPreparation, "%v", failure), now)
		}
	})
}

// startCleanup calls protocol.Preparer.FinishSweep, and saves its success.
func (r *sweepRun) startCleanup() {
	id, preparer := r.record.ID, r.config.Preparer
	r.preparer.recordUsage(r.preparer.preparation, r.executor.GetKeyCounts())
	r.startJob(nil, JobNetwork, func(ctx context.Context) error {
		if err := preparer.FinishSweep(ctx); err != nil {
			r.runtime.Logger.Warn("the peer protocol could not finish the sweep", "sweep", id, "error", err)
			return nil
		}
		changes, err := state.Changes{state.FinishedSweepKey: id}.TakeEncoded()
		if err != nil {
			return err
		}
		return r.runtime.Store.SaveState(ctx, changes)
	}, nil)
}

// loadCost raises the cost in record to that of the saved batches. The saved record lags behind those.
func loadCost(ctx context.Context, store Store, record *measurement.Sweep) error {
	saved, err := store.LoadState(ctx)
	if err != nil {
		return err
	}
	var prepared preparationRecord
	cost, err := execute.LoadCost(saved, record.ID)
	if err = errors.Join(err, state.DecodeValue(saved, state.PreparationKey, &prepared)); cost > record.Cost {
		record.Cost, record.CostUnit = cost, prepared.CostUnit
	}
	return err
}
