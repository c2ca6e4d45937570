package leader

import (
	"context"
	"time"

	"gossipmap/internal/leader/execute"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// savedSweep is what the store holds of a running sweep.
type savedSweep struct {
	replayedSweep
	observations []*measurement.Observation
}

// loadSweep builds the engine from what is saved of the sweep. It continues replay, which may be nil.
func (r *sweepRun) loadSweep(replay *Replay, now time.Time) {
	r.runtime.Logger.Info("sweep started", "sweep", r.record.ID, "resumed", r.isResumed)
	r.enterState(sweepLoading, now)
	r.preparer = newSweepPreparer(r.config.Preparer, r.runtime.Logger)
	r.fleet.SetSweepStart(r.record.StartedAt)
	if refusal := r.config.checkResumption(&r.record); refusal != nil {
		r.refuseSweep(refusal, now)
		return
	}
	if replay == nil {
		replay = NewReplay(r.runtime.NewEngine, r.runtime.Random.Uint64(), r.runtime.Logger)
	}
	var saved savedSweep
	record := r.record
	r.startJob(&r.engineJobs, JobLoad, func(ctx context.Context) error {
		err := replay.applyNewEvents(ctx, record, r.runtime.Store)
		saved.replayedSweep, r.engine = replay.replayedSweep, replay.engine
		if replay.Reset(); err != nil || saved.refusal != nil {
			return err
		}
		record.BatchCount, record.LayerCount, record.AlarmAt = saved.config.Sweep.BatchCount, saved.config.Sweep.LayerCount, saved.config.Sweep.AlarmAt
		saved.config.Sweep, saved.config.RestoreCount = record, r.runtime.RestoreCount
		if err := saved.loadState(ctx, r.runtime.Store); err != nil {
			return err
		}
		if err := r.directory.loadHistory(ctx, r.runtime.Store, saved.config.State, saved.previous); err != nil {
			return err
		}
		return saved.prepare(ctx, r.runtime.Store, r.preparer)
	}, func(now time.Time) {
		if saved.refusal != nil {
			r.refuseSweep(saved.refusal, now)
		}
		if !r.isRunning() {
			return
		}
		r.runtime.Logger.Info("sweep loaded", "sweep", r.record.ID, "event_count", saved.eventCount, "followed_event_count", saved.followedEventCount,
			"loading_ms", now.Sub(r.enteredAt).Milliseconds())
		for _, change := range saved.config.RosterChanges {
			r.roster.Apply(change)
		}
		r.record, r.executorConfig, r.peerCount = saved.config.Sweep, saved.config, r.roster.CountListed()
		r.stages = saved.stages
		r.addObservations(saved.observations...)
		r.enterState(sweepAwaitingProbers, now)
		// The engine's first view takes a survey of all links, during which the executor completes the batches in flight.
		r.startEngineJob(JobSurvey, func(context.Context) error { return nil }, func(time.Time) {})
	})
}

// loadState reads the working state, and the observations of the batches that it has in flight.
func (s *savedSweep) loadState(ctx context.Context, store Store) (err error) {
	if s.config.State, err = store.LoadState(ctx); err != nil {
		return err
	}
	// Probers do not send again what an earlier leader has acknowledged.
	for _, id := range s.config.ListExpectedObservations() {
		if observation, err := store.FindObservation(ctx, id); err != nil {
			return err
		} else if observation != nil {
			s.observations = append(s.observations, observation)
		}
	}
	return nil
}

// prepare loads the peer protocol's preparation of the sweep, or makes and saves it.
func (s *savedSweep) prepare(ctx context.Context, store Store, preparer *sweepPreparer) (err error) {
	var saved preparationRecord
	if err := state.DecodeValue(s.config.State, state.PreparationKey, &saved); err != nil {
		return err
	}
	if wasPrepared := saved.Sweep == s.config.Sweep.ID; len(s.config.RosterChanges) > 0 && wasPrepared != (preparer != nil) {
		s.refusal = measurement.NewRefusal(measurement.RefusalPreparation, "the peer protocol's preparation was turned on or off during the sweep")
		return nil
	}
	if s.refusal = preparer.checkMethod(&s.config.Sweep.Settings); s.refusal != nil || preparer == nil {
		return nil
	}
	if err := preparer.recordSavedUsage(saved, s.config.State); err != nil {
		return err
	}
	if saved.Sweep == s.config.Sweep.ID {
		if saved.Preparation, err = preparer.resumeSweep(saved.Preparation); err == nil {
			err = preparer.checkOutage(ctx, s.config.Anchor.Cluster)
		}
	} else {
		saved.Preparation, err = preparer.prepareSweep(ctx)
	}
	if err != nil {
		s.refusal = measurement.NewRefusal(measurement.RefusalPreparation, "%v", err)
		return ctx.Err()
	}
	saved.Sweep, s.config.Preparation, preparer.preparation = s.config.Sweep.ID, saved.Preparation, saved.Preparation
	preparer.lastRound = saved.Round
	changes, err := state.Changes{state.PreparationKey: saved}.TakeEncoded()
	if err != nil {
		return err
	}
	return store.SaveState(ctx, changes)
}

// awaitProbers creates the executor once enough probers work.
func (r *sweepRun) awaitProbers(now time.Time) {
	refusal := r.checkProberCount(r.peerCount, now)
	if r.countShortage(now); refusal != nil && r.isShortageFinal(now) {
		r.refuseSweep(refusal, now)
	}
	if refusal != nil || now.Sub(r.startedAt) < timing.RegistrationTime || r.isResumed && r.awaitsClockVotes(now) {
		return
	}
	config := r.executorConfig
	config.Fleet, config.Anchor, config.PredecessorStoppedAt = r.fleet, clock.Anchor{Local: now, Cluster: r.readClusterTime(now)}, r.executorStoppedAt
	config.Logger, config.Random = r.runtime.Logger, r.runtime.Random
	if r.executor, r.err = execute.New(config, now); r.err != nil {
		return
	}
	r.startRounds(&config)
	r.addObservations(r.observations...)
	r.anchor, r.shortageTime, r.executorConfig, r.observations = r.executor.GetAnchor(), 0, execute.Config{}, nil
	r.directory.read = r.runtime.OpenDirectory()
	r.enterState(sweepMeasuring, now)
}
