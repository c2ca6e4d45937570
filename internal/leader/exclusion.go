package leader

import (
	"context"
	"time"

	"gossipmap/internal/measurement"
)

// superviseCanaries passes the canary test between the executor and the engine, and saves an alarm.
// The engine must be idle. It reports whether the engine's next action must wait.
func (r *sweepRun) superviseCanaries(now time.Time) bool {
	supervisor, test := r.engine.GetSupervisor(), r.executor.GetCanaryTest()
	if supervisor == nil || test == nil {
		return false
	}
	if reason := supervisor.GetAlarmReason(); reason != "" {
		r.saveAlarm(&measurement.Alarm{At: r.readClusterTime(now), Reason: reason}, now)
		return true
	}
	if r.executor.GetWaitingStage(now) == "" {
		if refusal := test.CheckTimeout(r.view.progress, now); refusal != nil {
			r.refuseSweep(refusal, now)
			return true
		}
	}
	instant := supervisor.GetSecondProofStart()
	if r.view.stage == measurement.StageInstant { // a batch can be released while it is saved
		instant = r.readClusterTime(now)
	}
	if test.SetInstant(instant); !test.CoversSecondProofs() {
		r.runtime.Logger.Warn("the canaries were idle for longer than a channel of the second proofs; repeating those", "sweep", r.record.ID)
		r.view.stage = measurement.StageInstant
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
