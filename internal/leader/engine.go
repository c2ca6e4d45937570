package leader

import (
	"context"
	"errors"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/timing"
	"gossipmap/snapshot"
)

// Engine has the methods of sweep.Engine. The budget tests replace it with the worst plans.
type Engine interface {
	Apply(event measurement.Event)
	GetReady() sweep.Ready
	AddEarlyHits(id measurement.BatchID, hits []measurement.Probe)
	PlanBatch(constraints measurement.Constraints) (measurement.Plan, bool)
	AbandonBatch(id measurement.BatchID)
	ChooseInstant(now time.Time) time.Time
	BuildSnapshot(end time.Time) (*snapshot.Snapshot, error)
	// GetSupervisor returns nil if the engine has no canaries.
	GetSupervisor() *sweep.Supervisor
}

// engineView is what the event loop knows of the engine.
type engineView struct {
	stage    measurement.Stage
	channels measurement.ChannelDemand
	// progress is nil until the engine has surveyed the saved events. It is immutable.
	progress *measurement.Progress
}

// startEngineJob runs a job that uses the engine. It omits finish if the sweep has ended.
func (r *sweepRun) startEngineJob(kind JobKind, run func(context.Context) error, finish func(now time.Time)) {
	var view engineView
	r.startJob(&r.engineJobs, kind, func(ctx context.Context) error {
		if err := run(ctx); err != nil {
			return err
		}
		ready := r.engine.GetReady()
		if view.progress = &ready.Progress; ready.Progress.PeerCount > 0 {
			view.stage, view.channels = ready.Stage, ready.Channels
		}
		return nil
	}, func(now time.Time) {
		if r.view = view; r.isRunning() {
			finish(now)
		}
	})
}

// saveOutcomes saves the results of the batches that have ended.
func (r *sweepRun) saveOutcomes() {
	for _, outcome := range r.executor.TakeOutcomes() {
		if outcome.Result == nil {
			r.startEngineJob(JobUpdate, func(context.Context) error {
				r.engine.AbandonBatch(outcome.Batch)
				return nil
			}, func(time.Time) { r.runtime.Logger.Warn("batch abandoned", "batch", outcome.Batch) })
			continue
		}
		r.saveEvent(measurement.Event{Result: outcome.Result}, func(now time.Time) {
			r.executor.MarkSaved(outcome.Result.Batch, now)
			countResult(&r.record, outcome.Result)
			batch := outcome.Result.Batch
			r.runtime.Logger.Info("batch saved", "batch", batch.ID, "released_at", batch.ReleasedAt, "checked_at", batch.CheckedAt,
				"origin_count", len(batch.Origins), "unconfirmed_count", len(batch.Unconfirmed),
				"observation_count", len(batch.Observations), "progress", r.view.progress)
		})
	}
	if probeCount := r.executor.CountProbesInFlight(); probeCount > r.record.PeakProbesInFlight {
		r.record.PeakProbesInFlight = probeCount
		record := r.record
		r.startJob(&r.recordJobs, JobStore, func(ctx context.Context) error { return r.runtime.Store.UpdateSweep(ctx, record) }, nil)
	}
}

// saveEvent calls handleSaved, and gives the engine the event, only after it is saved.
func (r *sweepRun) saveEvent(event measurement.Event, handleSaved func(now time.Time)) {
	id := r.record.ID
	r.startJob(&r.recordJobs, JobStore, func(ctx context.Context) error { return r.runtime.Store.AppendEvent(ctx, id, event) }, func(now time.Time) {
		if !r.isRunning() {
			return
		}
		handleSaved(now)
		kind := JobUpdate
		if event.Result != nil {
			kind = JobInfer
		}
		r.startEngineJob(kind, func(context.Context) error {
			r.engine.Apply(event)
			return nil
		}, func(appliedAt time.Time) {
			r.nextPlanAt = time.Time{}
			if event.Result != nil {
				r.runtime.Logger.Info("batch inferred", "batch", event.Result.Batch.ID, "inference_ms", appliedAt.Sub(now).Milliseconds())
			}
			r.runtime.HandleEvent(event)
		})
	})
}

// advanceEngine takes the engine's next step, once it has seen every saved event.
func (r *sweepRun) advanceEngine(now time.Time) {
	switch {
	case r.state != sweepMeasuring || len(r.roster.Peers) == 0 || !r.engineJobs.isIdle() || !r.recordJobs.isIdle():
	case r.saveStageChange(now), r.superviseCanaries(now):
	case r.view.stage == measurement.StageInstant:
		instant := r.engine.ChooseInstant(r.readClusterTime(now))
		r.saveEvent(measurement.Event{Instant: &instant}, func(time.Time) {
			r.runtime.Logger.Info("instant committed", "sweep", r.record.ID, "instant", instant)
		})
	case r.view.stage == measurement.StagePublish && r.directory.history.BaselinePeerCount > 0 && r.directory.finalBaseline == nil:
		r.saveFinalBaseline()
	case r.view.stage == measurement.StagePublish:
		r.buildSnapshot(now)
	case r.rounds != nil:
		r.planRound(now)
	case now.After(r.nextPlanAt):
		r.planBatch(now)
	}
}

func (r *sweepRun) planBatch(startedAt time.Time) {
	demand := r.view.channels
	request := r.executor.GetPlanRequest(demand, startedAt)
	if request == nil {
		return
	}
	var plan measurement.Plan
	var hasWork bool
	r.startEngineJob(JobPlan, func(context.Context) error {
		for batch, hits := range request.EarlyHits {
			r.engine.AddEarlyHits(batch, hits)
		}
		plan, hasWork = r.engine.PlanBatch(request.Constraints)
		return request.SetPlan(plan)
	}, func(now time.Time) {
		if !hasWork {
			if slices.Equal(demand.Uses, r.view.channels.Uses) && demand.NeedsOpen == r.view.channels.NeedsOpen { // otherwise another channel may suit the engine
				r.nextPlanAt = startedAt.Add(timing.ReplanInterval)
			}
			return
		}
		if refusal := r.executor.AddPlan(request, now); refusal != nil {
			r.refuseSweep(refusal, now)
			return
		}
		r.runtime.Logger.Info("batch planned", "batch", request.Batch, "layer_count", len(plan.Layers), "exclusive", request.IsExclusive, "pair", request.PairUse,
			"unpaired", request.IsUnpaired, "hidden", plan.MapsHiddenPeers,
			"unavailable_count", len(request.Unavailable), "planning_ms", now.Sub(startedAt).Milliseconds())
	})
}

func (r *sweepRun) buildSnapshot(now time.Time) {
	r.runtime.Logger.Info("building snapshot", "sweep", r.record.ID)
	r.enterState(sweepBuilding, now)
	r.executor.Stop(now)
	var content *snapshot.Snapshot
	var err error
	end := r.readClusterTime(now)
	r.startEngineJob(JobBuild, func(context.Context) error {
		content, err = r.engine.BuildSnapshot(end)
		return nil
	}, func(now time.Time) {
		if refusal, hasCode := errors.AsType[*measurement.RefusalError](err); hasCode {
			r.refuseSweep(refusal, now)
		} else if err != nil {
			r.refuseSweep(measurement.NewRefusal(measurement.RefusalEvidence, "%v", err), now)
		} else {
			r.endSweep(measurement.OutcomePublished, nil, content, now)
		}
	})
}
