package coordinator

import (
	"context"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/execute"
	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/status"
	"gossipmap/internal/sweep"
	"gossipmap/snapshot"
)

// sweepRun is one leader's execution of a sweep. One goroutine owns it.
type sweepRun struct {
	leader  *leader
	resumed bool
	cancel  context.CancelCauseFunc
	done    chan struct{}

	record     measurement.Sweep
	roster     measurement.Roster
	engine     *sweep.Engine
	nextPlanAt time.Time
	// listing is the latest reading of the directory. rosterRetry fires while it lacks a
	// peer that the roster still lists.
	listing     gossip.Directory
	rosterRetry <-chan time.Time
	// sufficientAt is when the sweep last had enough probers and a reachable peer.
	sufficientAt time.Time

	// Coordinator.mutex guards the fields below. executor is nil during preparation.
	executor *execute.Executor
	status   status.Sweep
}

// measureNetwork runs the sweep until it has a snapshot.
func (r *sweepRun) measureNetwork(ctx context.Context) (*snapshot.Snapshot, error) {
	directory := &directoryReader{url: r.leader.config.DirectoryURL}
	if err := r.prepareSweep(ctx, directory); err != nil {
		return nil, err
	}
	directories := make(chan gossip.Directory)
	r.leader.background.Go(func() { directory.pollChanges(ctx, directories, r.leader.logger) })
	for {
		var err error
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case listing := <-directories:
			err = r.updateRoster(listing)
		case <-r.rosterRetry:
			err = r.updateRoster(r.listing)
		case <-time.After(StepInterval):
			err = r.saveOutcomes()
		}
		if err != nil {
			return nil, err
		}
		if err := r.checkLimits(); err != nil {
			return nil, err
		}
		if result, err := r.advanceEngine(ctx); result != nil || err != nil {
			return result, err
		}
	}
}

// advanceEngine takes the engine's next step, if the executor is ready for it.
func (r *sweepRun) advanceEngine(ctx context.Context) (result *snapshot.Snapshot, err error) {
	var isIdle bool
	r.leader.runLocked(func(time.Time) { isIdle = r.executor.IsIdle() })
	switch step := r.engine.GetStep(); {
	case step == sweep.StepProbe:
		r.planBatch()
	case step == sweep.StepCommitInstant && isIdle:
		err = r.commitInstant(ctx)
	case step == sweep.StepPublish:
		r.leader.logger.Info("building snapshot", "sweep", r.record.ID)
		if result, err = r.engine.BuildSnapshot(r.leader.readClusterTime()); err != nil {
			err = refusalError(err.Error())
		}
	}
	return result, err
}

func (r *sweepRun) planBatch() {
	var request execute.PlanRequest
	var isDue bool
	preferExclusive := r.engine.NeedsExclusiveBatches()
	r.leader.runLocked(func(now time.Time) {
		if now.After(r.nextPlanAt) {
			request, isDue = r.executor.GetPlanRequest(preferExclusive, now)
		}
	})
	if !isDue {
		return
	}
	startedAt := time.Now()
	for batch, hits := range request.EarlyHits {
		r.engine.AddEarlyHits(batch, hits)
	}
	plan, hasWork := r.engine.PlanBatch(request.Constraints)
	if !hasWork {
		r.nextPlanAt = startedAt.Add(ReplanInterval)
		return
	}
	r.leader.runLocked(func(now time.Time) { r.executor.AddPlan(request, plan, now) })
	r.leader.logger.Info("batch planned", "batch", request.Batch, "layer_count", len(plan.Layers), "exclusive", request.IsExclusive,
		"unavailable_count", len(request.Unavailable), "planning_ms", time.Since(startedAt).Milliseconds())
}

func (r *sweepRun) commitInstant(ctx context.Context) error {
	instant := r.leader.readClusterTime().Add(GuardGap)
	if err := sleep(ctx, 2*GuardGap); err != nil {
		return err
	}
	r.leader.logger.Info("committing instant", "sweep", r.record.ID, "instant", instant)
	return r.saveEvent(measurement.Event{Instant: &instant})
}

func (r *sweepRun) updateRoster(directory gossip.Directory) error {
	change := r.roster.Compare(directory, r.leader.readClusterTime())
	// A peer that is still connected still relays, also on exclusive channels, so it keeps its roles.
	unlistedCount := len(change.Left)
	r.leader.runLocked(func(now time.Time) {
		change.Left = slices.DeleteFunc(change.Left, func(peer measurement.PeerIndex) bool { return !r.executor.IsLost(peer, now) })
	})
	if r.listing = directory; len(change.Left) < unlistedCount {
		r.rosterRetry = time.After(DirectoryPollInterval)
	}
	if change.IsEmpty() {
		return nil
	}
	if peerCount := len(r.roster.Peers) + len(change.Joined); peerCount > maxPeerCount {
		return newRefusal("the directory has listed %d peers, above the limit of %d", peerCount, maxPeerCount)
	}
	if err := r.saveEvent(measurement.Event{Roster: &change}); err != nil {
		return err
	}
	r.leader.runLocked(func(now time.Time) { r.executor.ApplyRosterChange(change, now) })
	return nil
}

func (r *sweepRun) saveOutcomes() error {
	var outcomes []execute.Outcome
	var probeCount int
	r.leader.runLocked(func(time.Time) { outcomes, probeCount = r.executor.TakeOutcomes(), r.executor.CountProbesInFlight() })
	for _, outcome := range outcomes {
		if outcome.Result == nil {
			r.engine.AbandonBatch(outcome.Batch)
			r.leader.logger.Warn("batch abandoned", "batch", outcome.Batch)
			continue
		}
		if err := r.saveEvent(measurement.Event{Result: outcome.Result}); err != nil {
			return err
		}
		r.leader.runLocked(func(time.Time) { r.executor.MarkSaved(outcome.Batch) })
		batch := outcome.Result.Batch
		r.leader.metrics.layers.Add(float64(len(batch.Layers)))
		r.leader.logger.Info("batch saved", "batch", batch.ID, "released_at", batch.ReleasedAt, "checked_at", batch.CheckedAt,
			"origin_count", len(batch.Origins), "unconfirmed_count", len(batch.Unconfirmed),
			"observation_count", len(batch.Observations), "progress", r.status.Progress)
	}
	if probeCount <= r.record.PeakProbesInFlight {
		return nil
	}
	r.record.PeakProbesInFlight = probeCount
	return r.leader.writer.UpdateSweep(r.leader.ctx, r.record)
}

// saveEvent gives the engine an event only after it is saved.
func (r *sweepRun) saveEvent(event measurement.Event) error {
	if err := r.leader.writer.AppendEvent(r.leader.ctx, r.record.ID, event); err != nil {
		return err
	}
	r.applyEvent(event)
	r.updateStatus()
	return nil
}

func (r *sweepRun) applyEvent(event measurement.Event) {
	r.engine.Apply(event)
	r.nextPlanAt = time.Time{}
	if event.Roster != nil {
		r.roster.Apply(*event.Roster)
	}
	if event.Result != nil {
		r.record.BatchCount++
		r.record.LayerCount += len(event.Result.Batch.Layers)
	}
}

func (r *sweepRun) updateStatus() {
	progress := r.engine.GetProgress()
	r.leader.runLocked(func(time.Time) { r.status = status.Sweep{Sweep: r.record, Progress: &progress} })
}
