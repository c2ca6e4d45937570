package leader

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"gossipmap/internal/leader/execute"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/snapshot"
)

// sweepState is the stage of a sweep on one leader. A sweep passes through the states in
// order, except that a refusal or a cancellation skips to sweepEnding.
type sweepState uint8

const (
	sweepCreating        sweepState = iota // its record is being saved
	sweepLoading                           // its saved events are being replayed
	sweepAwaitingProbers                   // it has no executor yet
	sweepMeasuring
	sweepBuilding // its snapshot is being built
	sweepEnding   // its outcome is being saved
	sweepSettling // its last releases are spreading
	sweepOver     // the executor's last state is being saved
)

// sweepRun is one leader's execution of a sweep.
type sweepRun struct {
	*Leader
	record    measurement.Sweep
	isResumed bool
	state     sweepState
	enteredAt time.Time
	// outcomeWaiters are the replies to CancelSweep.
	outcomeWaiters []func(bool)

	// Only the jobs of engineJobs use engine. view is its state after the last one.
	engine     Engine
	engineJobs jobQueue
	view       engineView
	nextPlanAt time.Time
	// stages holds the saved changes of the stage.
	stages []measurement.StageChange

	// executor is nil before sweepMeasuring. Until then, executorConfig and observations collect its input.
	executor       *execute.Executor
	executorConfig execute.Config
	observations   []*measurement.Observation

	// rounds is nil unless the sweep has cut layers and an executor.
	rounds *roundDriver
	// preparer is nil without Config.Preparer.
	preparer *sweepPreparer

	directory directoryPoller
	roster    measurement.Roster
	// At checkedAt, the sweep had lacked responsive probers for outageTime, or else working ones or a reachable peer for shortageTime.
	outageTime, shortageTime time.Duration
	checkedAt                time.Time
}

// enterState is the only transition function of sweepState.
func (r *sweepRun) enterState(next sweepState, now time.Time) {
	if next != r.state+1 && (next != sweepEnding || !r.isRunning()) {
		panic(fmt.Sprintf("sweep %d cannot go from state %d to state %d", r.record.ID, r.state, next))
	}
	r.state, r.enteredAt = next, now
}

func (r *sweepRun) isRunning() bool { return r.state > sweepCreating && r.state < sweepEnding }

func (r *sweepRun) step(now time.Time) {
	switch r.state {
	case sweepLoading:
		if maxWindow := r.record.Settings.MaxWindow; r.preparer != nil && now.Sub(r.enteredAt) > maxWindow {
			r.refuseSweep(measurement.NewRefusal(measurement.RefusalWindow, "the sweep exceeded max_window (%s) before it was loaded and prepared", maxWindow), now)
		}
	case sweepAwaitingProbers:
		r.pollSweepGuard(now)
		r.awaitProbers(now)
	case sweepMeasuring:
		r.pollSweepGuard(now)
		if refusal := r.checkLimits(now); refusal != nil {
			r.refuseSweep(refusal, now)
			return
		}
		// An event behind the job that completes the map would make the engine estimate all delays again.
		if r.engineJobs.isIdle() && r.view.stage != measurement.StagePublish {
			r.saveCalibrations()
			r.saveOutcomes()
			r.pollDirectory(now)
			if r.rounds != nil {
				r.saveRoundEvents(now)
			}
		}
		if !r.isSuspended() {
			r.advanceEngine(now)
		}
	case sweepOver:
		if r.stateJobs.isIdle() { // the next executor must load everything that this one has saved
			r.run, r.executorStoppedAt = nil, now
		}
	case sweepCreating, sweepBuilding, sweepEnding, sweepSettling:
	}
}

func (r *sweepRun) addObservations(observations ...*measurement.Observation) {
	if r.executor == nil {
		r.observations = append(r.observations, observations...)
		return
	}
	for _, observation := range observations {
		r.executor.AddObservation(observation)
	}
}

func (r *sweepRun) refuseSweep(refusal *measurement.RefusalError, now time.Time) {
	r.endSweep(measurement.OutcomeRefused, refusal, nil, now)
}

// endSweep saves the outcome, with either cause or content, unless the sweep has one.
func (r *sweepRun) endSweep(outcome measurement.Outcome, cause *measurement.RefusalError, content *snapshot.Snapshot, now time.Time) {
	if !r.isRunning() {
		return
	}
	if r.enterState(sweepEnding, now); r.executor != nil {
		r.executor.Stop(now)
		r.record.Cost, r.record.CostUnit = r.executor.GetCost()
	}
	if r.preparer != nil {
		r.preparer.cancel()
	}
	record, entries := r.record, slices.Clone(r.roster.Peers)
	if record.Outcome, record.EndedAt = outcome, r.readClusterTime(now); cause != nil {
		record.ReasonCode, record.Reason = cause.Code, cause.Reason
	}
	var saved map[string][]byte
	r.startJob(&r.recordJobs, JobStore, func(ctx context.Context) (err error) {
		if r.isResumed && r.preparer != nil {
			if saved, err = r.runtime.Store.LoadState(ctx); err != nil {
				return err
			}
			if err := loadCost(saved, &record); err != nil {
				return err
			}
		}
		if content == nil {
			return r.runtime.Store.UpdateSweep(ctx, record)
		}
		if err := r.directory.saveAddresses(ctx, r.runtime.Store, entries, content.Peers); err != nil {
			return err
		}
		manifest, err := r.runtime.Store.Publish(ctx, record, content)
		record.Snapshot = manifest.Number
		return err
	}, func(now time.Time) {
		r.record = record
		if r.enterState(sweepSettling, now); r.executor == nil {
			r.enterState(sweepOver, now)
		}
		r.reportOutcome(record)
		if r.preparer != nil && r.executor != nil {
			r.preparer.recordUsage(r.preparer.preparation, r.executor.GetKeyCounts())
			r.startCleanup(record.ID)
		} else if r.isResumed {
			r.resumeCleanup(saved)
		}
		for _, reply := range r.outcomeWaiters {
			reply(true)
		}
	})
}

// isSettled reports whether the executor may be discarded. The next sweep must wait far
// longer for any release that has not settled by then.
func (r *sweepRun) isSettled(now time.Time) bool {
	return r.executor.Stop(now) || now.Sub(r.enteredAt) > timing.SettleTimeout
}

func (l *Leader) reportOutcome(record measurement.Sweep) {
	level := slog.LevelInfo
	if record.Outcome == measurement.OutcomeRefused {
		level = slog.LevelWarn
	}
	l.runtime.Logger.Log(context.Background(), level, "sweep ended",
		"sweep", record.ID, "outcome", record.Outcome, "reason_code", record.ReasonCode, "reason", record.Reason)
	l.runtime.HandleOutcome(record)
}
