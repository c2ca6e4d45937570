package canary

import (
	"cmp"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// Where the budget seeds few canaries, the test is repeated until minCanaryCount have passed.
const minCanaryCount = 6

// AddLeaks takes what a prober has reported. Peers choose what they echo, so it keeps only the versions of the latest round.
func (t *Test) AddLeaks(hits []control.Hit) {
	for _, hit := range hits {
		leak := measurement.Leak{Source: hit.Probe.Source, Sink: hit.Probe.Sink, Canary: hit.Layer - t.getFirstNumber()}
		isKnown := t.hasInjected && uint(leak.Source) < uint(len(t.roles.Sources)) && leak.Sink >= 0 && t.Pool.Tested.Test(uint(leak.Sink))
		switch {
		case !isKnown || t.roles.Sources[leak.Source]>>leak.Canary&1 == 0:
		case int(leak.Sink) < len(t.roles.Sources) && t.roles.Sources[leak.Sink]>>leak.Canary&1 != 0:
			t.report.Relays = append(t.report.Relays, leak)
		default:
			t.report.Leaks = append(t.report.Leaks, leak)
		}
	}
}

// TakeReport returns what has happened since the last report, or false. During a burst it returns
// false, because the relays behind a leak may be reported after it.
func (t *Test) TakeReport(now time.Time) (measurement.CanaryReport, bool) {
	report := t.report
	if !report.IsRestarted && !report.IsRoundComplete && (len(report.Leaks) == 0 || t.hasBurstWithin(t.Pool.EchoUncertainty+timing.HeartbeatInterval, now)) {
		return report, false
	}
	report.At, t.report = cmp.Or(report.At, t.Pool.Anchor.Convert(now)), measurement.CanaryReport{}
	t.saveLeaks(report)
	return report, true
}

// saveLeaks adds report to the round of all canaries, and saves that once it is complete.
func (t *Test) saveLeaks(report measurement.CanaryReport) {
	if t.roundReport == nil {
		return
	}
	whole := t.roundReport
	whole.At, whole.Leaks, whole.Relays = report.At, append(whole.Leaks, report.Leaks...), append(whole.Relays, report.Relays...)
	if whole.Unobserved, whole.IsRoundComplete = append(whole.Unobserved, report.Unobserved...), whole.IsRoundComplete || report.IsRoundComplete; whole.IsRoundComplete {
		t.Pool.Issuer.Changes[state.CanaryLeaksKey] = whole
	}
}

// ApplyVerdict takes the engine's latest verdict, and reports whether it changes anything.
func (t *Test) ApplyVerdict(verdict measurement.CanaryVerdict) bool {
	needsSecondTest := verdict.NeedsSecondTest && verdict.HasPassed && !t.record.IsSecondTest
	if t.roles == nil || verdict.HasPassed == t.record.HasPassed && verdict.Repetitions == 0 && !needsSecondTest {
		return false
	}
	if count := t.record.PassedCount + len(t.record.Channels); verdict.HasPassed && count < minCanaryCount || needsSecondTest {
		t.record.PassedCount, t.record.IsSecondTest = count, t.record.IsSecondTest || needsSecondTest
		t.Restart()
		return true
	}
	if t.record.HasPassed = verdict.HasPassed; verdict.Repetitions != 0 {
		t.round, t.roundReport = &round{remaining: verdict.Repetitions, isRepetition: true}, nil
	}
	t.saveRecord()
	return true
}
