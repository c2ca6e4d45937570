package leader

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
)

// maxDialErrorCount is the number of causes that the status and a refusal show.
const maxDialErrorCount = 3

func (l *Leader) checkDefense() *measurement.RefusalError {
	if l.config.Capabilities.ExpiresChannels || !l.config.Settings.ExclusiveChannels {
		return nil
	}
	return measurement.NewRefusal(calibrate.RefusalExpiry, "the peer protocol does not expire channels. %s", calibrate.WaiverAdvice)
}

func (r *sweepRun) saveCalibrations() {
	for _, event := range r.executor.TakeCalibrations() {
		r.saveCalibration(event)
	}
}

func (r *sweepRun) saveCalibration(event *measurement.Calibration) {
	r.saveEvent(measurement.Event{Calibration: event}, func(time.Time) {
		r.executor.ApplyCalibration(event)
		r.runtime.Logger.Info("calibration saved", "peer_count", len(event.Peers), "ready", event.Ready, "budget", event.Budget,
			"jitter", event.Jitter, "shortest_expiry", event.ShortestExpiry, "longest_expiry", event.LongestExpiry)
	})
}

// listDialErrors returns the commonest causes first.
func (l *Leader) listDialErrors(now time.Time) []measurement.DialError {
	var causes []measurement.DialError
	for cause, count := range l.fleet.CountDialErrors(now) {
		causes = append(causes, measurement.DialError{Cause: cause, ConnectionCount: count})
	}
	slices.SortFunc(causes, func(a, b measurement.DialError) int {
		return cmp.Or(b.ConnectionCount-a.ConnectionCount, cmp.Compare(a.Cause, b.Cause))
	})
	return causes[:min(len(causes), maxDialErrorCount)]
}
