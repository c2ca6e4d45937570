package leader

import (
	"context"
	"errors"
	"time"

	"gossipmap/internal/leader/execute"
	"gossipmap/internal/leader/round"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

// This file drives a sweep with cut layers. Its executor only keeps the probers connected, and a round.Runner sends the messages.

// roundDriver is the leader's state of such a sweep.
type roundDriver struct {
	*round.Runner
	// isStarting is true from the planning of a round until it runs.
	isStarting bool
}

func (r *sweepRun) startRounds(config *execute.Config) {
	if r.record.Settings.CutLayers {
		r.rounds = &roundDriver{Runner: round.NewRunner(round.Config{
			Fleet: r.fleet, Placement: r.executor.GetPlacement(), Sweep: r.record, Anchor: r.executor.GetAnchor(),
			Calibrations: config.Calibrations, GetPeerKey: r.config.Capabilities.GetPeerKey, Logger: r.runtime.Logger,
		})}
	}
}

// saveRoundEvents saves the verdicts on the peers, and then the round that has ended.
func (r *sweepRun) saveRoundEvents(now time.Time) {
	if refusal := r.rounds.GetRefusal(); refusal != nil {
		r.refuseSweep(refusal, now)
		return
	}
	if calibration := r.rounds.TakeCalibration(now); calibration != nil {
		r.saveCalibration(calibration)
	}
	result := r.rounds.TakeResult()
	if result == nil {
		return
	}
	r.startJob(&r.recordJobs, JobStore, func(ctx context.Context) (err error) {
		for index := 0; index < len(result.Observations) && err == nil; index++ {
			_, err = r.runtime.Store.SaveObservation(ctx, result.Observations[index])
		}
		return err
	}, nil)
	r.saveEvent(measurement.Event{Result: result}, func(time.Time) {
		countResult(&r.record, result)
		r.runtime.Logger.Info("round saved", "round", result.Batch.ID, "observation_count", len(result.Observations))
	})
}

// planRound starts the engine's next round. An engine without one has entered its next stage.
func (r *sweepRun) planRound(now time.Time) {
	if r.rounds.isStarting || r.checkProberCount(r.peerCount, now) != nil { // void rounds would refuse the sweep for the peers' rules
		return
	}
	constraints := r.rounds.GetConstraints(now)
	if constraints == nil {
		return
	}
	r.rounds.isStarting = true
	var plan measurement.Plan
	r.startEngineJob(JobPlan, func(context.Context) error {
		plan, _ = r.engine.PlanBatch(*constraints)
		return nil
	}, func(time.Time) {
		if r.rounds.isStarting = plan.Cut != nil; r.rounds.isStarting {
			r.runtime.Logger.Info("round planned", "timed_link_count", len(plan.Cut.TimedLinks), "unavailable_count", len(constraints.Unavailable), "progress", r.view.progress)
			r.prepareRound(plan.Cut)
		}
	})
}

// prepareRound has the previous round removed from the network, and saves the next one before it runs.
func (r *sweepRun) prepareRound(plan *measurement.CutPlan) {
	p := r.preparer
	next := preparationRecord{Sweep: r.record.ID, Preparation: p.preparation, Round: p.lastRound + 1}
	var failure error
	r.startJob(nil, JobNetwork, func(ctx context.Context) error {
		roundCtx, cancel := p.joinContext(ctx)
		defer cancel()
		next.Preparation, failure = p.preparer.(protocol.RoundPreparer).PrepareRound(roundCtx, next.Preparation, plan.LayerCount)
		return ctx.Err()
	}, func(now time.Time) {
		switch {
		case !r.isRunning():
		case errors.Is(failure, protocol.ErrCostLimit):
			r.refuseSweep(measurement.NewRefusal(measurement.RefusalCost, "%v", failure), now)
		case failure != nil:
			r.refuseSweep(measurement.NewRefusal(measurement.RefusalPreparation, "%v", failure), now)
		default:
			r.startRound(plan, next)
		}
	})
}

func (r *sweepRun) startRound(plan *measurement.CutPlan, prepared preparationRecord) {
	changes, err := state.Changes{state.PreparationKey: prepared}.TakeEncoded()
	if r.err = err; err != nil {
		return
	}
	r.preparer.preparation, r.preparer.lastRound = prepared.Preparation, prepared.Round
	r.executor.SetPreparation(prepared.Preparation)
	r.saveState(changes, func(now time.Time) {
		if r.state == sweepMeasuring {
			r.preparer.recordUsage(prepared.Preparation, nil)
			r.saveCost(r.executor.GetCost())
			r.rounds.StartRound(plan, prepared.Round, prepared.Parameters, now)
			r.rounds.isStarting = false
		}
	})
}

// describeRoundProgress counts the running round toward the engine's estimate, which dates from the end of the previous one.
func (r *sweepRun) describeRoundProgress(progress *measurement.Progress, clusterTime time.Time) {
	progress.WaitingFor, progress.WaitingUntil = r.rounds.GetWait()
	if progress.RemainingSeconds > 0 {
		elapsed := max(0, clusterTime.Sub(r.record.StartedAt)).Round(time.Second)
		progress.RemainingSeconds = max(progress.RemainingSeconds/8, progress.ProbingSeconds+progress.RemainingSeconds-elapsed.Seconds())
		progress.ProbingSeconds, progress.Fraction = elapsed.Seconds(), updateFraction(progress, elapsed)
	}
}

// checkMethod returns a refusal if the sweep needs a protocol.RoundPreparer and has none. p may be nil.
func (p *sweepPreparer) checkMethod(settings *measurement.Settings) *measurement.RefusalError {
	var canPrepareRounds bool
	if p != nil {
		_, canPrepareRounds = p.preparer.(protocol.RoundPreparer)
	}
	if settings.CutLayers && !canPrepareRounds {
		return measurement.NewRefusal(measurement.RefusalPreparation, "the peer protocol has cut layers, but nothing that prepares their rounds")
	}
	return nil
}
