package simulator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/coordinator"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
)

// The virtual times that the engine takes to plan a batch and to apply a result.
const (
	planningTime  = 300 * time.Millisecond
	inferenceTime = 150 * time.Millisecond
)

// sweepRun drives one sweep's engine as the coordinator does.
type sweepRun struct {
	*simulation
	record  measurement.Sweep
	engine  *sweep.Engine
	cluster *cluster
	state   Sweep

	roster                 measurement.Roster
	directory              gossip.Directory
	nextPlanAt, nextPollAt time.Duration
	// afterFirstResult and afterLastResult are copies of state, for extrapolation.
	afterFirstResult, afterLastResult Sweep
}

func (s *simulation) runSweep(ctx context.Context, id measurement.SweepID) (*Sweep, error) {
	cluster, err := startCluster(s)
	if err != nil {
		return nil, err
	}
	r := &sweepRun{simulation: s, cluster: cluster, state: Sweep{Outcome: measurement.OutcomeRunning}}
	r.record = measurement.Sweep{ID: id, Settings: s.buildSettings(), StartedAt: s.network.GetWallTime(), Outcome: measurement.OutcomeRunning}
	previous := s.latest
	if s.options.ColdStart {
		previous = nil
	} else if previous != nil {
		r.record.WarmStart = previous.Number
	}
	if r.engine, err = sweep.New(r.record, previous, s.random.Uint64()); err != nil {
		return nil, err
	}
	if err := r.cluster.startExecutor(r.record, s.handover); err != nil {
		return nil, err
	}
	for r.state.Outcome == measurement.OutcomeRunning {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		r.pollDirectory()
		s.network.AdvanceTime(coordinator.StepInterval)
		r.state.DurationSeconds = r.getElapsedTime().Seconds()
		r.applyOutcomes()
		r.advanceEngine()
	}
	s.handover, err = r.cluster.stopCluster()
	return new(r.state), err
}

func (r *sweepRun) getElapsedTime() time.Duration {
	return r.network.GetWallTime().Sub(r.record.StartedAt)
}

func (r *sweepRun) pollDirectory() {
	if r.network.GetTime() < r.nextPollAt {
		return
	}
	r.nextPollAt = r.network.GetTime() + coordinator.DirectoryPollInterval
	if directory := r.network.GetDirectory(); !slices.Equal(directory.Peers, r.directory.Peers) {
		change := r.roster.Compare(directory, r.network.GetWallTime())
		r.directory = directory
		r.roster.Apply(change)
		r.applyEvent(measurement.Event{Roster: &change})
		r.cluster.executor.ApplyRosterChange(change, r.network.GetWallTime())
	}
}

func (r *sweepRun) applyOutcomes() {
	executor := r.cluster.executor
	r.state.PeakProbesInFlight = max(r.state.PeakProbesInFlight, executor.CountProbesInFlight())
	for _, outcome := range executor.TakeOutcomes() {
		if outcome.Result == nil {
			r.engine.AbandonBatch(outcome.Batch)
			continue
		}
		r.state.BatchCount++
		r.state.LayerCount += len(outcome.Result.Batch.Layers)
		r.applyEvent(measurement.Event{Result: outcome.Result})
		executor.MarkSaved(outcome.Batch)
		if r.afterLastResult = r.state; r.state.BatchCount == 1 {
			r.afterFirstResult = r.state
		}
	}
}

func (r *sweepRun) applyEvent(event measurement.Event) {
	duration := saveTime
	if event.Result != nil {
		duration += inferenceTime
	}
	r.runEngineCall(duration, func() {
		r.engine.Apply(event)
		r.state.Progress, r.nextPlanAt = r.engine.GetProgress(), 0
	})
	if r.options.HandleEvent != nil {
		r.options.HandleEvent(event, &r.state)
	}
}

// runEngineCall runs call in parallel with the next duration of virtual time. The
// two share no mutable state, so the result stays deterministic.
func (r *sweepRun) runEngineCall(duration time.Duration, call func()) {
	var group sync.WaitGroup
	group.Go(call)
	r.network.AdvanceTime(duration)
	group.Wait()
	r.state.DurationSeconds = r.getElapsedTime().Seconds()
}

func (r *sweepRun) advanceEngine() {
	switch elapsed := r.getElapsedTime(); {
	case len(r.roster.Peers) < 2:
		r.endSweep(measurement.OutcomeRefused, fmt.Sprintf("the directory lists %d peers, and a map needs at least 2", len(r.roster.Peers)))
	case elapsed > r.record.Settings.MaxWindow:
		r.endSweep(measurement.OutcomeRefused, fmt.Sprintf("the sweep exceeded the max window of %v", r.record.Settings.MaxWindow))
	case r.options.TimeLimit > 0 && elapsed >= r.options.TimeLimit:
		r.endSweep(measurement.OutcomeCancelled, fmt.Sprintf("the sweep reached the time limit of %v", r.options.TimeLimit))
		r.state.ExtrapolatedSeconds = extrapolateDuration(&r.afterFirstResult, &r.afterLastResult)
	default:
		r.runStep(r.engine.GetStep())
	}
}

func (r *sweepRun) runStep(step sweep.Step) {
	switch {
	case step == sweep.StepProbe && r.network.GetTime() >= r.nextPlanAt:
		r.planBatch()
	case step == sweep.StepCommitInstant && r.cluster.executor.IsIdle():
		instant := r.network.GetWallTime().Add(coordinator.GuardGap)
		r.network.AdvanceTime(2 * coordinator.GuardGap)
		r.applyEvent(measurement.Event{Instant: &instant})
	case step == sweep.StepPublish:
		r.publishSnapshot()
	}
}

func (r *sweepRun) planBatch() {
	request, isDue := r.cluster.executor.GetPlanRequest(r.engine.NeedsExclusiveBatches(), r.network.GetWallTime())
	if !isDue {
		return
	}
	for batch, hits := range request.EarlyHits {
		r.engine.AddEarlyHits(batch, hits)
	}
	var plan measurement.Plan
	var hasWork bool
	r.runEngineCall(planningTime, func() { plan, hasWork = r.engine.PlanBatch(request.Constraints) })
	if !hasWork {
		r.nextPlanAt = r.network.GetTime() + coordinator.ReplanInterval
		return
	}
	r.cluster.executor.AddPlan(request, plan, r.network.GetWallTime())
}

func (r *sweepRun) publishSnapshot() {
	published, err := r.engine.BuildSnapshot(r.network.GetWallTime())
	if err != nil {
		r.endSweep(measurement.OutcomeRefused, err.Error())
		return
	}
	if published.Number = 1; r.latest != nil {
		published.Number += r.latest.Number
	}
	r.latest, r.state.Snapshot, r.state.SnapshotNumber = published, published, published.Number
	r.endSweep(measurement.OutcomePublished, "")
}

func (r *sweepRun) endSweep(outcome measurement.Outcome, reason string) {
	r.state.Outcome, r.state.Reason = outcome, reason
}

// extrapolateDuration returns the time, in seconds, at which the line through two
// states reaches zero undecided pairs, or 0 if it does not.
func extrapolateDuration(first, last *Sweep) float64 {
	decidedCount := first.Progress.UndecidedPairs - last.Progress.UndecidedPairs
	if decidedCount <= 0 {
		return 0
	}
	secondsPerPair := (last.DurationSeconds - first.DurationSeconds) / float64(decidedCount)
	return last.DurationSeconds + secondsPerPair*float64(last.Progress.UndecidedPairs)
}
