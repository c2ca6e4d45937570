package leader

import (
	"context"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
)

// superviseExclusion passes the canary test between the executor and the engine, and saves an
// alarm. The engine must be idle. It reports whether the engine's next step must wait.
func (r *sweepRun) superviseExclusion(now time.Time) bool {
	if refusal := r.checkPreparationTime(now); refusal != nil {
		r.refuseSweep(refusal, now)
		return true
	}
	verified, _ := r.engine.(verifiedEngine)
	supervisor, isSupervisor := verified.Engine.(*sweep.Supervisor)
	test := r.executor.GetCanaryTest()
	if !isSupervisor || test == nil {
		return false
	}
	if reason := supervisor.GetAlarmReason(); reason != "" && r.record.ReusesChannels() {
		r.refuseSweep(measurement.NewRefusal(sweep.RefusalExclusion, "%s, although the channel was reused; it may have joined during the sweep", reason), now)
		return true
	} else if reason != "" {
		r.saveAlarm(&measurement.Alarm{At: r.readClusterTime(now), Reason: reason}, now)
		return true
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
	r.startEngineJob(JobPlan, func(context.Context) error {
		roles = supervisor.ChooseCanaryRoles()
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

// checkPreparationTime returns a refusal if no reused channel can become exclusive within the window.
func (r *sweepRun) checkPreparationTime(now time.Time) *measurement.RefusalError {
	duration := r.readClusterTime(now).Sub(r.record.StartedAt) + r.executor.GetPreparationTime(now)
	if maxWindow := r.record.Settings.MaxWindow; r.executor.GetPreparationTime(now) > 0 && duration > maxWindow {
		return measurement.NewRefusal(measurement.RefusalWindow, "the sweep would exceed max_window (%s): "+
			"it needs reused channels against peers that keep channels, and those take until %s", maxWindow, duration.Round(time.Second))
	}
	return nil
}

// describePreparation adds the wait for reused channels to progress.
func (r *sweepRun) describePreparation(progress *measurement.Progress, now time.Time) {
	if r.executor.GetPreparationTime(now) > 0 {
		progress.Phase = measurement.PhasePrepareChannels
		progress.RemainingSeconds = r.executor.GetPreparationTime(now).Seconds() + max(progress.RemainingSeconds, gossip.ChannelExpiry.Seconds())
	}
}

// inheritAlarm makes a new sweep reuse channels if the latest one has a recent alarm.
func inheritAlarm(ctx context.Context, store Store, record *measurement.Sweep) error {
	latest, err := store.GetLatestSweep(ctx)
	if hasRecentAlarm(&latest, &record.Settings, record.StartedAt) {
		record.AlarmAt, record.Settings.ReusedChannels = latest.AlarmAt, record.Settings.ExclusiveChannels
	}
	return err
}

func hasRecentAlarm(latest *measurement.Sweep, settings *measurement.Settings, now time.Time) bool {
	return !latest.AlarmAt.IsZero() && now.Sub(latest.AlarmAt) < settings.AlarmRetention
}
