package leader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/settings"
	"gossipmap/internal/status"
	"gossipmap/internal/timing"
	"gossipmap/internal/verify"
)

// sweepRequest is a sweep without a saved record.
type sweepRequest struct {
	record      measurement.Sweep
	isColdStart bool
	// deadline ends the wait for enough probers.
	deadline time.Time
	reply    func(measurement.Sweep, error)
}

// StartSweep passes the result of status.Controller.StartSweep to reply.
func (l *Leader) StartSweep(request status.SweepRequest, now time.Time, reply func(measurement.Sweep, error)) {
	s := l.config.Settings
	s.Planner, s.Budget = cmp.Or(request.Planner, s.Planner), cmp.Or(request.Budget, s.Budget)
	if request.MaxFalseLinks != nil {
		s.MaxFalseLinks = *request.MaxFalseLinks
	}
	if err := settings.Resolve(&s); err != nil {
		reply(measurement.Sweep{}, fmt.Errorf("%w: %w", status.ErrInvalidRequest, err))
		return
	}
	l.requests = append(l.requests, sweepRequest{measurement.Sweep{Settings: s}, request.ColdStart, now.Add(timing.StartTimeout), reply})
}

func (l *Leader) stepRequests(now time.Time) {
	if len(l.requests) == 0 {
		return
	}
	request, refusal := l.requests[0], l.checkProberCount(0, now) // their clocks decide the start time
	switch {
	case l.run != nil && l.run.isRunning():
		l.rejectRequest(request)
	case l.run != nil, now.Sub(l.startedAt) < timing.RegistrationTime, (refusal != nil || l.awaitsClockVotes(now)) && now.Before(request.deadline):
		return
	default:
		l.createSweep(request, cmp.Or(l.checkDefense(), refusal), now)
	}
	l.requests = l.requests[1:]
}

// rejectRequest replies that a sweep is running if a quorum agrees. A deposed leader keeps
// its run although the sweep may have ended.
func (l *Leader) rejectRequest(request sweepRequest) {
	var reason error = &status.NotLeaderError{}
	l.startJob(nil, JobStore, func(ctx context.Context) error {
		if latest, err := l.runtime.Store.GetLatestSweep(ctx); err == nil && latest.Outcome == measurement.OutcomeRunning {
			reason = status.ErrSweepRunning
		}
		return nil
	}, func(time.Time) { request.reply(measurement.Sweep{}, reason) })
}

// createSweep saves the record of request, and runs the sweep unless refusal is set.
func (l *Leader) createSweep(request sweepRequest, refusal *measurement.RefusalError, now time.Time) {
	record := request.record
	record.StartedAt, record.Outcome, record.Provenance = l.readClusterTime(now), measurement.OutcomeRunning, l.config.Provenance
	record.ProofRulesVersion, record.DirectoryChecksum = verify.RulesVersion, l.config.getDirectoryChecksum()
	if refusal != nil {
		record.EndedAt, record.Outcome, record.ReasonCode, record.Reason = record.StartedAt, measurement.OutcomeRefused, refusal.Code, refusal.Reason
	}
	l.run = &sweepRun{Leader: l, state: sweepCreating}
	l.startJob(&l.recordJobs, JobStore, func(ctx context.Context) error {
		latest, err := l.runtime.Store.GetLatestManifest(ctx)
		if err != nil {
			return err
		}
		if !request.isColdStart && latest.Withdrawal.Reason == "" {
			record.WarmStart = latest.Number
		}
		if err := inheritAlarm(ctx, l.runtime.Store, &record); err != nil {
			return err
		}
		record, err = l.runtime.Store.CreateSweep(ctx, record)
		return err
	}, func(now time.Time) {
		if l.run.record = record; refusal == nil {
			l.run.loadSweep(nil, now)
		} else {
			l.run = nil
			l.reportOutcome(record)
		}
		l.schedule.isPaused, l.schedule.hasRecovered, l.schedule.decidedAt = false, false, time.Time{}
		request.reply(record, nil)
	})
}

// CancelSweep ends sweep id if it is running here. It calls reply once that sweep's outcome
// is saved, or at once with false.
func (l *Leader) CancelSweep(id measurement.SweepID, now time.Time, reply func(wasRunning bool)) {
	if l.run == nil || l.run.record.ID != id || l.run.state > sweepEnding {
		reply(false)
		return
	}
	l.run.outcomeWaiters = append(l.run.outcomeWaiters, reply)
	l.run.endSweep(measurement.OutcomeCancelled, &measurement.RefusalError{Reason: "cancelled by a client"}, nil, now)
}

// SetProberDrained passes the result of status.Controller.SetProberDrained to reply.
func (l *Leader) SetProberDrained(name string, isDrained bool, now time.Time, reply func(error)) {
	if !l.fleet.Drained[name] && !slices.ContainsFunc(l.fleet.ListProbers(now), func(p status.Prober) bool { return p.Name == name }) {
		reply(fmt.Errorf("%w: %q", status.ErrUnknownProber, name))
		return
	}
	changes := map[string][]byte{state.DrainedPrefix + name: nil}
	if isDrained {
		changes[state.DrainedPrefix+name], changes[state.ProberPrefix+name] = []byte{1}, nil
	}
	l.saveState(changes, func(time.Time) {
		l.fleet.Drained[name] = isDrained
		delete(l.savedProbers, name)
		reply(nil)
	})
}

// GetCluster returns the leader's view of the mapper, without its own name.
func (l *Leader) GetCluster(now time.Time) status.Cluster {
	cluster := status.Cluster{Term: l.runtime.Term, Probers: l.fleet.ListProbers(now), Budget: status.Budget{Limit: l.config.Settings.Budget}}
	cluster.DialErrors, cluster.SchedulePaused = l.fleet.CountDialErrors(now), l.schedule.isPaused
	cluster.MinProberCount = l.config.MinProbers
	for index, p := range cluster.Probers {
		if p.State == status.ProberUnresponsive { // its last report is out of date
			cluster.Probers[index] = status.Prober{Name: p.Name, Region: p.Region, State: p.State}
		}
	}
	if !l.schedule.isPaused && l.config.SweepInterval > 0 {
		cluster.NextSweepAt = l.getNextSweepTime(now)
		cluster.SchedulePending = cluster.NextSweepAt.IsZero()
	}
	slices.SortFunc(cluster.Probers, func(a, b status.Prober) int { return cmp.Compare(a.Name, b.Name) })
	if r := l.run; r != nil && r.record.Outcome == measurement.OutcomeRunning {
		cluster.Sweep = &status.Sweep{Sweep: r.record}
		if len(r.roster.Peers) > 0 { // without a roster, the engine's stage is not valid
			cluster.Sweep.Progress = r.view.progress
		}
		if r.executor != nil {
			cluster.Budget = r.executor.GetBudget(now)
		}
		if r.executor != nil && r.view.progress != nil {
			cluster.Sweep.Progress = r.describeProgress(now)
		}
	}
	return cluster
}
