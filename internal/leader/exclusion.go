package leader

import (
	"context"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
)

// superviseExclusion runs the defenses against peers that keep channels. The engine must be
// idle. It reports whether the engine's next step must wait.
func (r *sweepRun) superviseExclusion(now time.Time) bool {
	switch supervisor, test := r.engine.GetSupervisor(), r.executor.GetCanaryTest(); {
	case supervisor == nil:
		return false
	case r.record.ReusesChannels():
		return r.superviseReuse(supervisor, now)
	default:
		return test != nil && r.superviseCanaries(supervisor, test, now)
	}
}

// superviseReuse ends the baseline, starts the fills, and selects the control channels after the proofs.
func (r *sweepRun) superviseReuse(supervisor *sweep.Supervisor, now time.Time) bool {
	wait := channel.PreparationTime
	if count := supervisor.GetBaselineCount(); count > 0 {
		linkCount, passLayerCount := supervisor.EstimateProofPass()
		r.executor.StartFills(count, linkCount, passLayerCount, now)
		if !r.executor.SetControlNeeded(supervisor.NeedsControlBatches()) {
			r.startEngineJob(JobUpdate, func(context.Context) error {
				supervisor.SkipControlBatches()
				return nil
			}, func(time.Time) { r.runtime.Logger.Warn("no control channel is left", "sweep", r.record.ID) })
			return true
		}
		wait = r.executor.GetPreparationTime(now)
	}
	if wait = max(wait+r.executor.GetLaterWait(), r.executor.GetMinRemainingWait(now)); r.view.step == sweep.StepPublish { // the map needs no further channel
		wait = 0
	}
	if duration, maxWindow := r.readClusterTime(now).Sub(r.record.StartedAt)+wait, r.record.Settings.MaxWindow; wait > 0 && duration > maxWindow {
		r.refuseSweep(measurement.NewRefusal(measurement.RefusalWindow, "the sweep would exceed max_window (%s): "+
			"it needs reused channels against peers that keep channels, and those take until %s", maxWindow, duration.Round(time.Second)), now)
		return true
	}
	if !supervisor.IsBaselineDue() {
		return false
	}
	r.view.step = sweep.StepProbe // the remaining results are saved first
	if !r.executor.AwaitsResult() {
		r.saveEvent(measurement.Event{Alarm: &measurement.Alarm{At: r.record.AlarmAt, Reason: "the sweep requires reused channels"}}, func(time.Time) {
			r.runtime.Logger.Info("baseline complete", "sweep", r.record.ID)
		})
	}
	return true
}

// superviseCanaries passes the canary test between the executor and the engine, and saves an alarm.
func (r *sweepRun) superviseCanaries(supervisor *sweep.Supervisor, test *channel.CanaryTest, now time.Time) bool {
	if reason := supervisor.GetAlarmReason(); reason != "" {
		r.saveAlarm(&measurement.Alarm{At: r.readClusterTime(now), Reason: reason}, now)
		return true
	}
	if r.executor.GetWaitingPhase(now) == "" {
		if refusal := test.CheckTimeout(r.view.progress, now); refusal != nil {
			r.refuseSweep(refusal, now)
			return true
		}
	}
	instant := supervisor.GetSecondProofStart()
	if r.view.step == sweep.StepCommitInstant { // a batch can be released while it is saved
		instant = r.readClusterTime(now)
	}
	if test.SetInstant(instant); !test.CoversSecondProofs() {
		r.runtime.Logger.Warn("the canaries were idle for longer than a channel of the second proofs; repeating those", "sweep", r.record.ID)
		r.view.step = sweep.StepCommitInstant
		return false
	}
	if report, isNew := test.TakeReport(now); isNew {
		r.startEngineJob(JobUpdate, func(context.Context) error {
			supervisor.AddCanaryReport(report)
			return nil
		}, func(time.Time) {
			r.runtime.Logger.Info("canaries observed", "leak_count", len(report.Leaks), "round_complete", report.IsRoundComplete, "restarted", report.IsRestarted)
		})
		return true
	}
	if verdict := supervisor.TakeCanaryVerdict(); test.ApplyVerdict(verdict) {
		r.runtime.Logger.Info("canaries reviewed", "passed", verdict.HasPassed, "repetition_count", verdict.Repetitions.Count())
		return true // the engine must first learn whether the test starts again
	}
	if !test.NeedsRoles(r.view.progress, now) {
		return false
	}
	var roles *measurement.CanaryRoles
	count := test.GetChannelCount()
	r.startEngineJob(JobPlan, func(context.Context) error {
		roles = supervisor.ChooseCanaryRoles(count)
		return nil
	}, func(time.Time) {
		test.SetRoles(roles)
		r.runtime.Logger.Info("canaries planned", "undecided_pair_count", r.view.progress.UndecidedPairs)
	})
	return true
}

func (r *sweepRun) saveAlarm(alarm *measurement.Alarm, now time.Time) {
	r.record.AlarmAt = alarm.At
	r.executor.RecordAlarm(alarm.At, now)
	r.saveEvent(measurement.Event{Alarm: alarm}, func(time.Time) {
		r.runtime.Logger.Warn("a peer keeps channels; measuring again on reused channels", "sweep", r.record.ID, "reason", alarm.Reason)
	})
	record := r.record // followers serve the stored record
	r.startJob(&r.recordJobs, JobStore, func(ctx context.Context) error { return r.runtime.Store.UpdateSweep(ctx, record) }, nil)
}

// describePreparation adds the waits for reused channels to progress, and reports whether there is one.
func (r *sweepRun) describePreparation(progress *measurement.Progress, now time.Time) bool {
	wait, laterWait := r.executor.GetPreparationTime(now), r.executor.GetLaterWait()
	if wait > 0 {
		progress.Phase = measurement.PhasePrepareChannels
	}
	if wait+laterWait > 0 {
		progress.RemainingSeconds = (wait + laterWait).Seconds() + max(progress.RemainingSeconds, gossip.ChannelExpiry.Seconds())
		progress.RemainingSeconds = max(progress.RemainingSeconds, r.executor.GetMinRemainingWait(now).Seconds())
	}
	return wait+laterWait > 0
}

// inheritAlarm makes a new sweep reuse channels if any earlier one has a recent alarm.
// The last record can lack it, because of its leader's clock or settings.
func inheritAlarm(ctx context.Context, store Store, record *measurement.Sweep) error {
	history, err := store.ListSweeps(ctx)
	var latest measurement.Sweep
	for _, earlier := range history {
		if earlier.AlarmAt.After(latest.AlarmAt) {
			latest = earlier
		}
	}
	if hasRecentAlarm(&latest, &record.Settings, record.StartedAt) {
		record.AlarmAt, record.Settings.ReusedChannels = latest.AlarmAt, record.Settings.ExclusiveChannels
	}
	if record.AlarmAt.After(record.StartedAt) { // the wall clocks were ahead, and each batch before the alarm would be void
		record.AlarmAt = record.StartedAt
	}
	return err
}

func hasRecentAlarm(latest *measurement.Sweep, settings *measurement.Settings, now time.Time) bool {
	return !latest.AlarmAt.IsZero() && max(0, now.Sub(latest.AlarmAt)) < settings.AlarmRetention
}
