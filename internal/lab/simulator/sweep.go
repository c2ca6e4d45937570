package simulator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/timing"
)

// pollInterval is how often a simulation reads the progress of its sweep.
const pollInterval = 100 * time.Millisecond

// runSweep requests a sweep as a client would, or waits for a scheduled one, and advances the time until it has ended.
func (s *simulation) runSweep(ctx context.Context) (*Sweep, error) {
	startSweep, isScheduled := s.requestSweep, s.config.Mapper.SweepInterval > 0
	if isScheduled {
		startSweep = func() (measurement.SweepID, error) { return s.waitForScheduledSweep(ctx) }
	}
	s.network.BeginSweep()
	id, err := startSweep()
	if err != nil {
		return nil, err
	}
	s.sweepID = id
	// afterFirstResult and afterLastResult are copies of state, for extrapolation.
	var state, afterFirstResult, afterLastResult Sweep
	var stages []measurement.StageChange
	s.cluster.HandleEvent = func(event measurement.Event) {
		if s.readProgress(&state); event.Result != nil {
			if afterLastResult = state; afterFirstResult.BatchCount == 0 {
				afterFirstResult = state
			}
		}
		stages = timeline.UpdateStages(stages, &state.Progress, s.network.GetWallTime())
		if s.options.HandleEvent != nil {
			s.options.HandleEvent(event, &state)
		}
	}
	var record measurement.Sweep
	for record.EndedAt.IsZero() {
		s.network.AdvanceTime(pollInterval)
		record, err = s.getRecord(ctx, id)
		if err = cmp.Or(err, ctx.Err(), s.cluster.GetLeader().Err()); err != nil {
			return nil, err
		}
		elapsed := s.network.GetWallTime().Sub(record.StartedAt)
		s.applyDueFaults(elapsed, &state.Progress)
		if s.options.TimeLimit > 0 && elapsed >= s.options.TimeLimit {
			s.cluster.GetLeader().CancelSweep(id, s.network.GetWallTime(), func(bool) {})
		}
	}
	for event, err := range s.cluster.Store.ReadEvents(ctx, id, 0) {
		if err != nil {
			return nil, err
		}
		state.Events = append(state.Events, event)
	}
	switch state.applyRecord(record, record.EndedAt); record.Outcome {
	case measurement.OutcomePublished:
		state.Snapshot, err = s.cluster.Store.LoadSnapshot(ctx, record.Snapshot)
	case measurement.OutcomeCancelled:
		state.Reason = fmt.Sprintf("the sweep reached the time limit of %v", s.options.TimeLimit)
		state.ExtrapolatedSeconds = extrapolateDuration(&afterFirstResult, &afterLastResult)
	case measurement.OutcomeRunning, measurement.OutcomeRefused:
	}
	s.cluster.HandleEvent = nil
	if !isScheduled { // otherwise the next sweep may be running
		s.network.AdvanceTime(timing.SettleTimeout)
	}
	state.Timeline = s.buildTimeline(record, stages)
	return &state, err
}

func (s *simulation) requestSweep() (id measurement.SweepID, err error) {
	var asked *leaderProcess
	for deadline := s.network.GetTime() + timing.CapacityTimeout; id == 0 && err == nil; s.network.AdvanceTime(timing.LeaderTick) {
		if s.network.GetTime() > deadline {
			return 0, &status.NotLeaderError{}
		}
		if asked != s.cluster.leader {
			asked = s.cluster.leader
			asked.core.StartSweep(status.SweepRequest{ColdStart: s.options.ColdStart}, s.network.GetWallTime(),
				func(record measurement.Sweep, replyError error) { id, err = record.ID, replyError })
		}
	}
	return id, err
}

// getRecord returns the zero value if a test has replaced the store by one without the sweep.
func (s *simulation) getRecord(ctx context.Context, id measurement.SweepID) (measurement.Sweep, error) {
	records, err := s.cluster.Store.ListSweeps(ctx)
	for _, record := range slices.Backward(records) {
		if record.ID == id {
			return record, err
		}
	}
	return measurement.Sweep{}, err
}

func (s *simulation) readProgress(state *Sweep) {
	now := s.network.GetWallTime()
	if running := s.cluster.GetLeader().GetCluster(now).Sweep; running != nil && running.Progress != nil {
		state.applyRecord(running.Sweep, now)
		state.Progress = *running.Progress
	}
}

func (s *Sweep) applyRecord(record measurement.Sweep, now time.Time) {
	s.Outcome, s.Reason, s.ReasonCode, s.SnapshotNumber = record.Outcome, record.Reason, record.ReasonCode, record.Snapshot
	s.BatchCount, s.LayerCount, s.PeakProbesInFlight = record.BatchCount, record.LayerCount, record.PeakProbesInFlight
	s.DurationSeconds = now.Sub(record.StartedAt).Seconds()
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
