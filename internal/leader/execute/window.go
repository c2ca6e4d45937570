package execute

import (
	"time"

	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// findSendWindow returns the time between the latest wave and the decision on the next release.
func (s *releaseSchedule) findSendWindow(now time.Time) fleet.SendWindow {
	window := fleet.SendWindow{NotBefore: now}
	if count := len(s.guard.Releases); count > 0 {
		window.NotBefore = clock.GetLater(now, s.guard.Releases[count-1].StartAt.Add(timing.WaveTime))
	}
	duration := s.estimateNextStart(nil, now).Sub(window.NotBefore) - s.getReleaseLead() - 2*timing.UpdateInterval
	window.ReportBy = window.NotBefore.Add(min(duration, timing.MaxSendWindow))
	return window
}
