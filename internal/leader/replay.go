package leader

import (
	"context"
	"log/slog"
	"reflect"
	"slices"

	"gossipmap/internal/leader/execute"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/snapshot"
)

// EngineFactory returns the engine of a sweep. Its parameters are those of sweep.New.
type EngineFactory func(record measurement.Sweep, previous *snapshot.Snapshot, seed uint64) (Engine, error)

// Replay applies the saved events of the running sweep to an engine. A follower keeps one up to
// date, so that as the next leader it applies only the last events. The engine gets the same
// calls however the events are divided among the updates. A Replay is not safe for concurrent use.
type Replay struct {
	newEngine EngineFactory
	seed      uint64
	logger    *slog.Logger
	replayedSweep
}

// replayedSweep is the state after the first eventCount events. It is zero without a running sweep.
type replayedSweep struct {
	// record is the argument of newEngine, without its counters.
	record measurement.Sweep
	// engine is nil if refusal is set.
	engine  Engine
	refusal *measurement.RefusalError
	// previous has only the peers of the latest map. It is nil without a readable one.
	previous *snapshot.Snapshot
	// followedEventCount is the part of eventCount that FollowSweep has applied.
	eventCount, followedEventCount int
	// config has what the executor needs of the events, with their latest time in Anchor and their counts in Sweep.
	config execute.Config
	stages []measurement.StageChange
}

// NewReplay returns a Replay without a sweep.
func NewReplay(newEngine EngineFactory, seed uint64, logger *slog.Logger) *Replay {
	return &Replay{newEngine: newEngine, seed: seed, logger: logger}
}

// Reset discards the applied events. It is necessary if the store has changed other than by committed writes.
func (p *Replay) Reset() { p.replayedSweep = replayedSweep{} }

// GetEventCount returns the number of applied events.
func (p *Replay) GetEventCount() int { return p.eventCount }

// FollowSweep applies the new events of the sweep that a leader with config would resume, and frees the
// engine if there is none. After an error, the next call continues from the last applied event.
func (p *Replay) FollowSweep(ctx context.Context, config *Config, store SweepReader) error {
	latest, err := store.GetLatestSweep(ctx)
	if err != nil {
		return err
	}
	if latest.Outcome != measurement.OutcomeRunning || config.checkResumption(&latest) != nil {
		p.Reset()
		return nil
	}
	err = p.applyNewEvents(ctx, config.limitBudget(latest), store)
	p.followedEventCount = p.eventCount
	return err
}

// applyNewEvents starts again from the first event if record differs from the previous one in more than its counters.
func (p *Replay) applyNewEvents(ctx context.Context, record measurement.Sweep, store SweepReader) error {
	record.BatchCount, record.LayerCount, record.PeakProbesInFlight, record.Cost, record.CostUnit = 0, 0, 0, 0, ""
	if !reflect.DeepEqual(record, p.record) {
		if err := p.startSweep(ctx, record, store); err != nil {
			return err
		}
	}
	if p.refusal != nil {
		return nil
	}
	for event, err := range store.ReadEvents(ctx, record.ID, p.eventCount) {
		if err != nil {
			return err
		}
		p.applyEvent(event)
	}
	return nil
}

func (p *Replay) startSweep(ctx context.Context, record measurement.Sweep, store SweepReader) error {
	p.Reset()
	previous, err := p.loadPreviousSnapshot(ctx, record.WarmStart, store)
	if err != nil {
		return err
	}
	p.record, p.config.Sweep, p.config.Anchor.Cluster = record, record, record.StartedAt
	if p.engine, err = p.newEngine(record, previous, p.seed); err != nil {
		p.refusal = measurement.NewRefusal(measurement.RefusalSettings, "%v", err)
	}
	if previous != nil {
		p.previous = &snapshot.Snapshot{Peers: previous.Peers}
	}
	return nil
}

// loadPreviousSnapshot returns only the latest one's peers for a cold start, which needs them for the directory's history.
func (p *Replay) loadPreviousSnapshot(ctx context.Context, number uint64, store SweepReader) (*snapshot.Snapshot, error) {
	isColdStart := number == 0
	if isColdStart {
		latest, err := store.GetLatestManifest(ctx)
		if number = latest.Number; err != nil || number == 0 {
			return nil, err
		}
	}
	previous, err := store.LoadSnapshot(ctx, number)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		p.logger.Warn("starting cold: the previous snapshot is not readable", "snapshot", number, "error", err)
		return nil, nil
	case isColdStart:
		return &snapshot.Snapshot{Peers: previous.Peers}, nil
	default:
		return previous, nil
	}
}

func (s *replayedSweep) applyEvent(event measurement.Event) {
	config, latestTime := &s.config, s.config.Anchor.Cluster
	switch {
	case event.Roster != nil:
		config.RosterChanges, latestTime = append(config.RosterChanges, *event.Roster), event.Roster.At
	case event.Result != nil:
		config.LastResult, latestTime = event.Result.Batch.ID, event.Result.Batch.CheckedAt
		config.LastHorizonBatch = slices.Max(append([]measurement.BatchID{config.LastHorizonBatch}, event.Result.Batch.HorizonBatches...))
		countResult(&config.Sweep, event.Result)
	case event.Calibration != nil:
		config.Calibrations, latestTime = append(config.Calibrations, event.Calibration), event.Calibration.At
	case event.Alarm != nil:
		config.Sweep.AlarmAt, latestTime = event.Alarm.At, event.Alarm.At
	case event.Stage != nil:
		s.stages = append(s.stages, *event.Stage)
	case event.Instant != nil:
		latestTime = *event.Instant
	}
	config.Anchor.Cluster = clock.GetLater(config.Anchor.Cluster, latestTime)
	s.engine.Apply(event)
	s.eventCount++
}

func countResult(record *measurement.Sweep, result *measurement.Result) {
	record.BatchCount++
	record.LayerCount += result.Batch.CountLayers()
}
