package leader

import (
	"context"
	"slices"
	"time"

	"gossipmap/internal/leader/execute"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
	"gossipmap/snapshot"
)

// savedSweep is what the store holds of a running sweep.
type savedSweep struct {
	// config.Sweep has the counts of the saved results.
	config       execute.Config
	observations []*measurement.Observation
	stages       []measurement.StageChange
	refusal      *measurement.RefusalError
}

// loadSweep builds the engine from what is saved of the sweep.
func (r *sweepRun) loadSweep(now time.Time) {
	r.runtime.Logger.Info("sweep started", "sweep", r.record.ID, "resumed", r.isResumed)
	r.enterState(sweepLoading, now)
	r.preparer = newSweepPreparer(r.config.Preparer, r.runtime.Logger)
	r.fleet.SetSweepStart(r.record.StartedAt)
	if refusal := r.checkResumption(); refusal != nil {
		r.refuseSweep(refusal, now)
		return
	}
	saved, seed := savedSweep{config: execute.Config{Sweep: r.record, RestoreCount: r.runtime.RestoreCount}}, r.runtime.Random.Uint64()
	r.startEngineJob(JobStore, func(ctx context.Context) (err error) {
		previous := r.loadPreviousSnapshot(ctx, saved.config.Sweep.WarmStart)
		if r.engine, err = r.runtime.NewEngine(saved.config.Sweep, previous, seed); err != nil {
			saved.refusal = measurement.NewRefusal(measurement.RefusalSettings, "%v", err)
			return nil
		}
		if err := saved.load(ctx, r.runtime.Store, r.engine); err != nil {
			return err
		}
		if err := r.directory.loadHistory(ctx, r.runtime.Store, saved.config.State, previous); err != nil {
			return err
		}
		return saved.prepare(ctx, r.runtime.Store, r.preparer)
	}, func(now time.Time) {
		if saved.refusal != nil {
			r.refuseSweep(saved.refusal, now)
			return
		}
		for _, change := range saved.config.RosterChanges {
			r.roster.Apply(change)
		}
		r.record, r.executorConfig, r.peerCount = saved.config.Sweep, saved.config, r.roster.CountListed()
		r.stages = saved.stages
		r.addObservations(saved.observations...)
		r.enterState(sweepAwaitingProbers, now)
	})
}

// loadPreviousSnapshot returns only the latest one's peers for a cold start, which needs them for the directory's history.
func (r *sweepRun) loadPreviousSnapshot(ctx context.Context, number uint64) *snapshot.Snapshot {
	isColdStart := number == 0
	if isColdStart {
		latest, _ := r.runtime.Store.GetLatestManifest(ctx) // the caller's next read reports a failure of the store
		number = latest.Number
	}
	if number == 0 {
		return nil
	}
	previous, err := r.runtime.Store.LoadSnapshot(ctx, number)
	if err != nil {
		r.runtime.Logger.Warn("starting cold: the previous snapshot is not readable", "snapshot", number, "error", err)
	} else if isColdStart {
		return &snapshot.Snapshot{Peers: previous.Peers}
	}
	return previous
}

// load applies the saved events to engine. It leaves their latest time in config.Anchor.
func (s *savedSweep) load(ctx context.Context, store Store, engine Engine) (err error) {
	config, latestTime := &s.config, s.config.Sweep.StartedAt
	config.Sweep.BatchCount, config.Sweep.LayerCount = 0, 0
	for event, err := range store.ReadEvents(ctx, config.Sweep.ID, 0) {
		switch {
		case err != nil:
			return err
		case event.Roster != nil:
			config.RosterChanges, latestTime = append(config.RosterChanges, *event.Roster), clock.GetLater(latestTime, event.Roster.At)
		case event.Result != nil:
			config.LastResult, latestTime = event.Result.Batch.ID, clock.GetLater(latestTime, event.Result.Batch.CheckedAt)
			config.LastHorizonBatch = slices.Max(append([]measurement.BatchID{config.LastHorizonBatch}, event.Result.Batch.HorizonBatches...))
			countResult(&config.Sweep, event.Result)
		case event.Calibration != nil:
			config.Calibrations, latestTime = append(config.Calibrations, event.Calibration), clock.GetLater(latestTime, event.Calibration.At)
		case event.Alarm != nil:
			config.Sweep.AlarmAt, latestTime = event.Alarm.At, clock.GetLater(latestTime, event.Alarm.At)
		case event.Stage != nil:
			s.stages = append(s.stages, *event.Stage)
		case event.Instant != nil:
			latestTime = clock.GetLater(latestTime, *event.Instant)
		}
		engine.Apply(event)
	}
	config.Anchor.Cluster = latestTime
	if config.State, err = store.LoadState(ctx); err != nil {
		return err
	}
	// Probers do not send again what an earlier leader has acknowledged.
	for _, id := range config.ListExpectedObservations() {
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
	if preparer == nil {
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
	changes, err := state.Changes{state.PreparationKey: saved}.TakeEncoded()
	if err != nil {
		return err
	}
	return store.SaveState(ctx, changes)
}

func countResult(record *measurement.Sweep, result *measurement.Result) {
	record.BatchCount++
	record.LayerCount += len(result.Batch.Layers)
}

// awaitProbers creates the executor once enough probers work.
func (r *sweepRun) awaitProbers(now time.Time) {
	refusal := r.checkProberCount(r.peerCount, now)
	if refusal != nil && now.Sub(r.enteredAt) > timing.CapacityTimeout {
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
	r.addObservations(r.observations...)
	r.anchor, r.checkedAt, r.executorConfig, r.observations = r.executor.GetAnchor(), now, execute.Config{}, nil
	r.directory.read = r.runtime.OpenDirectory()
	r.enterState(sweepMeasuring, now)
}
